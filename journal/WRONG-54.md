# WRONG-54: a query reads one table at two positions (open)

**Found by** an independent test of the core. A query that names a table twice, as in `UNION ALL`, can return or copy part of a concurrent insert.

**Cause.** Each reference opens its own snapshot. A fix has to hold one, because a merged part can span the first position.

No fix was attempted.

**Test.** None.
