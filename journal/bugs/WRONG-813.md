# WRONG-813: `lag` and `lead` converted their default in UTC

**Found by** a model that wrote none of the code, as a tester, by a comparison with ClickHouse on real processes.

**How it showed.** With `session_timezone = 'America/New_York'`, `lag(time, 1, day)` gave 19:00 of the day before, and not midnight.

**Cause.** The window function converts its default itself, and only expressions get the zone of the session.

**Fix.** With such a zone, the planner converts the default by a `CAST`.

**Not changed.** The same tester found that a view of a `Null` table obeys a `session_timezone` in its own query, where the manual said that views always use UTC. Its author has asked for that zone, so the manual was corrected.

**Test.** `TestSessionTimeZoneLeavesStoredExpressionsInUTC` has both.
