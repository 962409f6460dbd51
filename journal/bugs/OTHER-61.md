# OTHER-61: a native insert panicked while the catalog was unavailable

**Found by** reading the logs of three history checks, which had 38 recovered panics. The check took each for a broken connection.

**Cause.** An insert without a column list confirms the columns by a query if neither its shard nor the catalog answers. That query read the entry in `system.processes`, which such an insert lacks.

**Fix.** It uses the query ID of the session. `TestCatalogSurvivesRestartWithoutRegistry` got EOF before.

**Limit.** The history check still does not fail on a recovered panic.
