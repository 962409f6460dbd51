# TEST-692: the Kafka drill failed while its consumers read a held batch again

**Found by** CI: `TestDrillConsumesFromKafka` with `--fault fork`, after the fix of [WRONG-206](WRONG-206.md).

**Cause.** Salvage holds a batch that it cannot write, such as one that was only staged, until the consumers have read its offsets again. The table can lack saved rows meanwhile, so `SYSTEM SYNC REPLICA` rightly gets code 341.
The drill ran that statement once, before its wait for the end of the hold.

**Fix.** The drill repeats the statement until it succeeds, within its timeout. It still requires that the hold ends without an operator.

**Test.** `TestDrillConsumesFromKafka`, which depends on timing. With four drills on two cores, 1 of 12 failed before the change, and none of 12 after it.
