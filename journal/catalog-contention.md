# Proposers of the catalog that abort each other

## The problem

In a history check on starved cores (seed 2803002, 4 shards), three of four DDL statements got "another node is changing the catalog", and one `DROP TABLE` failed for 2 minutes.
The catalog's simulator reproduced that once every message could take up to 150 or 400 ms. There were four causes:

1. Every voter took over an undecided entry after 250 to 500 ms, and every proposer raised the ballot without regard to a running round. A slower round was nearly always aborted.
2. The shards that had started a new table were recorded in batches of 100 ms, so one `CREATE TABLE` needed several entries, which all voters offered too.
3. Proposers that start together split the promises. The backoff had a limit of 2 s, which is less than one slow attempt.
4. A statement gave up after 8 s without a new entry, which two splits exceed.

## Options

| Option | Outcome |
| --- | --- |
| Longer timeouts for the takeover | Not built. They delay every confirmation after a proposer has died, and the round trip says nothing about the disks. |
| A queue of proposers at one voter | Not built. It would be fair, but needs a lease, and a failover of its own. [A queue in the reports](#the-queue) needs no failover. |
| Ask the proposer whether its round still runs | Chosen. It adds three optional keys to existing calls, and no call without contention. |

## Results in the simulator

Four shards, closed-loop clients on random nodes, two seeds of 2,000 steps. Each cell has the statements that succeeded, the entries and the ballots. The timeout is 8 s at 150 ms, and 18 s at 400 ms.

| Workload | Before | With the wait | And batches that grow with the round trip | And the longer backoff and retries |
| --- | --- | --- | --- | --- |
| `CREATE`, 1 client, 150 ms | 3, 26, 153 | 11, 45, 59 | 23, 49, 51 | 24, 50, 50 |
| `CREATE`, 1 client, 400 ms | 0, 9, 186 | 10, 49, 54 | | 22, 44, 44 |
| `ALTER`, 4 clients, 400 ms | 20, 20, 150 | 44, 46, 57 | 43, 46, 55 | 42, 44, 59 |
| `ALTER`, 12 clients, 150 ms | 9, 16, 191 | 45, 49, 72 | 45, 46, 70 | 32, 38, 71 |
| `ALTER`, 12 clients, 5 ms | 336, 340, 710 | 422, 425, 449 | 429, 429, 450 | 404, 404, 441 |

The last step costs throughput under overload, and ends the long runs of splits. With one statement on each of 12 nodes at 400 ms, the wait alone left a failed statement in 15 of 30 seeds,
longer retries in 3 of 30, and the backoff in none of 40. My guess that the wait would suffice was wrong.

## What remains

- **A real run showed no gain.** With 15 processes of a history check on 3 cores of a machine with a load average near 170, 16 of 274 statements succeeded before and 17 of 274 after, in one run each.
  65 and 66 met other DDL, and most others timed out on etcd or met a fault. That check allows 5 s for a statement. How long its rounds took was not measured, and seed 2803002 was not repeated at its full length.
- Entries are committed one at a time. A higher rate needs several statements in one entry, and so forwarding.
- `SYSTEM STOP MERGES` took 0.3 s on 40 shards. Its path has no fixed sleep: it took 34 to 113 ms on two loaded shards on loopback. By reading, each of four fan-outs waits up to 20 ms
  for the slowest voter, and the polls of the shards double their delay from 5 ms, which can double the wait for the slowest of 40. Neither was measured there, or changed.

## The queue

Waiting for a running round left the order to chance, so single statements starved, and a third of the ballots was wasted. Each transaction now publishes a ticket in the reports
of its node, which every proposer collects anyway. It polls the node before it, and plans again after each entry.

The simulator, with four shards, closed-loop `ALTER` on random nodes, and two seeds of 1,000 steps. Each cell has the statements that succeeded and failed, and the ballots.

| Clients, latency, timeout | Before | Order of arrival | And late statements last |
| --- | --- | --- | --- |
| 1, 5 ms, 5 s | 171, 0, 179 | 174, 0, 181 | The same |
| 12, 5 ms, 5 s | 199, 0, 223; slowest 2.7 s | 217, 0, 223; slowest 0.6 s | The same |
| 12, 30 ms, 5 s | 125, 34, 153 | 125, 0, 132 | The same |
| 12, 150 ms, 30 s | 87, 15, 156 | 119, 0, 126 | The same |
| 4, 400 ms, 30 s | 106, 6, 143 | 119, 0, 125 | The same |
| 12, 100 ms, 5 s, which is overload | 93, 195, 158 | 36, 214, 97 | 116, 172, 124 |
| 12, 200 ms, 5 s | 62, 442, 158 | | 109, 419, 119 |

| Wrong guess | What happened | Change |
| --- | --- | --- |
| The order of arrival suffices. | Under overload each statement reached the front just before its timeout. | One that cannot finish yields. |
| It can move to the end once. | 60 to 107 successes, depending on the threshold: the moved ones reached the front as late. | Late statements are ordered by their deadlines, the latest first. |
| Round trips predict the time of a statement. | On a saturated disk, a history committed no delete or drop in two minutes. | The estimate includes the last write of the vote. |
| All transactions are alike. | In a trace, barriers of background tasks took half of the turns, and statements with 5 s never reached the front. | Half of the timeout counts, and barriers wait for an entry. |

The last two changes have no figure of their own. With all of them, 15 processes of a history without faults on 3 cores of a busy machine completed 29 of 89 DDL statements in 50 s,
against 19 of 82 before, in one run each. A round took 0.3 to 1 s there, so that workload exceeds the rate of any order.

**Cost.** A task without a deadline waits up to 10 s longer under overload, and a barrier 20 s. A node whose clock is ahead waits longer by that offset.
The random schedules of the simulator meet fewer conflicts. Their rarest requirement, an adoption, occurred in 15 of 100 schedules with an operator, before and after.
The 20 of a normal run so missed it by chance, and each with three shards or more now ends with a further fork: 21 of 100.

## Overload

With more clients than the catalog serves within one timeout, [no `CREATE TABLE` succeeded](bugs/TEST-19.md). The queue had two gaps: the second entry of a statement took a
new ticket at the end, and only the one transaction that held its node's slot had a ticket at all.

The simulator, with two shards, latencies up to 100 ms, a timeout of 25 s, and closed-loop clients. Each cell has the statements that succeeded in the second of two minutes, for one seed.
One client completes 29 `CREATE TABLE` or 63 `ALTER`.

| 48 clients | Before | The slot follows the tickets, and the second entry goes first | And a transaction stays on time while nothing precedes it | And other entries include the started shards |
| --- | --- | --- | --- | --- |
| `CREATE`, 1 node | 2 | 31 | 29 | 79 |
| `CREATE`, 6 nodes | 0 | 29 | 32 | 63 |
| `ALTER`, 1 node | 35 | 53 | 77 | 77 |
| `ALTER`, 6 nodes | 63 or more | 49 | 66 | 66 |

My first guess, to test every transaction for lateness at every step, was wrong. The next in line is always almost late, so it began, became late during its confirmation, and yielded.

Real processes, two shards, on a shared machine with a load average of up to 170. Each cell has successful statements a second, from one run.

| Workload | 1 client | 48 clients on 6 nodes | 48 on 1 node |
| --- | --- | --- | --- |
| `CREATE`, syncs of 50 ms, before | 0.35 | 0 | |
| The same, without started shards in other entries | 0.44 | 0.59 | 0.63; 0.57 beside the next run |
| The same, with them | | | 1.05 |
| `DELETE`, syncs of 50 ms | 0.99 | 1.68 | 2.13 |
| `CREATE`, all processes and 12 busy loops on one core, without started shards in other entries | 2.00 | 2.10 | 2.13 |
| `DELETE`, the same | 3.02 | 3.58 | 3.72 |
| `CREATE` on that core, with started shards in other entries | 1.62 | 2.92 | 3.23 |

| Option | Outcome |
| --- | --- |
| Several statements in one entry | Not built. It would raise the rate further, but needs a new stored form, plans on uncommitted states, and an outcome for each client of a shared proposal. |
| The second entry lends its turn to the node's next statement | Not built. One busy node would keep the turn for ever. |

## Two tests of the migration

| Test | Cause | Change |
| --- | --- | --- |
| `TestMigrationOfCatalogAboveRequestLimit` timed out under the race detector. | Every report carried the undecided entry of 5 MB, also to the node itself. Requests that had timed out continued, and were repeated. | A request names the ballot whose entry the caller has, and the report omits that. On 3 cores the test fell from 33 s to 10 and 14 s. |
| The scenario `migration` failed for 1 of 150 seeds. | The only node with the newest copy stayed down beyond `migrationTimeout`. The others then migrate the committed copy, as documented. | In exactly that case the scenario also accepts the committed copy, and requires the reported divergence. |
