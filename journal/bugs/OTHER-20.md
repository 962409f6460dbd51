# OTHER-20: an ordinary retry left a `salvage-equal` file

**Found by** an independent test with random faults. Only the leader journaled an insert, and died in a wipe. The retry succeeded, and both followers
restarted before the leader returned. The rows were correct, but `status` was `DEGRADED` until an operator removed the file.

**Cause.** The fix of [LOSS-13b](LOSS-13b.md) took every uncertain epoch after the ticket for a possible fork.

**Fix.** A ticket commits only in its own epoch, so only the epoch that directly follows it decides. A ticket whose epoch the log lacks counts as possibly saved.
Trusting three unverified voters or an untouched registry was not chosen, because they can be undetected old copies.

**Cost.** The file is still reported if the retained log begins after the ticket's epoch, as after a snapshot.

**Test.** `TestOnlySuccessorOfTicketEpochDecidesWhetherInsertWasSaved` fails without the change.
`TestExpectedFailureSnapshotRemovesProofThatInsertWasNotSaved` shows the verdict that causes the remaining report.
