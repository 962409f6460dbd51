# WRONG-23: a retry with map entries in another order was doubled

## Found

An independent test ran the documented loop of clickhouse-go with a `Map` column, and lost one response. It got 200 rows for 100, or code 117 with a token.

## Cause

The driver sends a map in Go's random iteration order, and the hash covered that order.

## Fix

Maps are hashed in the order of their keys, at any depth. Equal keys keep their order. Stored records have the unsorted hash, so that is computed too. With a
token it is tried after a conflict. Without one it is looked up in its shard, until the window after the upgrade has passed.

## Cost

A table with a map hashes its values twice, and sorts each map. That was not measured. `INSERT ... SELECT` keeps the order of its query. A backup from before
the upgrade matches a retry after it since [LOSS-50](LOSS-50.md).

## Test

`TestOrderOfMapEntriesDoesNotChangeIdentity` fails on 9e569eb. `TestRetryFindsRecordWithUnsortedMap` covers stored records.
