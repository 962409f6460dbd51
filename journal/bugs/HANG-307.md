# HANG-307: with 100 views a DELETE never succeeds, and its attempts stop inserts

**Found by** a model that wrote none of the code, as a tester, on real processes with syncs of 20 ms. **Open.**

**How it shows.** Beside 4 inserts a second, each attempt got code 242 after 25 s, and every other one refused all inserts for 12 s. With a timeout of 130 s it succeeded after 47 s, and inserts stopped for 17 s. With 5 views it took 4 s.

**Cause.** `writeArchive` and `finishArchive` write and sync the views one at a time, and each repeat of the statement needs two new archives.

**Options, not built.** Write and sync the views concurrently, and let a repeat use the archive that has just finished.

**Test.** `TestExpectedFailureArchiveWritesOneViewAtATime` shows the order of the writes, and no duration.
