# HANG-15: after --from-parts, one failing salvage stopped all reads

**Found by** an independent test of the documented limits. Long after the restore, one replica could not set a file aside, and the two healthy ones answered with code 369.

**Cause.** In a history from part files, reads waited for every salvage, although only older files can have been left out of it.

**Fix.** A replica reports the lowest epoch of its salvaged files, and reads wait only for those from before the derived history.
Logging the end of the first salvage was not built: reads would no longer wait for an older file that returns later.

**Cost.** One field in a report. A failing salvage of an older file still stops confirmed reads, and `status` names its error.

**Test.** The scenario `salvage-stalls-after-from-parts`, with the mutations `rebuild-ignores-later-files` and `rebuild-waits-for-older-files`.
