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
connection for each concurrent call, and a new connection after each cancelled call.

## Details that mattered

- **Cancellation without a reader goroutine.** A handler must notice that its caller has closed the connection. Instead of a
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
