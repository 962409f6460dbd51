# WRONG-578: the upgrade changes a default of a view's target that reads a time through another default

**Open.** **Found by** a model that wrote none of the code, by comparing 94 views on v0.4, after the upgrade, and on ClickHouse.

**How it shows.** A view returns a time in `America/New_York` for `(at DateTime, seen DateTime DEFAULT at, day Date DEFAULT toDate(seen))`. The rows since the last archive have the day of New York
on v0.4, and that of UTC after the upgrade. The new value is ClickHouse's. The changelog names such a change only for a view that returns another type of time, and `status` has no notice for either.

**Cause.** In v0.4 the cast of a default kept the zone of its argument. The fix of [WRONG-530](WRONG-530.md) restores that only for a column that the view selects.

**Options, not built.** Keeping the former zone needs a version for each view, as in [WRONG-531](WRONG-531.md), and would keep a value that is not ClickHouse's.

**Test.** `TestExpectedFailureUpgradeChangesZoneOfSecondDefault`.
