# HANG-988: a DELETE that would free a full disk waited for space

- **Found by:** A model that wrote none of the code, as a lead. It was then reproduced on real processes.
- **How it showed:** Disks of 300 MiB refused inserts, with 32 MiB left for merges. A `DELETE` of all rows, or of 99%, of a part of 64 MiB did not finish, with "the disk is full". The docs only promised that a delete needs space for a few parts.
- **Cause:** The rewrite reserved the size of its source.
- **Fix:** If that is refused, the rewrite counts the deleted rows and reserves the share of the others. If those are wider than the average, the reservation grows with the output. If that is refused too, the next attempt reserves more than was written, as for any merge. Both deletes now finish, and leave 127 MiB free.
- **Not built:** A first attempt without a reservation needs no count, but would fill the disk in vain whenever most rows remain.
- **Cost:** None while the source's size is free. Otherwise each attempt reads the columns of the condition once more. That was not measured. The remaining rows must still fit.
- **Test:** `TestDeleteOfMostRowsOfLargePartFinishesOnFullDisks`.
