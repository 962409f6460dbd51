# LOSS-01: a node that missed an ALTER saved other values than were sent

## Found

Independent tests of the history and of DDL paused one node during `DROP COLUMN`. It then acknowledged the RowBinary rows `(1,10),(2,20),(3,30)`, and saved
`(1,10),(20,3)`.

## Cause

The shard refused the old table version, and the node moved the decoded rows to the new one. It assumed that input for other columns fails to decode. RowBinary
has no row delimiter, and CSV and TSV accept a trailing separator.

## Fix

Readers report whether the input names its columns. Without names or a column list, these three formats get the retryable code 242 after any added or dropped
column. `VALUES`, JSON arrays and `INSERT ... SELECT` count their values exactly, and keep the old rule. A sibling gets 242 too: a dropped column whose field
another column now takes, such as `a` beside `A`.

## Cost

Such an upload now fails if an `ALTER` of the columns overtakes it, even if it was meant for the old ones. The node cannot tell the two cases apart.

## Test

`TestLaggingNodeDoesNotMisreadRows` fails on 9e569eb.
