# LOSS-31: parts of 7db1556 that precede 32 partition operations

**Found by** an independent test of the upgrade. 7db1556 kept only a table's last 32 partition operations, so the catalog cannot judge older rows.

| Case | Before | Now |
| --- | --- | --- |
| The copy of a voided part returns. | It was set aside as dropped, and the cluster was `HEALTHY`. | The manifest has applied every operation, so its tombstones and detached range decide. The rows return. |
| Salvage of any other such file, as when `--from-parts` applies a later `TRUNCATE` to detached rows | The same | It is kept as `salvage-undated`, and `status` reports it. |
| `--from-parts` adopts rows whose detach was discarded. | They are visible. | **Still open.** |

In the last case the journals and the registry had the only record of the detach, and the files equal those of an attached partition. Hiding all such rows would hide the old
data of every table with daily drops.

If the journals and the registry are lost before the upgraded shard first runs, no fix is possible. Take two histories that differ only in whether one discarded
operation detached partition 1 or partition 2. Their files and catalogs are equal, and their correct results differ.
For a later loss, a fix has to copy each shard's detached ranges to the catalog during the upgrade; that was not attempted.

**Test.** `TestVoidedPartOlderThanKnownOperationsReturns`.
`TestExpectedFailureFromPartsUndoesDiscardedDetach` shows the open case.
