# The catalog

## Problem

Up to 999 nodes need 300 table definitions. A node must see DDL that succeeded elsewhere, yet reads and inserts must not
wait for the catalog, and an outage must never look like an unknown table.

## How a node learns of DDL

These options were compared by reasoning. Only the last was built.

| Option | Cost | Verdict |
| --- | --- | --- |
| Confirm the version with the catalog leader for each statement | Every insert in the cluster passes through shard 1, and reads wait for it | Breaks the protocol |
| Leases on each node's copy | About 1,000 renewals a second at one leader while idle; DDL waits out the lease of a dead node | Exact, but adds a clock assumption |
| Long poll only | `CREATE` on one node and `DESCRIBE` on another race | Not enough |
| The issuing node notifies all nodes; long poll as the fallback; confirm on a miss | One call to each node for a statement; one idle request from each node every 10 s | Chosen |

What remains: a node that the issuer cannot reach within 1 s keeps its older copy until its long poll returns. A missing
table or column makes it confirm and retry, so the window shows only as `SELECT *` without a just-added column, or as a
retryable error for a just-dropped table.

## Deltas

A node remembers the version at which it saw each key change, so any node can serve a delta and no log is kept. The first
design was wrong: a source that skips versions never sees a pending operation that is added and pruned in between, so a
requester that does hold that record would keep it forever. Each delta therefore carries a digest of all records, and a
mismatch falls back to a full transfer.

`go test ./internal/statements/catalog -bench Statement`, 300 tables, `DROP PARTITION`, groups and disks in memory, all nodes in one
process on 6 shared cores, one run each:

| | 3 nodes | 120 nodes | Bytes to one node |
| --- | --- | --- | --- |
| Persisted copy as one JSON document | 17.2 ms | not run | |
| Persisted copy as CBOR (chosen) | 7.7 ms | 144 ms | 1,751, of a catalog of 483,651 |

`encoding/json` validated every embedded record again on each write, which was 46% of the CPU time. Each node still
rewrites its whole copy for a version. That is about 0.5 MB, twice for a statement, and was left simple.

## Exactly once

- A catalog entry and a group's change are both compare-and-swap on a version, so the issuing node, the group's replicas and
  late duplicates can all submit them. A property test submits changes from stale catalogs in any order.
- When the answer to a catalog entry is lost, planning again would turn a successful `CREATE` into "already exists", or drop
  a partition twice. The catalog keeps the UUIDs of its last 64 entries, so the author can tell whether the entry is its own.

## Changes to the first design

- **`DROP TABLE` is not logged in the table's groups.** A group that has lost its quorum for good could then never be dropped.
  The tombstone is a final catalog entry, and each node removes its replica on seeing it. The statement succeeds when two
  replicas of every shard have done so, after which no insert can be acknowledged. Otherwise it names the pending shards.
- **An empty catalog group adopts the newest copy without a command.** It confirms nothing before that, so starting it empty
  is harmless. It needs two nodes of every shard instead of all nodes: any DDL that succeeded is on two nodes of each of its
  shards, and one dead node should not block a new cluster. A catalog over 900 KiB is adopted in several changes, and only
  the last one sets the record `version`.
- **A node whose disk is full still advances its copy in memory**, and retries the write. Otherwise `DROP TABLE` could not
  free space. Such a node does not count towards a statement's two replicas.

## On a real cluster

One shard, 301 tables, 30,000 parts in one of them, on a shared 32-core machine at a load average of 45 to 55, so the
times are rough.

- 300 `CREATE TABLE` from 12 clients through 3 nodes took 15 s, with no error. Single statements took 0.1 to 0.55 s for
  `CREATE`, which waits for a first election, 0.06 s for `ADD COLUMN` and 0.04 s for `DROP TABLE`.
- `SYSTEM STOP MERGES` without a table failed: its one entry had 970,508 bytes, over the limit of a registry transaction.
  It now takes several entries, and 0.8 s.
- `SELECT count() FROM system.parts` took 0.21 to 0.29 s while the listing called `stat` on every file, and 0.09 to 0.20 s
  once only the size columns did.
- A replica that was killed right after `SYSTEM SYNC REPLICA` and restarted alone gave a stale answer without the row that it
  had just served, because the applied index is written without an fsync. The statement now syncs the journal.
