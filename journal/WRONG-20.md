# WRONG-20: expired rows returned (open after a forced restore)

## Found

An independent test of the documented limits saw expired rows again after a client's retry, after a node's second attempt, and after `--assume-lost`. After
`REMOVE TTL` they stayed.

## Cause

A TTL drop forgot block IDs as `DROP PARTITION` does. It is also only an entry of the shard, which a forced restore can give up.

## Fix

The tombstone of a TTL drop is marked, and its block IDs are kept for a day of the shard's clock after their insert. A repeat does not write those partitions.
It succeeds if the present TTL covers their rows.

Otherwise it gets code 36. A plain duplicate was not chosen: a user who corrects a TTL and loads the file again would get success without rows. `DROP PARTITION`
forgets the IDs, and a backup still loads.

## Cost

A new field in the manifest. A large insert evaluates the TTL when it spills.

## Left

A forced restore can adopt a replica that missed the drop, and salvage can replay rows that have expired. No fix was built. Applying the old TTL at the time of
`REMOVE TTL` would delete rows that were never dropped, and that the statement was meant to keep. The returning disk could report its tombstones, but the rows
are visible until then, and can have been merged with others.

## Test

`TestRetryDoesNotReturnExpiredRows` fails on 9e569eb. `TestExpectedFailureAssumedLossUndoesExpiry` shows what is left.
