# The latency of a commit

## Problem

The drain on 120 machines is a closed loop, and [its inserts waited](time-tables.md) for the commit for 23% of their time, and for two copies for 17%. The machines are 2 ms apart, but the request for a ticket took 7 to 10 ms,
although a third of them need no message. So a round trip between busy nodes costs 10 to 15 ms, and the number of sequential messages matters more than the work between them.

## Method

One machine, with four shared cores for all processes, TLS and five coordinators. Its kernel lacks `netem`, so a TUN device in a network namespace delayed each packet by 1 ms, and counted them. A temporary patch logged the time of each step.
Other work took up to a third of those cores, and the times of equal runs differ by up to three times. Counts are reliable. **Small gains in time could not be shown here.**

The benchmark of etcd is 40 clients with an `etcdstore.Store` each, which append 700 bytes at random times, one transaction at a time.

| Step of a commit in the reference drill, 7895585f | Mean, ms |
| --- | ---: |
| The request reaches the leader. | 3.2 |
| It is proposed. | 0.3 |
| It waits for the transaction in flight. | 11.0 |
| etcd | 26.8 |
| The entry reaches a follower. | 3.7 |
| Its journal is synced, on a tmpfs. | 0.2 |
| Its report reaches the leader. | 3.7 |
| The reply reaches the writer. | 2.6 |

## Changes

| Change | Gain | Cost |
| --- | --- | --- |
| [Scrapes no longer hash etcd's database](bugs/HANG-620.md). | Benchmark: 110 and 126 ms to 54 and 48 | |
| Nodes ask for gRPC's own transport in their TLS handshake, and both sides fix their windows. Their calls had passed through `net/http`, with three writes for a response and a ping after it. | Benchmark at 1,500 a second: 7.5 and 7.6 packets on the client ports for each transaction fell to 2.1, and 26.5 and 35.6 ms to 18.4 and 26.5. The CPU time did not change beyond the noise, because faster members form smaller rounds. | A second server on one port |
| A large part travels to one other replica during its build. | 100,000 rows: from the end of the build to two copies, 30.4 and 30.1 ms fell to 20.3 and 18.3. The build rose from 22.9 and 20.7 ms to 26.7 and 26.5 on the shared cores. | One more copy in memory on that replica, which has up to 64 MiB for this |
| A backfill waits for a third replica that is behind after its commit, and no longer before it. | That wait was 11 ms on 8 shards of separate machines. Not measured alone. | |
| Early commits | One round trip for each insert that a follower writes. With 3 ms each way, the median from ticket to reply was 61 ms against 67 in the only quiet pair. Of three pairs beside other load, one was faster and two were slower, as were their builds. | While the leader's copy is late, one insert in a second waits up to 150 ms longer. A writer that loses its leader during the second copy gets code 319, as it would have a moment later. |
| Busy nodes send their appends to the leader of etcd. | In a drain of 40 shards, a transaction spent 8.7 ms in the leader, and 13, 15, 21 and 39 ms in the followers, which lost 6, 28, 31 and 52% of their time to other tenants. The benchmark, where no member is slower, showed no gain: 47, 69 and 58 ms against 45, 66 and 62. | The leader's CPU time for each transaction rose from about 0.45 to 0.56 ms, so clusters of over 64 shards do not do it. That bound is an estimate. A frozen leader stalled a drill for 0.60 s against 0.56, and with its zone for 0.94 against 0.79, in one run each. |

The drain's parts have 20,000 to 35,000 rows on 40 shards. By estimate their build is shorter than the round trip in which a replica accepts a prefix, so only parts of about twice that size have one.

## Why early commits are safe

| Rule | Otherwise | Mutation |
| --- | --- | --- |
| An early commit needs the leader's copy, and another replica's. | One lost disk leaves a part that no replica has. | `early-commit-needs-copy`, `copies-are-distinct` |
| It is answered after 50 ms, or at the end of the epoch. | The insert hangs. | `early-commit-times-out`, `early-commit-ends-with-epoch` |

The simulator now fails any schedule that proposes an entry with fewer than two staged copies. A thousand schedules have about 15,000 early commits, of which 1,100 lack the leader's copy.

**Wrong guess: that the leader could vouch for early commits by itself.** I first let any leader of this release accept them. A node of v0.4 that relays the commit would drop its field, so they wait for finalization.

## Tried and dropped

| Option | Result |
| --- | --- |
| A time slice of 0.1 ms for all threads, so that a woken one preempts a build | 58 and 53 ms for a commit, against 58 and 41 |
| Up to four appends in flight (f7f5c0d3) | See below. |

| Not built | Reason |
| --- | --- |
| Journal an entry while etcd writes it | It breaks invariant 1, from which a restore concludes that a registry behind a journal is damaged. |
| Append while the parts are still being copied | A crash would leave an entry without rows, which only an operator can void. |
| The writing follower acknowledges by itself, once the leader has synced. | It saves another round trip for two of three inserts. Every confirmed read would have to wait for entries that the leader has not seen committed. |
| A starved leader of etcd hands over. | A commit took 125 ms under a leader that lost 34% of its time. But each election drops the writes in flight, and until the stamps are renewed a restart needs all three replicas. |
| Build before the ticket | The records of a part have fields of the reservation, and a repeated insert changes its rows. |
| No message that only carries the commit index while an append is in flight | By estimate one of a shard's six messages for an entry, and under 1% of a node's packets |
| Fewer renames and syncs for a part | On separate machines the reuse of a file took 0.9% of a node's machine, and both syncs of the journal 0.9%. |

## The pipeline of appends

f7f5c0d3 sent an append without waiting for the previous one. Its guard was the head that its predecessor writes, so they applied in order or not at all, and one that had overtaken its predecessor was sent again.
It has seven scenarios and six mutations, and passed over 20,000 schedules. **It was slower, and is reverted.**

| | With it | Without |
| --- | --- | --- |
| 40 shards on separate machines, in rotation within one drain: commit, ms | 98 | 75 |
| The same: million rows/s | 39.6 | 40.9 |
| One machine, with a limit of three: median wait for the previous transaction, ms | 0, 0 | 13.8, 5.6 |
| The same: mean commit, ms | 61, 60 | 82, 48 |

I had expected to save half of etcd's latency, and blamed the saturated cores when one machine showed no gain. Two causes are likely, and neither was measured apart. etcd gets one transaction for each entry. And it keeps no order among the calls of a
connection: a member that was descheduled starts two at once. One reordering fails every append behind it, which are then repeated one at a time, while new ones join them and fail too. Without a pipeline they would have shared one transaction.
A second attempt needs an ordered stream into the coordinator, or has to merge the failed appends.
