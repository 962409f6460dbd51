# WRONG-41: code 210 said "nothing was saved" for saved rows

**Found by** an independent test of the fix of [LOSS-15](LOSS-15.md).

**Cause.** After a lost response, clickhouse-connect repeats its insert with an empty body. The message described that request, but the application sees one call, whose
first attempt had saved the rows.

**Fix.** The message says that the outcome is unknown, and asks for a repeat with the same token. It has no cost.

**Test.** `TestRowOfPossibleRemainderIsNoHeader` checks the message, and fails without the fix.
