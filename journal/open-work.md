# Open work

The state at 425d6fde. [Known issues](../docs/known-issues.md) has the open bugs, and [the known limits](../docs/guarantees.md#known-limits) the cases that can lose or double rows.

| Area | Done | Missed or not started |
| --- | --- | --- |
| Losses and wrong answers | [One rule for each cause](check-histories-and-tests.md#the-rows-of-the-readme-at-76083bc) | WRONG-81 and part of WRONG-98 hold for attempts that 76083bc has saved. A ten-digit `YYYYMMDDhh` is read as a Unix time. A clone with the original's host names still ends the original's nodes, without loss of rows. |
| The external checker | It passes unmodified with its default faults. | With `fork` or `three_journals`, it reports the deliberate code 117, and does not run the commands that a held insert needs. `kill_all` with `empty_disk` can now wait for `--assume-lost`. |
| Upgrades and structure | [Rolling upgrades](rolling-upgrades.md), and the smaller packages | The lookup of a block ID that was not read ahead can hold the group's mutex [for up to 1 s](disk-queue.md). |
| Scale | [A wipe with 999 nodes on one machine](restore-storm.md) | No run on separate machines. No rollback or cold start at that size. Machine failures at the peak are not started. |
| CPU for each row | [The kernels and the merge](kernel-port.md) | [The reference drill](../docs/performance.md#compared-with-76083bc) needs 0.91 times the CPU of 76083bc, against a target of 0.50. Its steady insert p99 is higher, and the cause is not known. The new merge selection is not in the product. |
| Queries | [Windows, grouping sets, `ASOF JOIN`, JSON functions, `EXPLAIN`](query-port.md) | Spilling and rollups are not started. |
| Sources and shards | | Kafka, ingest past a dead shard, and adding shards are not started. |
| Erasure, corrections and backups | | Not started. |
