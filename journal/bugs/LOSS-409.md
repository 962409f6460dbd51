# LOSS-409: MODIFY COLUMN made the TTL delete saved rows

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** With `TTL ... if(level >= 'warning', 365, 7)`, a change of `level` from an enum to a string expired the rows of `'error'`. A wider time no longer overflowed, and expired too.

**Cause.** The text of the TTL was compiled again for the new type. Defaults, deletes and views keep the former one.

**Fix.** Such a change is refused, unless the statement removes the TTL and states it again. Keeping the old type for the TTL has no answer for a new value that only the new type holds.

**A sibling.** A `ReplacingMergeTree` chooses among equal versions by the order of the values, so that change switched the visible row. It is refused there too.

**Not repaired.** Expired rows return only from a backup. **Tests.** `TestColumnOfTTLKeepsItsValuesUnlessTTLIsRestated`, `TestEnumOfReplacingTableKeepsItsOrder`.
