# TEST-692: the Kafka drill failed while its consumers read a held batch again

**Found by** CI: `TestDrillConsumesFromKafka` with `--fault fork`, after the fix of [WRONG-206](WRONG-206.md).

**Cause.** Salvage holds a batch while the consumers have read only some of its offsets again. The table then lacks saved rows, so `SYSTEM SYNC REPLICA` rightly gets code 341.
The drill ran that statement once, before its wait for the end of the hold.

**Fix.** The drill repeats the statement until it succeeds, within its timeout. It still requires that the hold ends without an operator.

**Test.** `TestDrillConsumesFromKafka`, which shows it only if the replica returns before the consumers have caught up.
