# Answers with `store` false

## Problem

Chats ignored `store`, so a delivered answer could be read again for an hour. A response could be read again
by repeating its `Idempotency-Key`. Failover needs the session in the log until its delivery, and a gateway
cannot deliver and delete atomically. The options were judged by reasoning; `tests/gateway/test_store.py`
holds the result.

## When to delete

| Order | If the gateway dies between the steps |
|---|---|
| End the stream, then delete | A delivered answer stays readable |
| Delete, then send the final chunk | The client cannot resume an incomplete answer |
| **Send the final chunk, wait for TCP's acknowledgement, delete, end the stream** | A client without the whole answer can resume. One that has `[DONE]` knows that the session is gone |

A completed write is not enough, because the kernel buffers a whole answer for a client that has vanished.
Without `stream`, the deletion comes first: the client has seen no token, so a retry may generate anew.

Choices are separate deletions. A read must name all choices, so the first deletion hides them all.

A client that has the final chunk, loses its gateway and never returns leaves the session until it expires.
No node can tell it from a client that is about to resume.

## The prefix cache

The first version used the ordinary deletion, which also erases the session's KV. Every turn of such a
conversation would then have recomputed its history. The KV now stays for five minutes. No route returns it,
and only a request with the same key and the same prefix can use it.
