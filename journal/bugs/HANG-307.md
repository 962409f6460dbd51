# HANG-307: with 100 views a DELETE never succeeded, and its attempts stopped inserts

**Found by** a model that wrote none of the code, as a tester, on real processes with syncs of 20 ms.

**How it showed.** Beside 4 inserts a second, each attempt got code 242 after 25 s, and every other one refused all inserts for 12 s. With a timeout of 130 s it succeeded after 47 s, and inserts stopped for 17 s. With 5 views it took 4 s.

**Cause.** `writeArchive` and `finishArchive` wrote and synced the views one at a time. The timeout of a statement also cancelled the write that the background attempt had joined, and the next attempt computed every view again.

**Fix.** A node writes and syncs 32 views at once, and repeats alone one that has lacked memory. An attempt skips the views whose token the target has. If the caller that runs a shared write gives up, another one continues at once.

**Measured** with the tester's script, one run on a loaded machine: the first attempt succeeded after 4.5 s with 100 views, and after 2.6 s with 5. Meanwhile 8 and 6 attempts of inserts got the retryable code 242.
The archive of a million rows for each of 32 views took its node to 780 MiB, with `memory_mib = 1024`.

**Not built.** A `DELETE` could spare the inserts after its archive, as an expiry does, and then need no seal and refuse no insert. Salvage, the records in backups and the deduplication window all take the version of a `DELETE` for its boundary, so each would need a second one.

**Tests.** `TestInterruptedArchiveCountsOnce` shows that no view waits for an earlier one. It asserts no duration.

**A regression of that fix,** found by a tester on real processes: 32 views of 500,000 groups took a node of 384 MiB to 763, and their inserts refused each other. A node now writes one view at once for each 192 MiB of `limits.memory_mib`,
for all sources together and up to 32, and also repeats alone one that gets code 202. `TestConcurrentViewWritesFollowMemory` has only that number; the memory was checked by the script of the tester.
