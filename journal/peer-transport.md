# The node-to-node transport

## Problem

Every inserted byte crosses the network twice, and every insert makes several small calls. The first estimate of the drain
gave the network a third of all CPU time. The default choice was gRPC, which the etcd client links in anyway.

## Options

- **gRPC**: one multiplexed HTTP/2 connection to each node, Protocol Buffers.
- **Own framing**: one call at a time on a pooled TCP connection, CBOR for messages, raw frames for bytes.

`go test ./internal/replica/peer -run xxx -bench Upload -cpu 2 -count 3`: one caller sends a payload over loopback and waits for
the answer. The figures are CPU time of both ends in one process, three runs each, on a shared 32-core VM. gRPC had 16 MiB
windows and 512 KiB buffers, and one unary call with a `bytes` field. A custom gRPC codec could save its two copies in
marshalling; that was not measured.

| Payload | gRPC, µs | Own, µs | gRPC, allocated | Own, allocated |
| --- | --- | --- | --- | --- |
| 100 B | 212, 226, 236 | 50, 60, 66 | 9.5 kB in 141 objects | 0.7 kB in 11 |
| 100 B, TLS | 218, 233, 251 | 53, 54, 59 | 9.9 kB in 144 | 0.7 kB in 13 |
| 500 KiB (a part of 10,000 rows) | 1,211, 1,262, 1,462 | 161, 169, 299 | 590 kB | 0.7 kB |
| 500 KiB, TLS | 2,000, 2,003, 2,038 | 894, 902, 950 | 570 kB | 1.3 kB |

