# Text and requests

## Problem

The text must be the same from any gateway, after any resume, and from the reference. A gateway
decodes 5,000 tokens/s.

## Incremental decoding

SmolLM2's vocabulary on English text, best of five runs (rough, busy host):

| Option | µs per token |
|---|--:|
| `DecodeStream` of `tokenizers` | 0.32 |
| A table of bytes per token, and Python's incremental UTF-8 decoder | 0.55 |
| The table with four stop strings | 6.5 |

The table was expected to be faster, and is not; both are far below the budget. It stays because its
output is defined as the UTF-8 decoding of the concatenated bytes, with no dependence on the prompt or
on the library's buffering. It matched the library's `decode` on 2,000 of 2,000 random sequences. The
cost is that only two decoder families are supported; the others are refused by name.

## Special tokens in messages

Encoding the rendered template in one call lets a pasted `<|im_end|>` end the user's turn. Encoding the
parts between special tokens separately prevents that, but SentencePiece tokenizers then add a prefix
space to each part, which changes ordinary prompts. So spellings in messages are escaped before
rendering, and the parts are encoded separately only if there was one. The escape delimiter is a lone
surrogate, which validation rejects in input.

## Unknown fields

A list of forbidden parameters would silently ignore `temprature` and every new sampler. Unknown
fields are errors instead. The cost is that a client with a harmless private field gets a 400 until
the field is added to `_TRANSPORT_FIELDS`. Validating 8,000 token ids takes 0.6 ms (rough, busy host).

## Typed requests

Each route checked a dict by hand, with its field names in several sets. Requests are now msgspec types.
One `msgspec.convert` of the whole body does not suffice: a null must mean the default, an unsupported
field is accepted if its value is neutral, and the error needs the field's path, which msgspec gives only
inside a sentence. `parse_object` therefore converts one object at a time. Only after a failure does it
convert each field alone, and describe the expected value from the field's type.

3,042 bodies, each with one field changed, were parsed by 0.1.0 and by the types. The result, or the
error's field and code, is the same for 3,020. The other 22 have an empty or non-string `name` in a message
of the Responses API, which is now treated like any other unsupported key. Parsing and tokenizing ten
messages takes 0.10 to 0.13 ms of CPU, against 0.11 before; 20,000 take about 280 ms, against 210
(rough, busy host).
