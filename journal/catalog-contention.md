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
| A queue of proposers at one voter | Not built. It would be fair, but needs a lease, and a failover of its own. |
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
- Entries are committed one at a time, and a waiting statement has no precedence over a background entry or a later statement.
- `SYSTEM STOP MERGES` took 0.3 s on 40 shards. Its path has no fixed sleep: it took 34 to 113 ms on two loaded shards on loopback. By reading, each of four fan-outs waits up to 20 ms
  for the slowest voter, and the polls of the shards double their delay from 5 ms, which can double the wait for the slowest of 40. Neither was measured there, or changed.
- The scenario `migration` fails for about one seed in 30, before and after. In the one that was read, the node with the newest copy stayed down for longer than `migrationTimeout`.
