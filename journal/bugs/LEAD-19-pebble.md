# LEAD-19: Pebble panicked when its disk failed at the open

**Found by** an independent test of power faults, twice, without a stack trace. An injected `EIO` reproduces such a panic.

**Cause.** Each open writes a new MANIFEST and its marker, and Pebble panics if the following directory sync fails (`atomicfs.Marker.Move`).

**Fix.** The journal's file system reports a failed directory sync as the node's fatal error, like any other failed sync, so the node exits with a message.
A `recover` around `pebble.Open` was tried first, and missed it: the panic is on the goroutine of the first flush.

**Cost.** None.

**Test.** `TestFailedSyncOfMarkerIsAnError`, which also requires that the next open has every key.
