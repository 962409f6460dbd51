# OTHER-305: A Kafka quota was reported as a protocol error

**Found by** a model that wrote none of the code, by comparing the consumer with KIP-219 on a model of a broker.

**Cause.** A throttled fetch has a delay and no topics. The consumer expected exactly one partition.

**Fix.** It releases its insert memory, waits for the delay, and stays `catching up`.

The same review suspected that a `max_wait_ms` of 0 makes every read from tiered storage time out before Kafka 3.8. `ReplicaManager.fetchMessages` answers at once when `min_bytes` is 0,
unless the read is remote, so a fetch now waits up to 5 s with `min_bytes` 0. No broker with tiered storage has run it.

**Test.** `TestExceededQuotaIsNoFailure`.
