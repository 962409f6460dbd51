# LOSS-44: refusals of one insert stopped the deduplication clock of all

**Found by** the simulator, with seed 941007346: a window of 3 s had not ended after a minute. A new, equal insert would have been discarded.

**Cause.** [WRONG-32](WRONG-32.md) stopped the clock for a minute after each refusal with code 252, although other partitions took rows. So did a failed staging, even if
the insert was only too large, or its client had left. One client that kept failing could stop the clock of an otherwise idle shard without end.

**Fix.** Code 252 does not stop the clock. After a failed staging the writer asks each replica to sync a small file, and the clock stops only if two cannot.

The pause had also protected a retry that was refused together with the inserts that it was combined with. Such a retry is now looked up alone, and succeeds.
One that has to write a dropped partition again is still refused, and logs the refusal as in [WRONG-53](WRONG-53.md).

**Cost.** A refusal with code 252 takes a second reservation if the insert has a time window. A failed staging takes a write of 4 KiB on each replica, and up to 1 s more until
the clock stops.

**Tests.** The scenario `equal-insert-beside-full-partition`, `TestFailuresOfOneInsertDoNotStopWindowClock`, `TestPartLimitDoesNotEndWindowOfRetry` and
`TestDuplicateSucceedsBesideFailedStaging` fail without the fix. `TestFailingDisksStopWindowClock` checks that an outage still stops the clock.

**A partitioned writer.** An independent test of link faults cut a node of another shard off from both followers for 2 s. One insert got code 285, and 32 s after the first insert
a new, equal one was discarded, with a window of 5 s. The writer had counted its own transport errors as failed disks. To ignore those would miss a dead replica beside a full one,
so the leader now repeats the probes, and stops the clock only if they fail there too. That takes another 4 KiB on each replica, and up to 1 s more.
`TestPartitionedWriterDoesNotStopWindowClock` fails without it.

**Recovered disks.** The clock then waited for the next stored insert, or a minute. On real processes with a window of 5 s, an equal insert 8 s after the recovery was discarded.
During that minute the leader now repeats the probes, 0.5 s apart, and the clock runs while the last one has passed. To end the pause at the first success was rejected:
disks that fail again would use up the window of a retry. The cost is up to 120 writes of 4 KiB on each replica after the last refusal, for each table that has refused an insert.
`TestWindowClockFollowsDisksAfterRefusal` fails without it.

**What remains.** The clock resumes only at the next probe, and a crash of the leader loses the time since it last logged the clock: `TestExpectedFailureLeaderCrashLengthensWindow`.
The successor has the same log whether its predecessor took inserts in that time or refused them. Counting the time would double a retry in the second case. More frequent entries only shorten it.

**Review.** An independent check found `TestWindowClockFollowsDisksAfterRefusal` stricter than the expected failure that it replaced, and saw it fail when the leader ignores a passed probe.
