# HANG-38: four delayed repairs blocked all fetches of a table

**Found by** an independent test of the fix of [HANG-23](HANG-23.md), which caused it. After four parts were damaged six times, the first repair of a fifth took 31 s.

**Cause.** A delayed fetch slept in one of the four slots of its table.

**Fix.** The fetch ends at once, and the planner omits its ranges until they are due. The same repair now takes 0.2 s.

**Cost.** A delayed repair can start 0.5 s later, because the planner checks the deadlines at that interval.

**Test.** `TestDelayedRepairsOccupyNoFetchSlots` fails without the fix.
