"""Vocabularies in the format of `tokenizer.json`: the bytes of each token, and a generated one."""

import itertools
import re
from collections.abc import Callable
from typing import Any

from splitserve.errors import UserError

BYTE_LEVEL = {"type": "ByteLevel", "add_prefix_space": False, "trim_offsets": False}
SENTENCEPIECE_SPACE = "\u2581"
END_OF_TURN_SPELLINGS = ("<|eot_id|>", "<|eom_id|>", "<|im_end|>", "<|end|>", "<end_of_turn>")
SYNTHETIC_EOS_TOKEN = "<|im_end|>"
SYNTHETIC_CHAT_TEMPLATE = (
    "{% for message in messages %}"
    "<|im_start|>{{ message.role }}\n{{ message.content }}<|im_end|>\n"
    "{% endfor %}<|im_start|>assistant{{ '\n' }}"
)

# Byte-level BPE spells a printable byte as itself, and the others as the code points from 256 on.
_PRINTABLE_BYTES = {*range(0x21, 0x7F), *range(0xA1, 0xAD), *range(0xAE, 0x100)}
_substitutes = itertools.count(0x100)
_BYTE_CHARACTERS = [
    chr(byte if byte in _PRINTABLE_BYTES else next(_substitutes)) for byte in range(256)
]
_CHARACTER_BYTES = {character: byte for byte, character in enumerate(_BYTE_CHARACTERS)}
_BYTE_FALLBACK_PIECE = re.compile(r"<0x([0-9A-Fa-f]{2})>")


def select_piece_decoder(decoder: object) -> Callable[[str], bytes]:
    """Return the function from a piece to its bytes, for the `decoder` of a `tokenizer.json`."""
    match decoder:
        case {"type": "ByteLevel"}:
            return _decode_byte_level_piece
        case {
            "decoders": [
                {"type": "Replace", "pattern": {"String": "\u2581"}, "content": " "},
                {"type": "ByteFallback"},
                {"type": "Fuse"},
                *remaining_steps,
            ]
        } if all(step["type"] == "Strip" for step in remaining_steps):
            # `Strip` removes the space at the start of a text. Generated text is a continuation.
            return _decode_sentencepiece_piece
    raise UserError(
        f"tokenizer.json: decoder {decoder!r} is not supported; "
        "expected ByteLevel, or SentencePiece with byte fallback"
    )


def _decode_byte_level_piece(piece: str) -> bytes:
    try:
        return bytes(map(_CHARACTER_BYTES.__getitem__, piece))
    except KeyError:
        return piece.encode()  # An added token is stored as plain text.


def _decode_sentencepiece_piece(piece: str) -> bytes:
    if match := _BYTE_FALLBACK_PIECE.fullmatch(piece):
        return bytes.fromhex(match[1])
    return piece.replace(SENTENCEPIECE_SPACE, " ").encode()


def define_added_token(token_id: int, token: str, *, is_special: bool) -> dict[str, Any]:
    flags = dict.fromkeys(("single_word", "lstrip", "rstrip", "normalized"), False)
    return {"id": token_id, "content": token, "special": is_special, **flags}


def build_synthetic_vocabulary(vocab_size: int) -> dict[str, Any]:
    """Return a byte-level BPE: the 256 bytes, special tokens, syllables and two-syllable words."""
    special_tokens = ["<|im_start|>", SYNTHETIC_EOS_TOKEN]
    space = _BYTE_CHARACTERS[ord(" ")]
    merges = list(itertools.product("bdfghklmnprstv", "aeiou"))
    syllables = ["".join(pair) for pair in merges]
    merges += [(space, syllable) for syllable in syllables]
    merges += [(space + first, second) for second in reversed(syllables) for first in syllables]
    del merges[vocab_size - len(_BYTE_CHARACTERS) - len(special_tokens) :]
    pieces = [*_BYTE_CHARACTERS, *special_tokens, *map("".join, merges)]
    token_ids = {piece: token_id for token_id, piece in enumerate(pieces)}

    return {
        "version": "1.0",
        "added_tokens": [
            define_added_token(token_ids[token], token, is_special=True) for token in special_tokens
        ],
        "pre_tokenizer": BYTE_LEVEL,
        "decoder": BYTE_LEVEL,
        "model": {"type": "BPE", "vocab": token_ids, "merges": merges},
    }
