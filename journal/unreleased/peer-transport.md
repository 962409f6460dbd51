# The node-to-node transport: additions

Commit 4651145 added this text to [the entry](../peer-transport.md). It describes that commit, whose work is not in the product.

## One connection for the small calls

A slow node had more calls in progress and more cancelled ones, and each cost it a TLS handshake: 55% of a follower's profile at
[120 nodes](../ordinary-clients.md#why-it-collapses), and 68% of shard 1's at [999](../999-nodes.md#999-nodes-shard-1-in-a-cold-start).

| Option | Result |
| --- | --- |
| Multiplex the calls with one request and one response | Kept. 200 blocked and then cancelled calls use one connection in a test. |
| Multiplex the streams too | Not built. It needs flow control for each stream, and one more copy of each part. |
| At most two handshakes in progress for the streams to one node | Kept. A waiting stream takes the next new or released connection. A cancelled stream still closes its own. |

`go test ./internal/replica/peer -run xxx -bench Concurrent -cpu 8` on two CPUs of a busy 32-core VM, alternating. CPU time of both ends for one call over TLS:

| Concurrent callers | A connection for each call, µs | Multiplexed, µs |
| ---: | --- | --- |
| 1 | 63, 34, 45 | 56, 48, 44 |
| 4 | 57, 40, 36 | 37, 40, 40 |
| 32 | 57, 46, 40 | 32, 31, 40 |

A lone call is no cheaper, within this noise: it saves a timer, and pays for two handoffs between goroutines. Allocations fell from 2.2 kB in 29 objects
to 1.3 kB in 19. A session keeps a TLS connection and a goroutine at each end for 5 idle minutes. The effect on a cold start of 999 nodes was not measured.

- **A caller must not block in a write**, because only its context may end its wait. It writes directly if a reply has proved that the peer read all
  earlier frames, so that the socket buffer is empty. Otherwise another goroutine writes, which also batches.
- **A frozen peer was detected by the handshake** of the connection that replaced a cancelled one. Now a session that has been silent for 100 ms after a request
  sends a ping, and takes no calls while that is over 1 s old. They wait for its answer or for one new connection, whichever comes first, and fail as not sent
  otherwise. The new connection also escapes TCP's backoff after a partition. Earlier calls keep waiting on the old one. No timer is involved.
- **Large messages** travel in chunks of 64 KiB, one for each write. A small call can still wait for the chunks in the socket buffer.
