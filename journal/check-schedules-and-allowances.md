# Second reading: new schedules, and the allowances of changed checks

By a model that wrote none of the changes that it read.

## A late second ATTACH (`TestQueueSchedules`, seed 4800000715)

**The simulated operator was wrong, and not the product.** It repeats `ATTACH PARTITION` from one node of each shard. After the first had committed, two repeats competed: one wrote the witness, and got no vote
because the other had a higher ballot. That is an unknown outcome, which a client sees as code 341. The operator then declared the cluster idle, which stops the simulated maintenance of the catalog.
The restore of the idle check completed the entry, as [the catalog](../docs/catalog.md) says it does, and the check took that for a write of a healthy group.

`attachPartitions` now also waits until the witness names no entry beyond the committed catalog. It sends no command for that, so the nodes must decide the entry by themselves, which took 1.2 s here.
The oracle and the idle check are unchanged. The seed is in `TestRegressionQueueSchedules`.

## New seeds

35,475 schedules from seeds 6100000000, 6100100000, 6110000000 and 6110100000 had no violation: 15,000 general ones, 4,500 each of deletes and streams, 3,600 of the queue, 3,000 each of growth and
partial checkpoints, and 1,875 of replacements. The code was rebuilt three times as others changed it, and 26,700 of them had the change above.

Two runs of 750 schedules failed only their check of coverage: streams from 6100000000 reached no "superseded salvage", and deletes from 6100100000 no "extraction". Two runs of 1,500 of each reached both.
With `-schedules 3000` and other seeds than the default, those checks can therefore fail by chance. They are unchanged.

## Allowances

Each planted history below passed the check as it was, and is now a case of its unit tests that must be reported.

| Allowance | Was too wide | Now |
| --- | --- | --- |
| `clearSalvageMarks` | It excused a mark in any shard, from the start of a disaster, and for ever. | Only from the command, and for a read that includes its shard. After each disaster, `waitForUnmarkedReads` requires that the marks end. |
| `isForgottenBatchRefusal` | It excused a refusal before the command, for a partition that was never dropped, and after a further drop. | The rows have expired, or their last drop can precede `--from-parts`. |
| Code 36 for a stream | After any void of the table, it excused any batch. | An attempt with the same stream and range can have been saved. |
| Code 36 without a token | It excused "only some partitions" wherever the age was uncertain, even if all were present. | A void can have taken one of several partitions, or one can be dropped or expired. |

**Still wider than the promise.** The history does not record held inserts, and any later fault can cause one. So a mark that returns after a disaster has ended is excused in that shard.
Code 36 for a stream is not tied to the voided rows, because the report of a void gives no offsets.

Three runs on real processes passed the narrowed check, with one disaster each: lost journals, an assumed loss, and a void. They had 532 marked reads, 127 refusals with code 36 by the view's source, and 2 of other inserts.
None had code 36 for a stream, so only unit tests cover that rule. A build whose leader marks for ever after a loss failed `waitForUnmarkedReads`, and no other check.

In those runs, on 4 busy cores and a saturated disk, most DDL was refused with "wait for other DDL" or "another node is changing the catalog", and a disaster began 1.5 to 4 minutes late. That was not traced.

**`misread_test.go` is as strict.** The removed case is the behaviour that [LOSS-211](bugs/LOSS-211.md) changed on purpose, and the changelog has it. Four planted faults in `checkHeaderIsNoRow` each failed the test:
`>` for `>=`, a refusal of every line of strings, a refusal of a shorter line, and a refusal without an omitted column.

**`late-commit-follows-delete` is as strict.** Its assertions are unchanged, and its mutation is detected. Its former path now ends in a held insert. Only salvage sets `IsLateCommit`, so an operator's replay of that
counts as a replay; that was read and not run, because the simulated operator discards what was never acknowledged. Seed 5200005665 of `TestRegressionDeleteSchedule` now passes with that mutation,
so the scenario is the only test of [LOSS-451](bugs/LOSS-451.md).
