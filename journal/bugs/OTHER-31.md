# OTHER-31: an overlapping RowBinary attempt got a permanent error

**Found by** an independent test of the fix of [LOSS-51](LOSS-51.md), which caused it. Attempts with equal bytes and one `insert_fallback_token` overlapped, and omitted a default that
derives from `now64()`. 20 of 30 got code 117, although their rows were saved once.

**Cause.** The derived values differ, so the attempts share only their request ID. For input without column names, deduplication takes that for a change of the columns.
Only the lookup before the commit recognizes the token.

**Fix.** An insert with a fallback token repeats its lookups once after a conflict, so it gets the answer of a later attempt. The leader's verdict is unchanged:
without a hash of the input the request ID is the alias, and the leader cannot tell it from the ID of the bytes.

**Cost.** A real conflict with a fallback token takes a second round of reservations.

**Test.** `TestPositionalAttemptSucceedsIfAnotherIsSavedAfterItsLookup` saves one attempt between the lookup and the reservation of the other, and failed in 10 of 10 runs
without the fix. `TestOverlappingPositionalAttemptsSucceed` uses real processes.

**Review.** An independent check found `TestOverlappingPositionalAttemptsSucceed` stricter than the expected failure that it replaced, which only permitted the error, and saw both tests fail without the repeated lookups.
