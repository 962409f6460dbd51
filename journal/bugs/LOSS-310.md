# LOSS-310: The size guard of drops let a large table go

**Found by** a model that wrote none of the code, on real processes. LOSS-209, from the manual, is the third case.

**How it showed.** `DROP TABLE` succeeded above `max_table_size_to_drop` if the rows were detached, if the first replica to answer was behind, or if the shard was silent for 2 s.

**Cause.** One replica summed its own attached files, and no answer counted as 0 bytes.

**Fix.** Each replica sums the parts that its journal expects, with detached and queued ones, and takes the size at the insert for a part that it lacks. The greatest of at least two answers counts.
With fewer, the statement gets code 242, and names the setting that lifts the guard. `REPLACE PARTITION` now has the guard of `DROP PARTITION`.

**Options.** The sizes in the manifest alone need no file, but a merged part has the sum of its sources there, which would refuse small tables. The registry could measure a shard that is down, but
only its replicas can tell that it is not stale.

**A wrong guess.** The first version read only the manifest. A restarted follower has its last acknowledged inserts only in its journal, and the test dropped the table.

**Cost.** A drop is refused while a shard lacks a quorum, where it used to stay pending.

**Test.** `TestDropGuardCountsEveryRow`.
