# A catalog that cannot fork silently: additions

Commit 4651145 added this text to [the entry](../catalog-consensus.md). It describes that commit, whose work is not in the product.

## The start of a table after a forced generation

A replica without a journal may vote if a confirmed catalog shows its group as unstarted. `--abandon-ddl` could give up the record of the start, and two
empty disks then began the table anew while the third held its rows. The oracle had an exception for that, which is gone.

| Option | Outcome |
| --- | --- |
| State the loss in the command's output | Rejected: giving up rows is the purpose of another flag. |
| A forced generation records every group as started | Failed in schedule 70017914. Two intact replicas of a group that had really not started were taken for old disks. |
| It only withdraws the vote of empty replicas (`PossiblyStartedShards`) | Chosen. A shard that never saw the table needs an operator, because it looks like three empty disks. |

In schedule 71001994 two generations were forced with one number, and a shard had logged more DDL of the one that was lost. It stayed ahead of the
catalog for ever: its salvage never ended, later statements counted as executed there, and `--abandon-ddl` found nothing to do. The clock normally
prevents that. Now a statement does not take a version above the confirmed catalog's for success, and the command forces a generation past it.

