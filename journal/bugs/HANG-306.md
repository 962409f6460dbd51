# HANG-306: a merge fills the disks to 0 bytes, again and again

**Found by** a model that wrote none of the code, as a tester, on real processes with disks of 400 MiB. **Open.**

**How it shows.** Three columns with computed defaults are added to 20 million rows. All replicas merge until no byte is free, fail, and repeat that every few seconds. Inserts into another table got code 285 208 times in 70 s. A node exits if its journal flushes at that moment.

**Cause.** A merge reserves the size of its sources, and `diskbudget` does not check writes beyond a reservation.

**Options, not built.** Extend the reservation at such a write, and postpone a merge for which that fails.

**Test.** `TestExpectedFailureMergeWritesIntoJournalReserve`.
