# LOSS-13b: salvage deleted an insert without a token that the other branch also had

**Found by** an independent test of the documented limits. Two equal inserts, 12 s apart under a window of 2 s and on both sides of a forced fork, ended as one. The cluster was `HEALTHY`.

**Cause.** Each branch gave its insert generation 0, so the replay was a duplicate, and its file was deleted.

**Fix.** A second insert and a resend of the first leave the same data, so neither replaying nor deleting is safe. After the replay, salvage reads the attempt IDs
of the existing rows. If they are another attempt's, the file is kept as `salvage-equal`, and `status` is `DEGRADED` until an operator removes it.

An ordinary failover after a wipe also cuts entries, whose clients retry. If the retained log shows that a certain epoch followed that of the ticket, such an insert was never
acknowledged, and is not reported.

**Cost.** An operator must decide, also where it was a resend. Salvage waits for the existing rows, and reads their insert records.
The simulator still takes equal inserts on two branches for one, so it does not check this rule.

**Tests.** `TestSalvageKeepsAndReportsRowsThatItCannotDecide`, `TestOnlyCertainEpochsProveThatInsertWasNotSaved`.
