"""How byte-level BPE tokenizers split text into words. A GGUF file stores only a name for that."""

from typing import Any, NamedTuple


class PreTokenizer(NamedTuple):
    patterns: tuple[str, ...]  # Applied in order. Merges do not cross the boundary of a match.
    adds_bos: bool = False  # The default of `add_bos_token`.
    ignores_merges: bool = False  # For a word that is itself a token.
    normalizer: dict[str, str] | None = None


LLAMA3_PATTERN = (
    r"(?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{L}\p{N}]?\p{L}+|\p{N}{1,3}"
    r"| ?[^\s\p{L}\p{N}]+[\r\n]*|\s*[\r\n]+|\s+(?!\S)|\s+"
)
TEKKEN_PATTERN = (
    r"[^\r\n\p{L}\p{N}]?[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]*[\p{Ll}\p{Lm}\p{Lo}\p{M}]+"
    r"|[^\r\n\p{L}\p{N}]?[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]+[\p{Ll}\p{Lm}\p{Lo}\p{M}]*"
    r"|\p{N}| ?[^\s\p{L}\p{N}]+[\r\n/]*|\s*[\r\n]+|\s+(?!\S)|\s+"
)
_GPT2_PATTERN = r"'s|'t|'re|'ve|'m|'ll|'d| ?\p{L}+| ?\p{N}+| ?[^\s\p{L}\p{N}]+|\s+(?!\S)|\s+"
_DEEPSEEK_CJK_PATTERN = "[\u0800-\u9fa5\uac00-\ud7ff]+"
_DEEPSEEK_LETTERS = (
    "A-Za-z\xb5\xc0-\xd6\xd8-\xf6\xf8-\u01ba\u01bc-\u01bf\u01c4-\u0293\u0295-\u02af\u0370-\u0373"
    "\u0376\u0377\u037b-\u037d\u037f\u0386\u0388-\u038a\u038c\u038e-\u03a1\u03a3-\u03f5"
    "\u03f7-\u0481\u048a-\u052f\u0531-\u0556\u10a0-\u10c5\u13a0-\u13f5\u13f8-\u13fd\u1c90-\u1cba"
    "\u1cbd-\u1cbf\u1d00-\u1d2b\u1d6b-\u1d77\u1d79-\u1d9a\u1e00-\u1f15\u1f18-\u1f1d\u1f20-\u1f45"
    "\u1f48-\u1f4d\u1f50-\u1f57\u1f59\u1f5b\u1f5d\u1f5f-\u1f7d\u1f80-\u1fb4\u1fb6-\u1fbc\u1fbe"
    "\u1fc2-\u1fc4\u1fc6-\u1fcc\u1fd0-\u1fd3\u1fd6-\u1fdb\u1fe0-\u1fec\u1ff2-\u1ff4\u1ff6-\u1ffc"
    "\u2102\u2107\u210a-\u2113\u2115\u2119-\u211d\u2124\u2126\u2128\u212a-\u212d\u212f-\u2134"
    "\u2139\u213c-\u213f\u2145-\u2149\u214e\u2183\u2184\u2c00-\u2c7b\u2c7e-\u2ce4\u2ceb-\u2cee"
    "\u2cf2\u2cf3\ua640-\ua66d\ua680-\ua69b\ua722-\ua76f\ua771-\ua787\ua78b-\ua78e\uab70-\uabbf"
    "\ufb00-\ufb06\ufb13-\ufb17\uff21-\uff3a\uff41-\uff5a\U00010400-\U0001044f"
    "\U000104b0-\U000104d3\U000104d8-\U000104fb\U00010c80-\U00010cb2\U00010cc0-\U00010cf2"
    "\U000118a0-\U000118df\U0001e900-\U0001e943"
)
_DEEPSEEK_LLM_PATTERNS = (
    r"[\r\n]",
    rf"\s?[{_DEEPSEEK_LETTERS}]+",
    "\\s?[!-/:-~\uff01-\uff0f\uff1a-\uff5e\u2018-\u201f\u3000-\u3002]+",
    r"\s+$",
    _DEEPSEEK_CJK_PATTERN,
    r"\p{N}+",
)
_DEEPSEEK_CODER_PATTERNS = (r"[\r\n]", r"\s?\p{L}+", r"\s?\p{P}+", _DEEPSEEK_CJK_PATTERN, r"\p{N}")

_LLAMA3 = PreTokenizer((LLAMA3_PATTERN,), adds_bos=True, ignores_merges=True)
_QWEN2 = PreTokenizer((LLAMA3_PATTERN.replace("{1,3}", ""),), normalizer={"type": "NFC"})
_SMOLLM = PreTokenizer((r"\p{N}", _GPT2_PATTERN))
_TEKKEN = PreTokenizer((TEKKEN_PATTERN,), adds_bos=True, ignores_merges=True)

# By the value of `tokenizer.ggml.pre`. llama.cpp's converter gives each vocabulary its own name.
PRE_TOKENIZERS = {
    "llama-bpe": _LLAMA3,
    "qwen2": _QWEN2,
    "smollm": _SMOLLM,
    "tekken": _TEKKEN,
    "deepseek-coder": PreTokenizer(_DEEPSEEK_CODER_PATTERNS),
    "deepseek-llm": PreTokenizer(_DEEPSEEK_LLM_PATTERNS),
    "deepseek-r1-qwen": _QWEN2,
    "falcon3": _LLAMA3,
    "gpt-2": PreTokenizer((_GPT2_PATTERN,)),
    "llama-v3": _LLAMA3,
    "llama3": _LLAMA3,
    "minerva-7b": _SMOLLM,
    "pixtral": _TEKKEN,
    "refact": _SMOLLM,
    "smaug-bpe": PreTokenizer((LLAMA3_PATTERN,)),
    "starcoder": _SMOLLM,
}


def find_pre_tokenizer_name(definition: dict[str, Any]) -> str | None:
    """Return the first name that stands for the stages of the `tokenizer.json` `definition`."""
    stage, patterns = definition.get("pre_tokenizer") or {}, []
    for step in stage.get("pretokenizers", [stage]):
        match step:
            case {"type": "Split", "pattern": {"Regex": regex}, "behavior": "Isolated"}:
                patterns.append(regex)
            case {"type": "Digits", "individual_digits": True}:
                patterns.append(r"\p{N}")
            case {"type": "ByteLevel", "add_prefix_space": False}:
                if step.get("use_regex", True):
                    patterns.append(_GPT2_PATTERN)
            case _:
                return None
    ignores_merges = definition["model"].get("ignore_merges", False)
    stages = tuple(patterns), ignores_merges, definition.get("normalizer")
    for name, candidate in PRE_TOKENIZERS.items():
        if (candidate.patterns, candidate.ignores_merges, candidate.normalizer) == stages:
            return name
    return None
