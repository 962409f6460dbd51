# WRONG-56: an automatic retry of a load undid a drop

**Found by** an independent test of the operator's tools. `DROP PARTITION` interrupted an `ATTACH BACKUP`, which got HTTP 503. `curl --retry` repeated the load, and the dropped rows returned.

**Cause.** The error was retryable, although its text warned of that effect.

**Fix.** It is permanent: code 341 with HTTP 409. Two more changes keep it so under `ON CLUSTER`. A call between nodes carries that property,
and a statement for several nodes reports a permanent error before a retryable one.

**Tests.** `TestLoadDoesNotUndoLaterDrop`, `TestHandlerErrorStaysPermanent` and `TestPermanentErrorOfAnyTargetPrevails`. Each fails without its change.
