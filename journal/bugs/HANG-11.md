# HANG-11: the replacement of a frozen node never caught up

**Found by** an independent test of the operator's procedures. A node at a new address was still `recovering` after 60 s.

**Cause.** SIGHUP closed only idle connections. The link to the frozen process stayed open, and the replacement's heartbeats made it look healthy.

**Fix.** A change of address ends every call to the former one. A link also reconnects when another process counts as its replica, which covers a replacement under the same host name.

**Cost.** Calls to a node whose address changes fail once, even if the old address still works.

**Tests.** `TestNewAddressEndsOnlyTheCallsToTheFormerOne` and `TestNewProcessEndsTheLinkToItsPredecessor`.
