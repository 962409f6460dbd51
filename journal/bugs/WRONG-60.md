# WRONG-60: a token in the SETTINGS of a subquery was ignored

**Found by** an independent test of `INSERT ... SELECT`. With `insert_deduplication_token` in a subquery, or in a branch of a `UNION` other than the last, a retry was doubled.

**Cause.** Such a clause applies only to its own `SELECT`, which has no use for a token.

**Fix.** The planner refuses with code 48 a nested value that differs from that of the statement. That covers both tokens, `insert_shard_id` and the three settings that
enable deduplication. Adopting the value would be a guess, because two subqueries can disagree.

**Cost.** A plain `SELECT` with such a subquery is refused too.

**Test.** `TestInsertSettingInSubqueryIsRefused` fails on ae6e74a.
