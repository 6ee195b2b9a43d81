# A connection that opens as its attempt times out

## Problem

On two busy cores, `test_groups_share_their_spares` failed once: a worker that resumed from a freeze stayed `down` until
the next takeover. It had accepted two `Hello`s 14 ms apart, and the status kept the reason `connection attempt timed out`.

The first guess was that an abandoned connection's `Hello` had superseded the live one. That ends in a refusal and a
reconnection, and the logs had neither.

The worker resumed 2 s after an attempt began. The handshake ended, so `handle_open` ran, and the timeout then cancelled
`create_connection` before it returned. That starts a TLS shutdown, which waits for the peer. The next attempt opened
first, and the old connection's `handle_close` cancelled the new one's `Hello`. The new connection stayed open, so
nothing retried. This order was inferred from the logs; a test reproduces the late `handle_close`.

## Options

| Option | Result |
|---|---|
| Each handler ignores the close of a connection that is not its current one | Not built: every user of `maintain_connection` would need it |
| Use the connection, since it is open | Not possible: the event loop has begun to close it |
| `connect` aborts it, and raises only after `handle_close` | Chosen. A handler never sees two connections overlap |

With random timeouts of 0.5 to 8 ms on both event loops, 1,204 of 3,000 TLS attempts opened and then failed with their
`handle_close` still to come. After the change, 1,021 opened and failed, and all had been closed.
