# OTHER-62: a dry run beside an election took the registry for that of a clone

**Found by** one failure of `TestDryRunWaitsForStartingReplica` in CI: "the registry is that of another table, shard or cluster".

**Cause.** A dry run collects the reports and then reads the registry. If an election completed between the two, the registry showed a commit in an epoch that no report had reached.
With restarted replicas the dry run then named `--adopt-registry`, and with running ones it reported a damaged registry. A campaign is safe, because its claim freezes the registry.

**Fix.** The dry run collects the reports again after the read, and starts over if an epoch or a state has changed. A second read of the registry would show the same,
but costs etcd a checkpoint for each group. The price is a second wait of 2 s for a frozen replica.

**Also.** The dry run called a registry with a partial checkpoint intact. It now names that problem.

**Tests.** `TestDryRunIsNotMisledByConcurrentRestore` holds the read until a restore and an insert are complete. `TestDryRunReportsPartialCheckpoint`.
