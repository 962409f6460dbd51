# HANG-812: a large batch of a Kafka producer counted as a bad message

**Found by** a model that wrote none of the code, as a tester, on real processes with a model of a broker.

**How it showed.** One batch had 700,000 valid messages and 107 MiB after decompression, within the documented limit. On nodes of 2,048 MiB the partition paused with "the message at offset 0 is bad", and advised to skip it.

**Cause.** The batch was charged twice, as input that is decoded at once, although it is decoded in pieces. The refusal for memory is permanent, and the consumer took each permanent error for that of a message.

**Fix.** The batch is charged once, for as long as it is held, and its messages before they are allocated. If it still does not fit, the pause names the batch, its size and `limits.memory_mib`.

**Test.** `TestLargeBatchOfProducerIsStoredOrNamesMemory`.
