# WRONG-530: a default of a view's target put rows on another day than ClickHouse and v0.4

**Found by** a model that wrote none of the code, by comparing views with ClickHouse and with v0.4. With a source in `America/New_York` and the target `(hour DateTime, day Date DEFAULT toDate(hour))`,
the upgrade moved the evening's rows that were not yet archived to the next day. With mixed builds the day depended on the node, and an archive stored both.

**Cause.** ClickHouse does not convert a result of a view whose type differs from the column's only in its zone, so a default reads the zone of the result. v0.4 did so for a stored source
and a column without a zone, and the exact cast of [WRONG-300](WRONG-300.md) ended that. For a column with a zone, an array, or a `Null` or `Kafka` source, both releases differed from ClickHouse.

**Fix.** The default reads the unconverted result where v0.4 did. The other forms are refused. Existing ones keep their values, and `status` names them.

**Options.** ClickHouse's rule for all forms would change the values of existing views in the middle of a rolling upgrade.

**Cost.** A default that reads such a column without depending on its zone is refused too. `status` plans the views of each table with a default.

See also [WRONG-560](WRONG-560.md).

**Tests.** `TestDefaultsOfTargetHaveOneTimeZone`, `TestShortcutsChangeNoAnswer`, `TestRefusedDefinitionsKeepTheirRowsAndAreReported`.
