# CRASH-07-sessions: HTTP sessions held gigabytes

**Found by** an independent test of limits and access control. Each `USE default` with 1 MB of spaces kept 1 MB for an hour.

**Cause.** The names and values of a session were substrings of the request, and only the count of sessions was limited.

**Fix.** They are copied. `SET` keeps at most 64 KiB on either protocol, and the bytes above 512 of all HTTP sessions share a budget. The 4,500 sessions of
that test now peak at 75 MiB.

**Cost.** A longer value must come with each statement.

**Tests.** `TestSessionMemoryIsLimited` and `TestLargeSessionsLeaveRoomForSmallOnes`.
