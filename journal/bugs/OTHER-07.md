# A dropped table kept files open

**Found by** an independent stress test.

**Symptom.** After three drops during queries, 168 to 564 deleted part files stayed open.

**Cause.** The removal closed the files, and a running query opened them again into the descriptor cache.

**Fix.** The handle of a removed or discarded file is retired: a later read closes its descriptor when it ends.

**Cost.** Such a query opens the file for each read.

**Tests.** `TestReadDuringRemovalLeavesNoFileOpen` fails without the fix.
