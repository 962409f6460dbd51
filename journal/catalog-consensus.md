# A catalog that cannot fork silently

## Problem

The catalog was one more group in shard 1, and the branch with the later wall clock won after a fork. Two empty disks in shard 1 brought back an
old TTL, under which a healthy shard deleted its parts. Another cluster's etcd snapshot replaced every table. `status` said `HEALTHY` each time.

## Options

These were compared by reasoning. Only the last was built.

| Option | Verdict |
| --- | --- |
| Keep the group, and compare ancestry | It detects a fork, but DDL still needs shard 1, and the catalog still forks with it. |
| Host the group on the coordinators | Their loss is the fault that the product is for. |
| etcd orders entries, and a separate protocol recovers from a wipe | The recovery needs ballots anyway, and would be a second path that runs only in disasters. |
| Paxos for each entry, with etcd as one more acceptor that is written first | One round also verifies processes and repairs the witness. It costs three synced writes on each voter. |

## Rules that a counterexample forced

These were found on paper, before the simulator existed.

| First idea | Counterexample | Rule |
| --- | --- | --- |
| The witness holds a hash. | A crash after its write, with one node down, would need an operator. | It holds the entry. |
| Create the witness if it is absent. | A paused proposer writes an old head after a second wipe, and that looks untouched. | A placeholder precedes the promises. |
| Promise any higher ballot. | A disk loses its promise and rejoins while that ballot's other requests are in flight. | A promise is conditional on the node's report. |
| A read quorum suffices for promises. | Its ballot can be forgotten, and later override a committed entry. | Such a round only copies a vote. |
| Every round verifies. | An undecided change of voters can be followed by entries that the old voters never saw. | That round verifies nobody. |
| A forced round verifies. | If its entry is then not committed, DDL is lost and no generation says so. | A second round does. |

## What the checks found

- Schedule 10579, after about 3,500 without a violation: a `DROP PARTITION` returned success after an operator had given its entry up. The step that
  publishes a table's started shards hid the failure to publish the statement itself. With the fix, seeds 10,000 to 12,999 have no violation.
- The first 1,500 schedules had two adoptions of another history. A fault that forces a generation on one side of a partition raised that to 234 in 2,000.
- Each of 39 mutations is detected by its scenario. Of the rules above, the third to fifth have unit tests instead, and the second and sixth have no test of their own.
- Failing `/health/ready` on a diverged node looked right for a load balancer. But the launcher waits for that endpoint, so it could not start the node
  that the operator has to repair. Only `/health/catalog` fails now.

## Cost

Single runs of 21 nodes on five cores of a machine with a load average above 100, so only the direction is reliable:

| Statement | 7db1556 | This design |
| --- | --- | --- |
| `DROP PARTITION`, median of 15 | 77 ms | 136 ms |
| `CREATE TABLE`, median of 5 | 236 ms | 455 ms |
| `ADD COLUMN` through all 21 nodes at once, the slowest | 1.5 s | 8.4 s |

Concurrent proposers interrupt each other and back off. In the simulator's time, one statement through every node took 0.4 s with 6 nodes, 1.5 to 1.8 s with
21, and 3.9 to 4.5 s with 60. That is linear, so no leader was added.
