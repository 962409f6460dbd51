# WRONG-57: a forced load doubles a retry after an assumed loss (open)

**Found by** an independent test of the fixes. After `--assume-lost`, a client repeats a lost insert without a token. A backup that has it is refused, and `allow_non_empty_tables = 1` doubles it.

**Cause.** The adopted history lacks the first attempt, so the retry gets another origin ID. 53779da added those IDs.

No fix was attempted.

**Test.** None.
