# WRONG-206: results that lacked rows after a forced restore were not marked

**Partly fixed. Found by** a model that wrote none of the code, by reading the manual, which described it as a limit.

**Cause.** The mark said only whether a leader had confirmed the position.

**Fix.** In a shard that has given up rows, the leader's confirmation says whether a replica has not rejoined since `--assume-lost`, has salvage pending, or holds a file.
The result is then marked. Unlike an unconfirmed read, it still waits for queued inserts.

**Left.** A read with `select_sequential_consistency = 1` is neither marked nor refused. `INSERT ... SELECT`, the check of a `DELETE` and the archives of views read that way, so a refusal
would stop them until a dead machine is replaced. A mark would contradict the promise of that setting. A shard that has never been forced marks nothing for an insert that it holds:
that was not acknowledged, or equals one that it has.

**Cost.** One flag in a report and in a reply. A streamed union whose later branch is the first to need the mark gets code 369, as it does without a registry.

**Tests.** `TestAssumedLostReplicaReturnsItsRowsOnce`, `TestOldDiskDoesNotUndoDiscard`. The history check accepts the mark after a forced restore, and checks such a read as an unmarked one.
`TestExpectedFailureSequentialReadIsNotMarkedBesideHeldInsert` shows what is left.
