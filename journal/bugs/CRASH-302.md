# CRASH-302: one unreadable pack keeps its node from starting

**Found by** a model that wrote none of the code, as a tester, on real processes with injected read errors.

**How it shows.** The first sector of a pack returns `EIO`. At its next start the node exits with "start the replica of table ...: input/output error", so all its tables lose a replica. With an unreadable ordinary part it starts.

**Cause.** `partpack.ReadContents` returns the raw error, and `FS.List` tolerates only `part.ErrCorrupt`.

**Fix.** A logged pack that is unreadable is detached as `broken`, and its parts are fetched. The error can be transient and the pack the only copy, so a replica that no peer can supply reads it again, as it does a broken part.

**Not changed.** An unreadable staged pack stops the start, as a staged part does. Counting it as damaged would delete it, although it can hold a saved insert.

**Test.** `TestUnreadablePackIsDetachedAndReplaced`, with and without another copy.
