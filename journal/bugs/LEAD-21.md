# LEAD-21: a merge could include expired rows after a forced restore

**Found by** reading, and confirmed only in a unit test. A leader planned merges before the record of expiry applied.

**Fix.** No merge is planned while the history is uncertain, and `OPTIMIZE` gets a retryable refusal meanwhile.

**Test.** `TestUncertainHistoryPlansNoMerge` fails without the fix.
