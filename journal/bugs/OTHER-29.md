# OTHER-29: with one cut link, the dry run failed and `status` advised `--assume-lost`

**Found by** an independent test of link faults. After a wipe and a restart of all nodes in `manual` mode, `--dry-run` exited with 3, although the plain restore succeeded.

**Cause.** The dry run used the direct links of one replica, while the replica that reaches both others wins the election. `status` took the union of what the replicas wait for.

**Fix.** A blocked dry run collects the absent report through the third replica. It uses that only if the third replica has the newest journal, because it otherwise yields its candidacy.
With `--assume-lost` nothing is relayed: a replica with less evidence can then win, and the dry run must not understate the loss.
Each node reports the links that it lacks. If exactly one fails, `status` takes the awaited replicas from the third, and advises the repair of the link before any force flag.

**Cost.** One field in each of two peer messages, within version 5. The dry run of the reproduction takes 9 s. If the third replica is behind, the dry run and the restore still wait for the link.

**Tests.** `TestDryRunMatchesRestoreOverCutLink` and `TestShardAdviceComesFromReplicaWithBothLinks` fail without the fix.
