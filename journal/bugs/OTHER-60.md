# OTHER-60: an acknowledged insert was listed as `unlogged`

**Found by** the history check, seed 2803001. One partition of the insert was in a logged part. The other had expired there, and survived only as a staged file.
The operator of the check could not identify the client of an insert without a token, and discarded both.

**Cause.** Each share was judged alone, although one logged share proves that the insert was not refused.

**Fix.** Beside a logged share, a staged one is `incomplete`, and also `retried` if its partition was dropped since the logged attempt. The command likewise prefers the reasons of a replica
that has a logged copy. A logged file is no longer renamed to `salvage-unlogged`, which had cost all its inserts their evidence at the next review.

**Rejected.** Writing such an insert without an operator: the staged share can be of another attempt. A new reason: it is stored in file names, which an older build reads.

**Limit.** A share that is in the table, or was dropped, does not change the reason of a staged one. A discard then loses nothing that was logged.

**Tests.** `TestLoggedShareProvesThatInsertWasNotRefused` and two more failed before. 3,000 schedules from seed 91000000 and eight mutations of the salvage rules passed.
