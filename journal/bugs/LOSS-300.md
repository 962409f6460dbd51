# LOSS-300: a TTL with coalesce made its table unreadable at the first expiry

**Found by** a model that wrote none of the code, with generated table definitions on real processes.

**How it showed.** With `TTL coalesce(event_time, received_time) + INTERVAL 30 DAY`, every read got code 369 once a row had expired, under `HEALTHY`.

**Cause.** The filter for range analysis compiled the whole text over only the columns that remain after constant folding. Nothing compiled it before the expiry was in the catalog.

**Fix.** It compiles over all columns, and a failure only disables the pruning. Existing tables work at the first start, before finalization.

**Siblings.** The expiry recorded only the columns that it reads, so the others could be renamed or dropped while it was unfinished. It now records all that it names.
An existing one follows a rename. After a drop, which needs `REMOVE TTL`, it removes no row.

**Cost.** None. **Tests.** `TestUnusualTTLsExpireRows`, `TestExpiryWithColumnThatTTLNeverReads`, `TestStoredFeaturesOpen`.