The own framing is kept: a quarter of the CPU time for small calls, and a seventh to a half for parts. Its cost is one
connection for each concurrent call, and a new connection after each cancelled call. v0.4 ended that for calls with one request and one response,
and protocol 8 [for streams](#streams-within-sessions).

## Details that mattered

- **Cancellation without a reader goroutine.** On a connection with one stream, a handler must notice that its caller has closed the connection. Instead of a
  goroutine that reads in the background of every call, a timer polls the socket every 50 ms, so short calls never pay.
  A fixed interval caused about one in eight of an idle node's goroutine wake-ups (in an execution trace), through the permanent
  streams between replicas, so it now grows with the age of the call.
- **Stale connections.** After a peer restarts, a request written into a dead pooled connection has an unknown outcome, which
  would turn a clean refusal of an insert into code 319. One `poll` before each reuse finds the close first. The server never
  closes an idle connection, so there is no race with an idle timeout.
- **The own node** uses an in-memory pipe with the same framing. Passing pointers would be faster, but a handler could then
  keep or change the caller's request on one of three replicas only.

## Batching beneath TLS

TLS made a part cost five times as much. `crypto/tls` makes a system call for each 16 KiB record on each side, and the guess
was that these dominated. That was wrong: batching them into 256 KiB reads and writes saves only a part.

| 500 KiB with TLS, alternating runs | CPU, µs |
| --- | --- |
| One system call for each record | 1,047, 1,027, 964, 976 |
| Batched | 899, 951, 725, 757 |

It saves 17%, and is kept. It should also send fewer, larger packets on a real network, which was not measured.

## What TLS costs the drain

`lodestone drill --node-cores 2 --parts 400 --backlog-rows 10000000 --prepare-mib 750 --connections 32`, with and without
`--secure` (TLS for clients, peers and etcd, and passwords), alternating, over loopback on a busy, shared 32-core VM:

| | Open | Secure |
| --- | --- | --- |
| CPU-seconds per million rows, all servers | 1.72, 1.93, 2.04 | 1.92, 2.17, 2.20 |
| Time to current, s | 3.12, 2.63, 2.52 | 2.66, 2.50, 2.33 |

TLS adds 0.2 CPU-seconds per million rows, or 11%. The nodes were not pinned, so the times show only the noise; on nodes that
are short of CPU, expect the drain to take about 11% longer.

## Streams within sessions

**Problem.** A query that fails in one shard cancels its streams to all others, and each cancellation closed a connection. Under a flood, 120 nodes spent 21% of their CPU time on
handshakes ([HANG-200](bugs/HANG-200.md)). The same streams carry the drain, where the network is the largest cost, so their bytes must not become more expensive.

### Options

Two processes with two cores each, TLS, loopback with an MTU of 60,000, on a shared and heavily loaded VM. The figures are µs of CPU time of both ends for one call: the median and range of five alternating runs.
The harness was not kept. `go test ./internal/replica/peer -run xxx -bench Stream` has the same shapes in one process, which favours a connection for each stream: both ends then share a core and its cache.
hashicorp/yamux 0.1.2 had a window of 8 MiB, raw bytes without CBOR, and no batching beneath TLS. The last column precedes the wait for the next read, below.

| Call | A connection for each stream | yamux | Extended frames |
| --- | --- | --- | --- |
| Canceled after its first answer | 3,980 (3,682 to 4,359) | 934 (747 to 1,190) | 690 (547 to 722) |
| 2 kB | 441 (328 to 489) | 855 (664 to 869) | 518 (470 to 552) |
| 2 kB, 32 callers | 77 (71 to 93) | 183 (172 to 184) | 87 (84 to 90) |
| 700 kB | 2,241 (2,093 to 2,380) | 4,525 (4,471 to 4,960) | 2,352 (2,027 to 2,521) |
| 4 MB | 9,191 (8,895 to 9,910) | 19,841 (19,367 to 20,786) | 9,552 (8,773 to 9,745) |
| 1 MB, 8 callers | 1,864 (1,650 to 1,935) | 4,082 (4,072 to 4,465) | 2,622 (2,449 to 2,828) |
| Packets, and reads and writes: canceled | 16; 25 | 10; 15 | 4; 8 |
| 2 kB | 2; 6 | 10; 15 | 2; 7 |
| 700 kB | 18; 14 | 61; 91 | 17; 12 |
| 4 MB | 95; 51 | 189; 394 | 87; 38 |

The extended frames are kept. yamux costs twice as much, and sends five times the packets for a small call. Batching beneath TLS would close a part of its gap for large ones.

**The cost.** A small call costs up to a sixth more, for two goroutine switches. Eight concurrent bodies cost 40% more, because one connection is a pipeline that does not keep both cores busy, and an idle core
is expensive to wake. A stream to the own node takes 14 µs in place of 10 for 2 kB, and the same 80 µs for 2 MB. It is a new pipe without a handshake or a session.

### Design

| Decision | Reason |
| --- | --- |
| A stream within a session is one more `transport` beneath `Stream`. | Messages, errors and idle timeouts are the same code for sessions, pipes and the connections of earlier releases. Sessions keep the frames of protocol 7. |
| A sender encrypts and writes by itself, without blocking. A goroutine writes only what the socket has not taken. | No switch and no copy for a usual write, and a cancellation cannot leave half a TLS record. |
| A read deadline interrupts the receiving goroutine when it holds the buffer of a canceled `Read`. | `crypto/tls` can continue after a timeout. |
| The opening of a stream travels with its first bytes, and its end with its last. | A small call is still two packets. |
| Fetches have up to eight sessions. | With one, four fetches on a link of 1 Mbit/s would each get a frame every 8 s, above their idle timeout. By calculation. |
| The link between replicas keeps a connection to itself. | It is one permanent stream, whose end is meant to replace the connection. In a session, each heartbeat cost a goroutine switch. |
| `TCP_USER_TIMEOUT` equals the time of the keepalive probes. | TCP sends no probes while it retransmits, so one call's frames would hide a dead machine from the others for 15 minutes. By reading. |

**Windows.** Unread input now lies in the Go heap, not in the kernel. The first version gave each session a fixed share of 128 MiB for first windows: 1.1 MB among 120 nodes, so a second concurrent relay needed a
round trip, and among 999 nodes every one. The server now counts its unread bytes and reduces the first window of all callers only above its budget, also for open streams. The bound is that budget, plus the bytes in transit and 64 KiB for each stream.
Rejected: to stop reading the connection, which deadlocks when the streams that hold the staging slots are behind those that wait for one, and to fail streams, which refuses inserts that only had to wait.

### Each change's own gain

| Change | Measurement | Kept |
| --- | --- | --- |
| `SO_RCVLOWAT` while a frame of an insert arrives | Through a proxy that passes 60 kB every 240 µs, a relay of 700 kB takes 22 reads and writes in place of 50, and 32 context switches in place of 52. A connection of its own took 49 and 48. The one or two `setsockopt` calls of a frame are not counted. | Yes |
| The same for the HTTP body of a relayed insert | For 700 kB in 12 packets, the origin's reads fell from 38 to 18, its context switches from 74 to 54, and its CPU time from 4.3, 3.5 and 4.5 ms to 3.3, 3.0 and 3.4. | Yes |
| The receiving goroutine waits up to 1 ms in a frame for the next `Read`. | In a local drill, 6% of the bytes pass through the queue in place of 90%. The receiver's CPU time for 4 MB fell from 5.8 to 5.0 ms on the loaded VM (a prototype with 2 ms), and from 3.6 to 3.3 ms on a quieter one. | Yes |
| `runtime.Gosched` in place of that wait | 14% queued and a similar CPU time, but beside busy goroutines 4 MB took 31 and 35 ms in place of 19 and 22. | No |
| `MSG_MORE` between the frames of one write | Over a TUN device with a round trip of 2.5 ms, 700 kB took 17.3 packets with it and 16.2 without. | No |

### The whole system

| Run | A connection for each stream | Sessions |
| --- | --- | --- |
| New connections of 50 failed queries on 4 shards | 99 | 0 |
| New connections of a node, among 120, in a flood of 3,000 queries a second | Not run | 0.6 a second |
| The transport's share of a machine, on 8 shards of two-core machines at 10.9 million rows/s. One run each, before the wait for the next read. | 25.0% | 25.7% |
| CPU-seconds per million rows of a local drill with 4 shards and TLS, alternating, on four cores of the loaded VM | 2.70, 2.08, 2.77, 2.37 | 2.23, 2.64, 2.56, 2.81 |

The drain therefore shows neither a gain nor a loss above the noise.

### What stands in the way

- In a profile of six of 120 nodes, before the wait for the next read, the transport was a fifth of the server's CPU time: system calls 6.6%, AES-GCM 6.0% and copies 5.2%.
- `crypto/tls` causes four of the copies, 3.5% in all. A record layer of our own would encrypt from the caller's buffer and decrypt into the reader's. It was not built, because it would replace reviewed cryptographic code.
- A large stream still costs a goroutine switch for each `Read`. Alone between two otherwise idle processes, 4 MB in reads of 256 KiB cost 10 to 30% more than on a connection of their own. A reader that takes over the socket would avoid that. It was not built: on the 120 nodes, all wake-ups of goroutines were 0.8% of the profile.

### Wrong guesses

- That a waiting `Read` would receive most bytes directly. The receiving goroutine always ran ahead, so only 10% did, and the first profile from real machines showed the copy.
- That a large `Read` can always wait for the end of a write. `TestIncompleteFrameCountsAsHeartbeat` failed. Small reads now return at once, and large ones with the first bytes after 20 ms.
- That `SO_RCVLOWAT` could slow the growth of TCP's window. On a new connection with a round trip of 100 ms, bodies of 700 kB took 8, 4 and then 3 round trips, against 10, 4 and 3 before.
