# HANG-304: no delete finished while further ones arrived

**Found by** a model that wrote none of the code, as a tester, on real processes with 1,000 partitions and slow syncs.

**How it showed.** One `DELETE` finished in 12 s, and one arrived every 5 s. After 100 s the first still had `is_done = 0`, with `parts_to_do = 0`. All finished 7 s after the series ended. The rows were hidden throughout, but the conditions stayed on disk.

**Cause.** Each attempt of `finishDeletes` asked for the newest delete, waited twice for a whole new pass on every replica, and was discarded after 30 s.

**Fix.** The names of the files already record the progress, so an attempt now reads it from them.

- It asks each replica up to which version its files are, and finishes the deletes up to the lowest answer, or else the oldest delete.
- A replica answers as soon as no file lacks that version, whatever its running pass does for later deletes. A pass begins with the files that lack the oldest delete.
- The timeout of an attempt doubles each time it expires. The waits for running queries and fetches begin again with each attempt, so a steady load of queries of over 30 s would have had the same effect.

| Rejected | Because |
| --- | --- |
| Keep the version and the completed rounds in the first node's memory | A restart loses them, and the kept version can be a delete that stopped merges block. |
| Always the oldest delete alone | Two rounds and one entry of the catalog for each of up to 1,000 deletes. |
| The newest, and the oldest after a timeout | One delete every 30 s under a steady series. |

**Measured** with the tester's script, one run on a loaded machine: one delete alone took 11 s, and the first of the series was done at the check after 16 s.
In a run of 190 deletes beside inserts, kills and pauses, 187 finished during the faults, and no table directory had the value of any at its `is_done`, apart from the conditions, which were not searched.

**Left.** A file that matches a later delete in a partition with stopped merges also keeps an earlier one waiting, unless the replica had examined the file in between.

**Test.** `TestDeleteFinishesBeforeLaterDelete` delays the later delete with stopped merges instead of a series.
