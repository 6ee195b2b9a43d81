# Peer roles

## Problem

Each role had its own CA, but a review found three gaps in 0.1.0.

- A client trusted all of `ca.pem`, which includes the CAs of its own clients. A coordinator accepted a
  gateway's certificate from a worker or from etcd. The role test missed it, because it tried no gateway as a
  server, and because the server's rejection of the client hid whether the client would have accepted.
- A worker accepts connections from workers and coordinators, and obeyed a `Hello` from either.
- Any member of a group could send `SetTensor`, because `CopyTensor` pushed its data.

## Where the role comes from

| Option | Result |
|---|---|
| One trust file per destination role | Rejected. Existing credentials lack the files, and cannot be reissued because the CAs' keys are discarded |
| A role in the node's certificate | Rejected for the same reason |
| The CA's name, `splitserve ROLE CA ...`, which 0.1.0 already wrote | Chosen. A context loads only the CA of the expected role, and no file changes |

The price is that a node with credentials imports `cryptography` to split `ca.pem`. etcd takes only files, so a
log node writes the log's CA to `peer-ca.pem` in its directory. The new tests pair each context with a peer that
verifies nothing, so that each direction is tested alone. They also passed with credentials that 0.1.0 created.

## Copies between workers

A push would need a grant on the target, with an expiry. Instead the coordinator now sends `CopyTensor` to the
target, which pulls. Members gain only a read of weights, which `ReadBlob` already gave them.

## Groups

All workers share a key, so a member is recognized by the incarnation on its frames. A worker stamped that number
on every frame, so any worker could learn it from an error reply or a weight download, and then read the group's
KV. Those frames now carry 0. A former member still knows the numbers; closing that needs a key per worker.

## Cancelled connection attempts

The event loop had a handler that hid unretrieved `ConnectionResetError`s. The first guess, that cancellation alone
causes them, was wrong: neither that nor 3,000 resets alone produced one. A grid of 36 timings of a reset and a
cancellation produced it in exactly one. `Endpoint.connect` now lets the attempt finish and discards its
connection, and the grid is a test.
