# HANG-301: a large aggregation waits for one frozen replica without a timeout

**Found by** a model that wrote none of the code, as a tester, on real processes with a proxy that chose the moment. **Open.**

**How it shows.** A replica freezes within about a round trip after it offers its states for an exchange. The query had no answer after 75 s, while new queries succeeded.

**Cause.** `acceptOffer` sets `isDelivering`, which disables further attempts, the heartbeat timeout and the progress timeout. It then calls that replica in `acquireLease`, without a timeout.

**Options, not built.** Keep the timeouts of the attempt during that call.

**Test.** `TestExpectedFailureOfferOfFrozenReplicaHasNoTimeout`.
