# HANG-28: a staged file that could supply no part kept --void-missing from ending

**Found by** the simulator, with seed 930045026 on a5a85e3. It was not tried on real processes.

**Symptom.** After `--from-parts`, a part was lost before its block IDs were read. Inserts waited for it, and `--void-missing` found nothing to give up.

**Cause.** The part was a replay, and one replica still had the staged original, with the same attempt IDs. `FindLosses` counted that as a copy. Reconciliation does not
use a staged file of another epoch, and keeps it until the block IDs are complete.

**Fix.** A staged file counts only for a part of its epoch, and only while its replica can still apply an entry that names it. After the void, salvage returns its rows.

**Cost.** The void reports those rows as lost, although they return.

**Test.** The scenario `earlier-staged-file-beside-lost-part`, and the mutations `earlier-staged-file-is-no-copy` and `expired-staged-file-is-no-copy`.
