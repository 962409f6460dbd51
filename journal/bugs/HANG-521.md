# HANG-521: A clean Kafka election paused a view that had been created while stopped

**Found by** a model that wrote none of the code, against a model of a broker.

**How it showed.** A view was created after `SYSTEM STOP KAFKA CONSUMERS`. After a clean election and the start, each partition that had been idle since the election before reported a truncation, until `SKIP STREAM`.

**Cause.** A start offset has the epoch of the leader until the reader records that of the message before it, and a stopped reader did not. A follower never learns an epoch without records.

**Fix.** A stopped reader checks its position too. Accepting a lower epoch for a start offset would have hidden an unclean election.

**Cost.** One request for each stopped partition every few seconds, after an election. An election in the seconds before the first check, or while the shard is down, still gives this pause.

**Test.** `TestStoppedViewRecordsEpochOfStartOffset`.
