# LOSS-305: A Kafka view that started at its group's offset skipped or doubled messages

**Found by** models that wrote none of the code, against a model of a broker.

**How it showed.** The group had committed offset 10, and the log ended at 4. The view paused, and continued unasked once the log had passed 10, so six messages were never read.
`SKIP STREAM` to an offset below the start made the view store the offsets between the two.

**Cause.** Only a stored batch had a leader epoch, and a pause was only a conclusion that each retry drew again. The start offset applied only to a gap that began at 0.

**Fix.** See [the decision](../kafka-epochs.md). The start offset applies to any gap that follows no stored offset.

**Cost.** Two fetches of one batch for each partition, and one entry of the catalog for each shard, when a view starts above offset 0. The epochs and pauses wait for finalization.

**Tests.** `TestGroupOffsetBeyondLogPausesUntilSkip` and `TestSkipBelowStartOffsetStoresNothingBeforeIt`.
