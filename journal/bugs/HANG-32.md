# HANG-32: a forced epoch without rows masked the current replica

**Found by** the simulator, with seed 950138228. The shard reported its only current replica as an `empty, replaced or old disk`, and waited for `--assume-lost` with that node.

**Cause.** A replica counts as empty if it is ahead of the others and lacks a forced epoch that one of them has applied ([WRONG-30](WRONG-30.md)). The rule assumed that only fast clocks cause that.
But a group that has not started begins again on two new disks without a flag. A disk with a forced epoch from before that returned, and masked the later history.

**Fix.** A forced epoch masks a journal that lacks it only if its replica has a part file or has journaled an insert. A group takes no insert before it has started. Each vote has the new field `HasInserts`.

Part files alone would need no field, but a branch that has lost its files would then be replaced without a report of its missing rows.
The rule of two `verified` replicas is unchanged: their epoch is not uncertain, so it must not adopt another branch, which can lack DDL.

**Cost.** Fast clocks can reverse a forced restore whose branch has never had a row.

**Tests.** The mutation `forced-epoch-needs-rows` with its scenario, and the seed in `TestRegressionSchedules`.
