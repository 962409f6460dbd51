# Connections in a large cluster

## Problem

With 999 nodes on 120 two-core machines, every time to resume missed its target, and the machines were saturated. A token names a random shard, and
a node gets less than one insert a second, so nearly every insert meets a shard to which its node has no connection. Counting the calls and
connections of each second, on 72 and 180 local processes, showed what such an insert costs.

| Work | Before | After |
| --- | --- | --- |
| Connections of a small insert | 4: a session to each replica for the discovery, and the forward's stream | 1 |
| Connections of an attempt that an outage refuses | 3 | 1 |
| Further ones if a forward takes 300 ms | 3 streams for a second attempt, which did the work twice | The delay is 1 s at 333 shards. |
| Connections of `SYSTEM SYNC REPLICA` or a read of one replica, which ask the 16 shards that can queue for theirs | 48 | 16 |
| Rounds of an insert that waits 5 s for a leader | 250, of three calls each | 19 at 333 shards, most of one call |
| Keepalive probes of a node | One for each connection every 5 s, from both ends | Every 42 s at 333 shards |

The counts of rounds and probes follow from the constants. In a cold start of 24 shards, the calls that ask for a leader fell from 57,000 to 21,000 in the first 8 s, with the
delegate and the slower retries. In the outage of a rollback, the delegate's cache and the longer minimum interval took them from about 7,800 to 3,600 a second.
Each figure is one run on five shared cores, of a build whose thresholds were lowered to that size.

## Options for the discovery

| Option | Outcome |
| --- | --- |
| No discovery: forward to the preferred leader | Rejected. In an outage the forward waits, so the client would get an unknown outcome in place of code 242. |
| Ask one replica, and the others if it knows no leader | Rejected. In an outage none knows one, and that is when the attempts are most frequent. |
| Streams inside the session, with flow control | Not built then. A forward needs one connection either way, and staging three. [Protocol 8 has them](peer-transport.md#streams-within-sessions), with the same counts. |
| **One replica asks the other two, on the connection that the next request uses** | Chosen, above 48 shards. A smaller cluster soon has all sessions, and asks directly as before. |

The caller asks directly if the delegate fails, is silent for 1 s, or has reached no other replica. **Cost:** a frozen delegate delays a node's discovery by that second until it is suspected.
A first version waited 500 ms. On starved processes a handshake takes longer, so it opened four connections in place of three.
It also always used a stream, so a request on a session needed two. The drill's `SYSTEM SYNC REPLICA` showed that: every node sends it as soon as its shard is restored, and 180 nodes opened 7,500 connections in 4 s.

## The handshake

`go test ./internal/replica/peer -run xxx -bench Connect -cpu 2 -count 3`: one connection and one call, in CPU time of both ends.

| Plain TCP | Full handshake | Resumed |
| --- | --- | --- |
| 415, 420, 431 µs | 1,643, 1,696, 1,800 µs | 1,234, 1,236, 1,321 µs |

A ticket for each pair would not help, because most connections are the first of their pair. All nodes share `member.key`, so the key of the tickets is derived from it, and one ticket serves them all.
I expected it to halve the cost, and it saves 27%. The key exchange is 38% of what remains, and system calls 27%. X25519 without ML-KEM would save about a quarter more, but
would weaken the protection of recorded traffic, so it stays.

## Work that does not depend on the inserts

| Finding | Change |
| --- | --- |
| If `CREATE TABLE` takes over 2 s, all 15 voters take over from its node, and each connects to every shard. Found by reading. | The delay grows by 15 ms for each shard. |
| The preload of 30,000 footers takes 0.22 CPU-seconds on a restarted node, more than its start (0.12) or the file check of a restore (0.02 to 0.06). | It pauses while the process waits for CPU time. |
| The scrub verifies 128 small files a second, for four minutes with 30,000 parts. | Four a second while the process waits for CPU time |
| `drill setup` ran 80 statements one after another, and each waits for the slowest shard. | 16 overlap. A relay of notifications serves the entries that its group then lacks. |

These four were not measured one by one. The restore itself needed no change: with 30,000 parts its profile is flat.

## A flood of queries

With 1,000 queries a second beside a drain on eight-core machines, handshakes were 13% of the profile. Each waiting fragment has a connection, and each cancelled one closes it.
A node also serves its waiters for a connection in order, so the staging of an insert waited behind every fragment.

v0.4 therefore allowed 128 open fragments to one node, and gave all other streams a connection first. It rejected a cancellation that keeps the connection, because that
"saves at most those 13% of a state that admission prevents". That was a wrong guess: a refusal by one shard cancels the fragments of all others, so the admission caused the handshakes ([HANG-200](bugs/HANG-200.md)).
[Streams within sessions](peer-transport.md#streams-within-sessions) have replaced both limits. A first small insert into a shard still opens one connection, which its discovery and its forward share (`TestFirstForwardAndItsDiscoveryShareAConnection`).

## Result

On 120 machines with 999 nodes and 30,000 parts on each replica, one wipe: writes resumed after 1.9 s in the median shard and 3.2 s in the slowest, against 10 and 30 s on 67d36b3c and other machines.
That older build also wrote [its checkpoint first](partial-checkpoint.md), so the gain is not that of this page alone. The median steady dashboard query took 0.40 s, and `drill setup` 22 s. Handshakes were 10% of the profile of five nodes.

## Wrong guesses

- That handshakes are most of the load. They were 14% of the profile in an outage of 72 local processes, and 13% among 180. Retries, heartbeats and the wakeups that both cause were more.
- That a timer delayed half of the shards by 2 s in a local rollback, and all by 12 s in a cold start. The drill shared the cores: it sent those commands, and started those processes, late.
