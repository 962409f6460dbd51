# HANG-304: no delete finishes while further ones arrive

**Found by** a model that wrote none of the code, as a tester, on real processes with 1,000 partitions and slow syncs. **Open.**

**How it shows.** One `DELETE` finishes in 12 s, and one arrives every 5 s. After 100 s the first still had `is_done = 0`, with `parts_to_do = 0`. All finished 7 s after the series ended. The rows are hidden throughout, but the conditions stay on disk.

**Cause.** Each attempt of `finishDeletes` asks for the newest delete, waits twice for a whole pass on every replica, and is discarded after 30 s.

**Options, not built.** Keep the version and the completed rounds across attempts, and let a pass finish the deletes that it has applied.

**Test.** `TestExpectedFailureDeleteWaitsForLaterDelete` delays the later delete with stopped merges instead of a series.
