# LOSS-03: ADD COLUMN rebound a tuple field

**Found by.** An independent test of DDL and TTL.

**Symptom.** With `TTL meta.created + INTERVAL 30 DAY`, adding a column named `meta.created` deleted all rows. A partition key changed in the same
way.

**Cause.** Expressions are stored as text, and the longest dotted name takes precedence.

**Fix.** `ADD COLUMN` refuses a dotted name with which an identifier in a key, a default or the TTL begins. `DROP COLUMN` had the reverse hole: it did
not see `a.b` in `a.b.c`.

**Cost and limits.** Such a column needs another name.

**Tests.** `TestAlterCannotRebindStoredExpression`. All seven cases fail on 9e569eb.
