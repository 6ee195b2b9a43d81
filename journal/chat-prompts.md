# Chat prompts, stop tokens and tied heads

## Problem

The reference shares the loader with the cluster, so a misread model passes every token comparison.
SmolLM2 was the only published tokenizer in the tests. Reading the loader beside transformers and
llama.cpp found an extra space token in Mistral v3 chats, a dropped `lm_head`, missing and stale stop
tokens, and files that were never read.

## Comparison with transformers 5.27.1

36 public templates of Llama 2 and 3, TinyLlama, Mistral, Qwen2, Qwen2.5, R1-Distill and SmolLM2, from
huggingface/trl and chujiezheng/chat_templates, with three conversations each. The vocabularies were
Mistral's v1 and v3 from mistral-common, as transformers converts them, and SmolLM2's with Llama 3's
and Mistral's control tokens added. The Llama and Qwen vocabularies were not available.

| Templates whose three results are identical | 0.1.0 | Now |
|---|--:|--:|
| Safetensors | 17 | 36 |
| GGUF | 12 | 26 |

Many of the templates use `{% generation %}`, which 0.1.0 refused. The ten remaining differences all have
a SentencePiece vocabulary:

- Five differ only in the conversation with runs of spaces. The one that was checked against the
  `sentencepiece` library agrees with it.
- Five have text directly after a special token, as in `<s>[INST]`. See the next section.

These files are not in the repository. `tests/model/chat_formats.py` has 14 small tokenizers of the same
forms, with the ids that transformers gives them.

## The space after a special token

| Rule | Llama 2, `<s>[INST]` | Mistral v3, `[INST] Hello` |
|---|---|---|
| Always add one (0.1.0) | `▁[` | `▁`, `▁Hello`: wrong |
| Only at the start (transformers 5, unless `legacy` is true) | `[` | `▁Hello` |
| Add one unless the text has it (transformers with `legacy`) | `▁[` | `▁Hello` |

The third is used for GGUF, which does not store `legacy`, and for a `tokenizer.json` with the `Prepend`
normalizer. It equals SentencePiece's encoding of each turn, and leaves Llama 2's prompts as they were.
Raw prompts keep the first rule, which is SentencePiece's for text that starts with a space. That takes
a second compiled encoder. Deleting the template's space instead would lose a part that is only a space.

The same fault had a second source: a message that quoted a special token made every part of the prompt
count as the start of a text.

## Stop tokens

Giving checkpoints all of GGUF's known spellings would add `<|endoftext|>` to SmolLM2, whose answers
were right. They get only the end-of-turn tokens that their template writes. An id from `config.json`
counts only if it is an added token, or if there is no other stop token.

## Tied heads

The head and the embedding are compared by value, once: the digests are cached. The fingerprint still
uses the declared `tie_word_embeddings`. It already covers the head through the files' digests, and a
change would have made the stored sessions of such a model unreadable. Buffer handles do change.

## The date

A fixed date keeps prompts reproducible, but tells the model something false. The template now reads the
clock. The log stores the prompt's ids, and retries and further choices derive from the stored session.

## A template that cannot render

Refusing to start would also take away completions and stored sessions, which need no template, so the
node logs an error and serves those.
