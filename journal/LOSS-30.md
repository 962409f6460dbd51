# LOSS-30: a restore from parts restarted every deduplication window

## Found

An independent test of the operator's tools lost all journals and the registry. After `restore --from-parts`, an equal insert without a token was discarded,
although its window had ended before.

## Cause

An insert record had no time, so each block ID that was read from a file got the present clock.

## Fix

Part format 3 stores the shard's clock in each insert record. A history from part files continues from the clock of its newest file. The highest clock of all
files was not chosen, because it can be from an abandoned branch.

## Cost

8 bytes for each insert record. These windows still restart, because a retry must not be doubled: those of older or replayed records, which have no clock, and
those that count inserts. The idle time after the newest insert is forgotten.

## Test

`TestRestoreFromPartsDoesNotRestartWindow` fails without the change.
`TestExpectedFailureFromPartsRestartsWindowOfInsertCount` shows the window that counts inserts.
