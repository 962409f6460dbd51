# OTHER-31: an overlapping RowBinary attempt gets a permanent error (open)

**Found by** an independent test of the fix of [LOSS-51](LOSS-51.md), which caused it. Attempts with equal bytes and one `insert_fallback_token` overlapped, and omitted a default that
derives from `now64()`. 20 of 30 got code 117, although their rows were saved once.

**Cause.** The derived values differ, so the attempts share only their request ID. For input without column names, deduplication takes that for a change of the columns.
Only the lookup before the commit recognizes the token.

No fix was tried. The fix of LOSS-51 stays, because that bug lost rows.

**Test.** `TestExpectedFailureOverlappingPositionalAttemptsConflict`.
