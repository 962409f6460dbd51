# LOSS-30: a restore from parts restarted every deduplication window

## Found

An independent test of the operator's tools lost all journals and the registry. After `restore --from-parts`, an equal insert without a token was discarded,
although its window had ended before.

## Cause

An insert record had no time, so each block ID that was read from a file got the present clock.

## Fix

Part format 3 stores the shard's clock in each insert record. A history from part files continues from the clock of its newest file. The highest clock of all
files was not chosen, because it can be from an abandoned branch.

Part format 4 also stores the log index at the reservation, because the names of merged parts do not order their inserts. The restore counts the inserts
that certainly followed each one. A record without a clock takes that of the next insert that has one.

## Cost

8 bytes for each insert record. The index shares the field that only a replay sets. Indexing reads the records twice.
A retry must not be doubled, so a window is still longer where the files lack the evidence: dropped inserts and those reserved at the same index are not counted,
older and replayed records are ordered only by the range of their file, and the idle time after the newest insert is forgotten.

The files cannot settle these cases. Inserts that were dropped leave the same files as none, and so does idle time. An equal insert is new in one history and a retry in the other.
Code 117 for both would refuse ordinary retries after every such restore, so it was not built.

## Test

`TestRestoreFromPartsDoesNotRestartWindow` fails without the clock. `TestRestoreFromPartsKeepsWindowOfInsertCount`,
`TestRestoreFromPartsKeepsWindowOfOneInsert` and `TestInsertOrderCountsEachLaterInsertOnce` cover the window that counts inserts.
`TestExpectedFailureFromPartsReopensWindowAfterDrop` shows what is left.
