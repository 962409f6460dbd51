# LEAD-200: a view counted 20 inserts twice after two forks and a replay

**Closed by 87dabd8d, as far as a script shows. Found by** [the history check](../check-streams-and-relays.md), once, with seed 2702113.

**Cause.** A copy of one disk returned twice. After its first return, its inserts were replayed, archived and expired. The source then forgot their block IDs, so they were new to it at the second return.

**Fix.** The source of a view remembers the inserts that it has removed, and a replay does not count those again.

**Evidence.** The seed was not rerun: it does not fix the timing of real processes, and the workload has changed since. `TestViewCountsReappearedInsertOnceAfterTwoForks` scripts what the record of that run says.
An insert is discarded, replayed as `reappeared`, archived and expired. After a second fork, the same disk returns twice more, each time with a `salvage replay --all` and an archive. The view has its rows once.
`TestViewCountsExpiredInsertOnceAfterSecondSalvage` has the case with one fork. [WRONG-871](WRONG-871.md) was another way for a replay to double a view.
