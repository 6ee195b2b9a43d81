# Responses and several choices on stateless gateways

## Problem

The official SDKs can resume only a Responses stream, by `sequence_number`. Any gateway must number
the events identically, continue a conversation from `previous_response_id`, and run a `background`
response, with nothing but the session's logged request and tokens. `n` has the same problem: one
stream, several positions.

## Decisions

These were chosen by reasoning and are held by `tests/gateway` and `tests/system/test_openai_sdk.py`;
the alternatives were not built.

**One delta event per token, even if empty.** The number is then the position plus 3. Merging
tokens, as completion chunks do, would make the numbers depend on timing, and the SDKs' stream
helpers replay from 0 and filter by number. A lagging gateway still merges the writes.

**A conversation is stored as spans of its prompt.**

| Option | Drawback |
|---|---|
| Append to the previous prompt's tokens | `instructions` must not carry over, and a template is not a concatenation |
| Store only the new input, and follow the chain | One read per turn, and the conversation breaks when its first turn expires |
| Store every message again | About 30 kB per 8,000-token turn that no chunk shares: 1.4 GB an hour at 13 turns/s, against etcd's default quota of 2 GiB |
| Spans of the decoded prompt (chosen) | About 20 bytes per message. Parsing a 7,920-token request takes 1.5 ms, against 0.9 ms for chat (rough) |

Text that the template or the tokenizer rewrote is stored whole. A checksum turns a changed
tokenizer into an error instead of a different history.

**A background response is a subscription that a gateway keeps.** If that gateway dies, generation
pauses until the next poll or resume, which a client needs anyway to get the result. A flag in the
coordinator would avoid the pause, but a new coordinator would have to scan the log for such
sessions instead of starting empty.

**Each choice is a session with `seed + index`, and the event id is a list of positions.** A single
counter would need a fixed interleaving, which holds a fast choice's tokens back for a slow one.
The id marks ended choices, because a final chunk may carry text and must not arrive twice. The
completion's id includes `n`, so cancelling and deleting need no read first.

## Stock clients

Tried once against a local `demo` cluster.

| Client | Run | Result |
|---|---|---|
| JavaScript SDK 6.49.0 | Chat with `n=2`, completions and Responses through a worker kill; both resume methods after a gateway kill; a shard without a live copy; cancel and delete | No error. Chat and Responses text equalled a run without faults |
| aiperf 0.13.0 | `chat` and `responses` at once, 48 streamed requests each at concurrency 6, with a worker killed | No error |

The JavaScript stream helper throws on unknown event types but accepts `keepalive`, so pauses use
that type. aiperf reads usage only from `response.completed`, so it had no server token counts for
answers that reached `max_output_tokens`. We kept `response.incomplete`: a truncated answer must
not look complete.
