# WRONG-578: the upgrade changes a default of a view's target that reads a time through another default

**Found by** a model that wrote none of the code, by comparing 94 views on v0.4, after the upgrade, and on ClickHouse.

**How it shows.** A view returns a time in `America/New_York` for `(at DateTime, seen DateTime DEFAULT at, day Date DEFAULT toDate(seen))`. The rows since the last archive have the day of New York
on v0.4, and that of UTC after the upgrade. The new value is ClickHouse's. The changelog names such a change only for a view that returns another type of time, and `status` has no notice for either.

**Cause.** In v0.4 the cast of a default kept the zone of its argument. The fix of [WRONG-530](WRONG-530.md) restores that only for a column that the view selects.

**Fix.** [WRONG-531](WRONG-531.md) had meanwhile given each view a function version. With version 4, a default reads each time in the zone that a plain `CAST` leaves, as in v0.4.
That also restores two relatives: a view that returns another type of time, which the changelog had named, and a default with a zone of its own, as `toTimeZone(at, ...)`.
The value is not ClickHouse's, so `status` names each such view, and no statement can create one: before the finalization it is refused, and afterwards `CREATE` and `MODIFY QUERY` give version 5.
The check of restored deletes ([WRONG-560](WRONG-560.md)) takes the zones from the planner, instead of repeating its rule.

**Options.** ClickHouse's value for all views would make the day depend on the build of the node, and change rows that were already read.

**Cost.** Until a `MODIFY QUERY`, the target of a view of v0.4 refuses an added default that reads such a column, even if it does not depend on the zone.

**Tests.** `TestUpgradeKeepsZonesOfViewDefaults`, `TestDeriveRowsComputesDefaultsInZoneOfView`.
