# WRONG-39: ATTACH BACKUP between an insert and its retry doubled it

## Found

An independent test backed up two equal inserts without a token, truncated the table, sent a third, and loaded the backup. The retry of the third was stored
again. 9e569eb recognizes it.

## Cause

Only the highest generation of a block ID was compared with the window. The drop had freed generation 0 for the third insert, and the load returned generation
1, whose window had ended.

## Fix

A reloaded generation outside its window is passed over. Accepting any generation within the window was not chosen: one that is indexed again can have a new
clock, and would discard an equal insert.

## Cost

None is known.

## Test

`TestRetryAcrossLoadOfLaterGenerationCountsOnce` fails without the fix.
