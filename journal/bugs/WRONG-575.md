# WRONG-575: a default that was added to a view's target gave equal times different days

**Found by** a model that wrote none of the code, by reading the fix of [WRONG-530](WRONG-530.md), and then on real processes beside ClickHouse. v0.4 has it too.

**How it showed.** A view returns a time in `America/New_York` for a column `at DateTime`. After `ADD COLUMN day Date DEFAULT toDate(at)`, an archived row had the day in UTC,
and an equal row that was still derived had the day in New York. ClickHouse gives every earlier row the first.

**Cause.** A stored row computes an added default in the zone of the column, and a derived row in that of the view's result. Only `MODIFY COLUMN` archived the view first.

**Fix.** An archive precedes an `ADD COLUMN` whose default reads such a time. Rows that are already stored keep their values.

**Cost.** Such a statement needs the replicas that an archive needs. Others are unchanged.

**Test.** `TestShortcutsChangeNoAnswer`.
