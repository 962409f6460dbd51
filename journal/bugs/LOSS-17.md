# LOSS-17: a schedule lacked a saved block

**Found by** 200,000 schedules from seed 910,000,000. Seed 910122071 ended with "the group lacks the saved block 21".

**Trace.** Faults destroyed the part on r2 and r3, and the operator voided it while r1 was down. r1 returned and offered its copy, which the part limit refused
four times. Then a fault erased the disk of r1. At that moment r2 and r3 still had the staged files of the last refused replay.

**Cause.** The oracle, not the product. It matched staged files to entries by content, so it took those two for copies of the voided entry, and blamed the
product for deleting them. They belonged to a ticket that a committed entry had closed, and all three real copies were destroyed.

**Fix.** A staged file does not count for a voided entry with another ticket. Commit 4651145 has the same correction, after seed 72016826.

**Test.** The seed failed before that change alone, and passed after it. Later changes of the protocol give it another schedule.
