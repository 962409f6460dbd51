# LOSS-13: ATTACH BACKUP took distinct equal inserts for one

## Found

An independent test of the operator's tools froze and truncated a table. An equal insert without a token, long after the window, was discarded if it followed
the load. If it preceded the load, the row of the backup did not return.

## Cause

Loaded rows got the present clock, and a drop restarts the generations of a block ID.

## Fix

Rows that DDL had dropped are loaded with a mark, and keep the clock of their dropped record. The index keeps that record until its window ends, so a missing
one means an ended window. If an equal insert was saved after that window, the load stores all other inserts and fails with code 117.

Loading that row under an unused generation was not built. The later insert can be a reload from the source, and generations that depend on swept records differ
between replicas, which would double a retry across a fork.

## Cost

Entries and index records hold the window of each insert without a token. The refused row can be loaded only after the later one is dropped.

## Test

`TestBackupKeepsWindowOfDroppedInsert` fails on 9e569eb. `TestDroppedRecordOutlivesItsWindow` fails without the retention.
