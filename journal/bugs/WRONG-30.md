# WRONG-30: an epoch from a fast clock defeated a later forced restore

**Found by** an independent test with clock offsets. After one election under a clock that was a day ahead, the branch that `--assume-lost` had abandoned replaced the live one,
and `--from-parts` never finished.

**Cause.** A forced epoch relies on the clock to exceed the epochs of lost replicas, and the counter stayed ahead of it. A claim also ignored the epochs in file names.

**Fix.** An ordinary election uses a time that two voters have reached, so one fast clock no longer enters the counter. A forced one uses the latest clock among the voters, and adds 60,000 to a counter
that is more than a minute ahead anyway. Every claim exceeds the epochs of the voters' files.

That left two fast clocks on the abandoned branch, and one during a forced restore that the survivors had missed. Each vote now names the last forced epoch of its journal.
A replica that is ahead of all others counts as an empty disk if it lacks a forced epoch that another has applied, or if two `verified` replicas have another one.
That only removes evidence, so the usual rules decide on the rest, or wait. The next epoch exceeds the abandoned one, and salvage returns its rows.

**What no rule can fix.** Two forced restores do not know of each other, the earlier one had a fast clock, and a replica of the later one has restarted. The disks are then those
of a run in which the restore with the higher epoch really came last, and etcd was wiped or its data directories were rolled back. That run must keep the higher epoch.
If that branch has replaced a disk, the shard first waits for `--assume-lost`. The other branch is salvaged. The same happens before any replica has applied the forced epoch, when that branch has no row yet.

**Cost.** After a wipe and a restart, such a replica is no third voter, so the shard waits for `--assume-lost`.

**Tests.** `TestOneWrongClockDoesNotChooseEpoch`, the scenarios `higher-…-returns…`, and the mutations `forced-epoch-prevails` and `verified-replicas-prevail`.
`TestExpectedFailureFastClockOrdersTwoForcedRestores` shows what remains. Random schedules still do not combine wrong clocks with lost journals.

bc49d84 removed the rule of two `verified` replicas as untested. [TEST-06](TEST-06.md) restored it.
