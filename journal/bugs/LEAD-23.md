# LEAD-23: a snapshot made an intact disk look old

**Found by** the simulator, with seed 990015314 on c3a264b.

**Symptom.** Shard 2 took no insert after the faults ended. It named r3 as an old disk and waited for `--assume-lost`, although that disk had had no fault.

**Cause.** r3 returned from an abandoned branch at index 53, to a leader that had not committed its epoch start and had applied nothing. r3 replaced its journal
with that manifest, at index 0, and crashed before the next append. A restored etcd snapshot then had a record of r3 that was ahead of its journal.
The wait and the name were right for that evidence, and so was the simulated operator: the product had discarded acknowledged entries.

**Fix.** Until its epoch start is committed, a leader sends its unapplied entries with the manifest. The receiver stores both in one journal write, so
an installation always ends at or after the epoch start. The oracle and the operator are unchanged.

The leader cannot wait for the commit instead: the receiver can be its only follower, as in this schedule.

**Cost.** A field in the snapshot messages of peer protocol 6. The entries would have followed in appends.

**Test.** The seed is in `TestRegressionSchedules`. The scenario `crash-after-snapshot-of-uncommitted-fork` failed with each of 200 seeds without the fix,
and the mutation `snapshot-reaches-epoch-start` repeats that.
