# HANG-985: after an erasure, other clusters refused every later backup

- **Found by:** A model that wrote none of the code, on real processes.
- **How it showed:** A cluster had replaced a lost one, and the old records of deletes were removed as documented. A third cluster got code 608 for each later backup, for deletes "since the backup" that had preceded it.
- **Cause:** The object `end` still names the last delete of the lost cluster. A backup took its earlier deletes from the listing and the catalog, which both lacked that one.
- **Fix:** A backup also counts the deletes that `end` names before it reads a row. A delete enters `end` only after its record is written, so a listing without removals has the same ones.
- **Cost:** None: the backup already read `end`. A backup that was made between the removal and this fix still needs `apply_deletes_of_clusters = ''`.
- **Test:** `TestDeleteRecordsOfThreeClusters/erasure`, which also requires the later delete, and the refusal of a backup that needs the removed record.
