# LOSS-53: the TTL deleted a row whose default overflowed for its session

**Found by** an independent test of the core. With `expiry DEFAULT if(hostName() = 's1r1', at + INTERVAL 100 YEAR, ...)` and `TTL expiry`, a new row was deleted within 10 s.

**Cause.** The check of [LOSS-02](LOSS-02.md) recomputes the default without a session, and so took the other branch. A row does not store its user or host.

**Fix.** The insert checks it. A default that reads the session is refused with code 69 if it overflows, and its column is a date, a time or a source of the TTL.

**Cost.** Such a default is evaluated twice.

**Test.** `TestOverflowOfSessionDefaultIsRefused`.
