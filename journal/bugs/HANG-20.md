# HANG-20: long after DROP COLUMN, one dead shard blocked inserts into the others

## Found

An independent test of the fix of [WRONG-07](WRONG-07.md) dropped a column, waited four windows, restarted a node and stopped shard 2. That node refused 16 of
16 inserts without a token. 9e569eb saves those of shard 1.

## Cause

A node learned only from its own inserts that a shard's window after the `ALTER` had passed, and kept that in memory. The lookup of unsorted maps had the same
flaw, even in a new table.

## Fix

The nodes of shard 1 ask the shards in the background, and record in the catalog when all have passed the window. A new table starts with that record, and a
table that has ever had one makes no lookup of unsorted maps.

The clock of the insert's own shard cannot decide it: the other shard can have been down since the `ALTER`, with its window still open. A file on each node
would not help one that was down or replaced.

## Cost

A new field in the catalog, and one entry after each such window. Until then, three nodes each make a reservation once a minute, or more often for a short window.
The record can follow the window by that interval.

## Left

Until every shard has passed the window, a new insert whose bytes an earlier definition can have read differently gets a retryable error while such a shard is
down. Only that shard knows whether it is a retry. A window that is only a count does not pass in a shard without inserts.

## Test

`TestInsertNeedsNoOtherShardAfterWindowOfAlter`. Without the fix it times out in its wait for the record.
`TestExpectedFailureOtherShardBlocksInsertAfterDropColumn` shows what is left.
