# LOSS-34: a reload after a corrected TTL succeeded and stored nothing

## Found

An independent test of the fix of [WRONG-20](WRONG-20.md) let 100 rows expire, lengthened the TTL and loaded them again. The TTL column had `DEFAULT now()`,
which no row used. The load succeeded without rows. 9e569eb stores them.

## Cause

A repeat counted as expired whenever the TTL read a column with a volatile default, whatever its values and the present TTL were.

## Fix

That exception is removed. A repeat is a duplicate only if the present TTL covers the rows of this attempt, and otherwise gets code 36. Keeping the exception
for rows that use the default would still discard their reload, because no record says which TTL dropped them.

## Cost

A retry that arrives after its rows have expired by a `now()` default gets code 36, even under the same TTL.

## Test

`TestReloadOfExpiredRowsWithVolatileDefaultIsRefused` fails without the fix. `TestRetriesCountOnceAfterAnyOperations` now ends with such a reload.
