# LOSS-31: parts of 7db1556 that precede 32 partition operations

**Found by** an independent test of the upgrade. 7db1556 kept only a table's last 32 partition operations, so the catalog cannot judge older rows.

| Case | Before | Now |
| --- | --- | --- |
| The copy of a voided part returns. | It was set aside as dropped, and the cluster was `HEALTHY`. | The manifest has applied every operation, so its tombstones and detached range decide. The rows return. |
| Salvage of any other such file, as when `--from-parts` applies a later `TRUNCATE` to detached rows | The same | It is kept as `salvage-undated`, and `status` reports it. |
| `--from-parts` adopts rows whose detach was discarded. | They are visible. | They stay detached once the catalog has recorded them. |

In the last case the journals and the registry had the only record of the detach, and the files equal those of an attached partition. Hiding all such rows would hide the old
data of every table with daily drops.

**Fix.** For each table with discarded operations, the nodes that can vote ask each shard's leader for its detached ranges, their epochs and its table version, and commit
those to the catalog once. `--from-parts` takes a file within them for detached at that version, and applies only the later operations. The record deletes no row that was kept without it.
On a cluster of 7db1556 with 80 detached rows and 40 later drops, an upgrade and `--from-parts` gave 180 rows before the fix, and now give the correct 100.

**Cost.** One catalog entry for each such shard with detached rows, and two fields in peer protocol 5. The other shards of such a table are asked again after each start of those nodes.

**Left.** A record has at most 4,000 ranges and epochs. If the journals and the registry are lost before the upgraded shard first runs, no fix is possible. Take two histories that differ only in whether one discarded
operation detached partition 1 or partition 2. Their files and catalogs are equal, and their correct results differ.

**Test.** `TestVoidedPartOlderThanKnownOperationsReturns`.
`TestFromPartsKeepsRecordedRowsDetached` and `TestMigratedCatalogRecordsDetachedRows` fail without the fix. `TestDetachedRowsNameOnlyDetachedPartsOfTheirBranch` covers
the rows that the record must not hide. `TestExpectedFailureFromPartsUndoesDiscardedDetach` shows the case without a record,
and `TestExpectedFailureDetachedRangeBeyondLimitIsVisible` its limit.
