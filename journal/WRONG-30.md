# WRONG-30: an epoch from a fast clock defeated a later forced restore

**Found by** an independent test with clock offsets. After one election under a clock that was a day ahead, the branch that `--assume-lost` had abandoned replaced the live one,
and `--from-parts` never finished.

**Cause.** A forced epoch relies on the clock to exceed the epochs of lost replicas, and the counter stayed ahead of it. A claim also ignored the epochs in file names.

**Fix.** An ordinary election uses a time that two voters have reached, so one fast clock no longer enters the counter. A forced one uses the latest clock among the voters, and adds 60,000 to a counter
that is more than a minute ahead anyway. Every claim exceeds the epochs of the voters' files.

**What remains.** Two fast clocks on the abandoned branch alone, or one during an earlier forced restore that the survivors missed, still give the lost replica the higher epoch.
The live branch is then salvaged.

**Cost.** None measured.

**Test.** `TestOneWrongClockDoesNotChooseEpoch`.
`TestExpectedFailureFastClocksReverseForcedRestore` shows the two fast clocks.
