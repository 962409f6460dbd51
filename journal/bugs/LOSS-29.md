# LOSS-29: a replica without its journal deleted a saved staged file after --assume-lost

**Found by** an independent test of forced restores. The follower had acknowledged the insert, crashed before the rename, and lost its journal.

**Cause.** A later epoch closes every earlier ticket. After an assumed loss, that does not prove that the ticket was never logged.

**Fix.** The manifest records the last epoch with an assumed loss, and older staged files without an entry are kept. If the replica has lost its journal since the ticket, the file
becomes `salvage-unlogged`, and `status` reports it. An operator can have it replayed.

It is not replayed automatically. An insert that was refused while this replica was unreachable leaves the same file, and only the lost journals told them apart.
One case could be decided and is not: another file of the same insert has its final name.

**Cost.** Two stored fields, and an operator's decision.

**Test.** `TestUnloggedStagedFileIsKeptAfterAssumedLoss`. `TestRunbookReplaysUnloggedFiles` returns the rows on real processes.
