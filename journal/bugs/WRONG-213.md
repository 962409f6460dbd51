# WRONG-213: an insert of unknown outcome appeared hours later

**Partly fixed.** **Found by** a model that wrote none of the code, by reading the manual, which described it as a limit.

**Cause.** The start of the next epoch proves that an entry which only the old leader journaled was never acknowledged. Once a checkpoint had replaced that start, salvage wrote the insert. It needed no flag:
a wipe of the registry, and a leader that returns late.

**Fix.** Such a file is held as `unlogged`, unless a forced restore or a void has followed its epoch. A retry with its token ends the hold.
It is not set aside, because the replaced entry can have said that the epoch began without every committed entry.

**Left.** After a forced restore, or an epoch start that is known to be uncertain, the file equals that of a saved insert: the disk does not know whether the reply reached the client.
Holding those would hold every insert of every fork; [held-inserts.md](../held-inserts.md) rejected even holding the staged ones.

**Cost.** The cluster is `DEGRADED` until the retry or an operator's decision.

The scenario `late-commit-follows-delete` relied on the late write. It now reaches it through an uncertain epoch start, and still detects its mutation.

**Test.** The scenario `unacknowledged-insert-after-trim`, and the mutation `unproven-attempt-is-held`.
`TestExpectedFailureUnacknowledgedInsertAppearsAfterFork` shows what is left.
