# WRONG-07: a retry with the same bytes was doubled after an ALTER

## Found

Independent tests of DDL, of the clients and of the documented limits dropped a nested JSON field, a CSV tuple, a wide `FixedString` or an empty last column.
They also added a column before a RowBinary retry, or added one again with another type. With a token the retry got code 117.

## Cause

The identity depended on reading the bytes as the old definition had, and every reader had exceptions.

## Fix

Repairing each reader would have changed stored hashes, and left the last two cases. The hash of the bytes now identifies an insert beside that of its values.

- With a token it is half of the content hash ([LOSS-11](LOSS-11.md)).
- Without one it is a second block ID. The leader looks up both in one step.
- The values select the shard. If an `ALTER` can have changed them, the node first asks the other shards for the second ID. It stops asking a shard once that
  has answered that the window after the `ALTER` has passed.
- Bytes without names whose positions can have changed get code 117 ([LOSS-12](LOSS-12.md)).

## Cost

An insert without a token has two index records. For one window after such an `ALTER`, and once after the start of a node, it makes a reservation in every
shard, and needs them all. Neither cost was measured.

## Salvage

A salvage returned rows that such a retry had saved in another shard while they were absent. For an insert without a token from before a change of the columns,
it now asks the other shards for the second ID. It leaves out one that they have, and keeps its file as `salvage-equal`, because the other can be a distinct insert.
Such a salvage waits for every shard.

A retry during the salvage was still doubled, because each asked the other's shard before either wrote. The leaders now order them, and store nothing for it:

- The salvage asks again while it holds the ticket of its write. It commits that lookup, so a deposed leader cannot answer it.
- The lookup of a retry waits while such a ticket has its ID.
- The lookup of a salvage releases the open tickets with its IDs, and changes a value that each reservation reports. A retry writes only if its shard
  still reports the value from before its lookups, and otherwise repeats them. The value includes the epoch, because a new leader has forgotten the salvage.

Two designs were rejected by reading. If each side released the other's ticket, neither would need to finish. If the retry held a ticket during its lookups,
the inserts that are combined with it would wait for other shards.

Each lookup of a salvage adds an entry without rows. A retry gets code 242 after a wait of 5 s, and for up to a minute if the salvaging node stops with its ticket open.
An insert with lookups in other shards gets code 319 if a failover has lost its commit, where the node used to write it again.
The lookups of a retry are still not committed, so they trust a leader until it has noticed the loss of its quorum.

## Left

Without a token, a retry that is encoded again without a dropped column is stored again, and so is an `INSERT ... SELECT` whose columns changed. After the
inserts `(1,7)` and `(1,8)` and the drop, `(1)` is the same request whether it repeats either or is new.

## Test

`TestSameBytesCountOnceUnderOtherColumns` and `TestRetriesCountOnceAfterAnyOperations` fail on 9e569eb. `TestExpectedFailuresOfInsertIdentity` shows the retry
that is encoded again.
`TestRetryCountsOnceAfterDropColumn` covers a backup: the retry of dropped rows is written in their shard, where the load finds it.
`TestSalvageDoesNotDoubleRetryInOtherShard` fails on ae6e74a, with 27 rows for 24.
`TestSalvageBetweenLookupAndCommitDoesNotDoubleRetry` and `TestRetryBetweenLookupAndCommitOfSalvageIsNotDoubled` suspend one side of the race while the other runs.
Each of their four schedules doubled the row in 10 of 10 runs without the fix.

**Review.** An independent check found the two tests of the race stricter than the expected failure that they replaced, which could skip itself, although they run in one process, and saw all four schedules double the row without the reservation roles.
