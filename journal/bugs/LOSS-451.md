# LOSS-451: an insert without a token was a duplicate of a salvaged one whose rows were deleted

**Found by** the model that fixed [WRONG-200](WRONG-200.md), in the simulator (`TestDeleteSchedules`, seed 5200005665), which also fails on v0.4. It was not run on real processes.

**Cause.** An insert without a token had an unknown outcome when the registry was wiped. A `DELETE` followed, and salvage then wrote the insert as a late commit, without the deleted rows.
A late commit counts as a new insert, so its record followed the delete. An equal insert was then acknowledged as its duplicate, instead of getting code 117. If that was a new insert, its rows were lost.

**Fix.** Such an insert counts as a replay if a `DELETE` of its partition has followed its table version.

**Cost.** Its retry without a token gets code 117, as that of any insert from before a `DELETE` does.

**Left.** A record that an earlier release has written in this way counts until its deduplication window ends.

**Tests.** The scenario `late-commit-follows-delete` with its mutation. The seed in `TestRegressionDeleteSchedule` no longer reaches the rule.
