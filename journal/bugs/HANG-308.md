# HANG-308: if shard 1 dies during a drop, the other shards refuse inserts until it returns

**Found by** a model that wrote none of the code, as a tester, on real processes with a timed kill.

**How it showed.** A node of shard 1 ran `DROP PARTITION` on the source of a view, and the shard died between the seal and the drop. Inserts into shard 3 still got code 242 after 60 s.

**Cause.** Only the nodes of shard 1 removed an abandoned seal. Several other duties had the same mistake.

**Fix.** [One rule](../single-node-duties.md) passes each duty on among the first five shards. Seals and replacements have a loop of their own, because every candidate can now be inside a long archive.

**Cost.** If the first node is down, a seal lasts 22 s instead of 20, and 2 s more for each further candidate that is down.

**Tests.** `TestSealIsRemovedWithoutFirstShard`, `TestDeleteIsRecordedWithoutFirstShard`, `TestAbandonedArchiveIsAttemptedWithoutFirstNode` and `TestReplacePartition/interruption`.

**A gap of that fix,** found by a tester on real processes: with one link of the first node dropping packets, a delete needed 13 to over 100 s. That node's failing attempts ran 80% of the time, and so kept the duty from the others.
The repeat of a failed attempt no longer counts as progress: `TestRepeatOfFailedAttemptDoesNotKeepDuty`.
