# Many readers of one answer

## Problem

Each reader of each choice had its own subscription, which began with a snapshot of up to 1 MiB of log
probabilities. Sixteen readers of sixteen choices requested 256 MiB at once, above the 128 MiB at which a
coordinator closes the link. The gateway reconnected, requested it all again, and reported an outage.

## Options

Each was judged by arithmetic, and only the combination was measured.

| Option | Alone |
|---|---|
| One subscription per session and gateway | Bounds the updates per token and the gateway's copies. Readers of different sessions still overflow the link |
| Pages of 64 KiB | The same overflow needs 16 times as many readers |
| A window of unanswered requests | Bounds the link. But each request must reserve 1.1 MiB, so a key could resume only 15 streams per commit after a gateway's crash |

All three are built. With pages, a key's window of 16 MiB holds 157 requests at a context of 8,192 tokens.
Open streams bypass the window after a takeover. The sixteen readers now finish, no takeover happens, another
key's longest token gap is 0.04 s, and the gateway's peak is 129 MiB.

## Details

- A shared copy may lag, or outlive a deletion on another gateway. A reader that joins therefore asks the
  coordinator once, and waits until the copy has the position in the reply.
- A page is the reply to `GetSession` with a known position, which takeovers already used. A separate
  message for log probabilities would have needed a second merge.
- A request whose client has gone keeps its part of the window until its reply, or for 1 s. Otherwise
  reconnecting would bypass the window.
