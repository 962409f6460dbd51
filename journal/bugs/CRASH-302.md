# CRASH-302: one unreadable pack keeps its node from starting

**Found by** a model that wrote none of the code, as a tester, on real processes with injected read errors. **Open.**

**How it shows.** The first sector of a pack returns `EIO`. At its next start the node exits with "start the replica of table ...: input/output error", so all its tables lose a replica. With an unreadable ordinary part it starts.

**Cause.** `partpack.ReadContents` returns the raw error, and `FS.List` tolerates only `part.ErrCorrupt`.

**Options, not built.** Classify the error as corruption, as reads of parts do. That alone is unsafe: a damaged staged pack is discarded, so a transient error could remove a copy of a saved insert.

**Test.** `TestExpectedFailureUnreadablePackFailsListing`.
