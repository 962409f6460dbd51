# WRONG-26: a native retry was doubled after ADD COLUMN, and any retry after 65 dropped columns

## Found

Both were leads from reading the code (LEAD-07 and LEAD-17), which an independent test reproduced.

## Cause

Blocks of the native protocol had no hash of their bytes. A definition remembers only 64 dropped columns.

## Fix

A native block is encoded again and hashed. The hash of the bytes needs no dropped column
([WRONG-07](WRONG-07.md)).

## Cost

One more copy of each such block, unless the statement lists its columns. It was not measured.

## Test

`TestNativeRetryWithSkippedColumnCountsOnce` and `TestSameBytesCountOnceUnderOtherColumns` fail on 9e569eb.
`TestRetryCountsOnceAfterDropColumn` covers the native retry after 65 drops.
