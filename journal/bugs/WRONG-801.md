# WRONG-801: a dictionary whose source has now() in WITH FILL or LIMIT is cached

**Found by** a model that wrote none of the code, as a tester, on real processes. `dictHas` kept its first answer while `SELECT` from the dictionary was current.

**Cause.** The check for a deterministic source saw only filters, join conditions and computed columns. It missed the bounds of `WITH FILL`, and the constants that the planner evaluates itself.

**Fix.** It includes those bounds. The planner counts each nondeterministic constant, which covers limits, offsets, window frames and the parameters of aggregates.

**Test.** `TestDictionaryWithTimeInBoundIsNotCached`.
