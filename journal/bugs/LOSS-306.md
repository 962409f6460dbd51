# LOSS-306: After two unclean elections of Kafka, messages were skipped

**Found by** a model that wrote none of the code, by comparing the consumer with KIP-279 on a model of a broker.

**Cause.** Asked for the end of an epoch, a broker answers with its greatest epoch up to that one. The consumer read only the offset. A lower epoch proves that the stored batch is not in the log.

**Fix.** A lower epoch is a truncation. An answer without an epoch used to count as "not truncated". The consumer now fetches the last stored offset and compares its epoch, and pauses if that fails.

**Cost.** None measured. Messages that 81409328 has skipped in this way leave no trace in the table, so nothing can report them.

**Test.** `TestLogWithoutStoredEpochPauses`.
