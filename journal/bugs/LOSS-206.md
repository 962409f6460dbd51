# LOSS-206: A truncation of Kafka's log went unnoticed after SKIP STREAM or a forced restore

**Found by** a model that read the manual, which listed it as a limit.

**Cause.** Those offsets had no leader epoch, and an unknown epoch skipped the check.

**Fix.** See [the decision](../kafka-epochs.md). The offset of `SKIP STREAM` gets an anchor. A gap before stored offsets is checked by the epoch of those. Without either, the partition pauses unless Kafka has never had an election.

The first version paused every partition after `--from-parts`, which had dropped the epochs that the part files have. A history with that disaster showed it, and it now adopts them (`TestAdoptionKeepsTagOfLastBatch`).

**Cost.** A forced restore that loses the epoch needs one `SKIP STREAM` for each such partition.

**Test.** `TestTruncationAfterSkipPauses`.
