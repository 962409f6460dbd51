# HANG-306: a merge fills the disks to 0 bytes, again and again

**Found by** a model that wrote none of the code, as a tester, on real processes with disks of 400 MiB.

**How it shows.** Three columns with computed defaults are added to 20 million rows. All replicas merge until no byte is free, fail, and repeat that every few seconds. Inserts into another table got code 285 208 times in 70 s. A node exits if its journal flushes at that moment.

**Cause.** A merge reserves the size of its sources, and `diskbudget` does not check writes beyond a reservation.

**Fix.** A write beyond a reservation extends it, and fails if that would use the reserve of the journal. That alone would repeat the merge every 2 s up to the reserve, and refuse inserts each time.
So the next attempt first reserves 1.25 times the size at which the last one failed. A projection from the merged rows was not built: with uneven rows it could postpone a merge that fits.

**Cost.** One `statfs` for each write beyond the estimate. The first attempt after a start or an `ALTER` can still use the space above the journal's reserve, so inserts can get code 285 for that moment.

**Tests.** `TestWriteBeyondReservationLeavesJournalReserve` and `TestMergeThatOutgrowsFreeSpaceIsPostponed`.
