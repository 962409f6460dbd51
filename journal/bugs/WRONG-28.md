# WRONG-28: lodestone sql doubled piped VALUES with now()

**Found by** an independent test of the clients. After a lost response, `(1, now())` was stored twice in `ReplicatedMergeTree`. In `MergeTree` the retry got
code 117, with the row saved.

**Cause.** The fallback token replaced the content only for volatile defaults, and its record compared values.

**Fix.** A nondeterministic expression selects the token too, and the record also matches the same text and parameters. Doing so for every expression would
store deterministic input again that the user sends twice.

**Cost.** Two runs with the same `today()` or `now()` are two inserts.

**Test.** `TestFallbackTokenCoversVolatileValues`.
