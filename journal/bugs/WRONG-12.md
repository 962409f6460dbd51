# WRONG-12: an HTTP session expired during its own request

**Found by** an independent test of the clients. After `USE staging` and an upload of 63 s, the next insert went to `default`.

**Cause.** The timeout started with the request.

**Fix.** The store counts the running requests of a session, and the timeout starts after the response. Of two concurrent `SET` or `USE` statements, the later
no longer overwrites the other, and gets code 202.

**Cost.** A map entry for each running request with a `session_id`.

**Tests.** `TestSessionOutlastsItsRunningRequest` and `TestSessionTimeoutStartsAfterItsLastRequest`.
