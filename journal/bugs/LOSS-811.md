# LOSS-811: a `read-write` user could give up the messages of a Kafka view

**Found by** a model that wrote none of the code, as a tester, on real processes, from a lead by reading.

**How it showed.** `SKIP STREAM` needs an admin. But an empty `INSERT` with the view's stream name and the offsets 10 to 60 succeeded for a writer. The consumer skipped those 50 messages, and reported no lag.

**Cause.** The stream of a view is an ordinary stream of its target, and an insert could name any stream.

**Fix.** An insert into a stream with such a name needs the role `admin`. Only names of the exact form count, so a producer's own `kafka/topic/0` still works. Nothing records who has sent an earlier batch, so those cannot be reported.

**Test.** `TestSecureCluster/roles`.
