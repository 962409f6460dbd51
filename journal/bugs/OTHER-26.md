# OTHER-26: a computed Bool above 1 blocked inserts and exports

**Found by** an independent test of the upgrade. With `b Bool DEFAULT if(c, true, n)` and `n = 3`, inserts that 9e569eb had accepted got code 117, and a `Native` export did not load.

**Cause.** The expression keeps the byte of `n`. The check of [LOSS-38](LOSS-38.md) took that for a value outside its type.

**Fix.** A computed `Bool` is accepted as it is, because every byte above 0 means true. A supplied one follows the rule for copies of decimals. It has no cost.

**Test.** `TestComputedBoolAboveOneIsStoredAndExported`.
