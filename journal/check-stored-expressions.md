# A check of stored expressions, reissued deletes and canceled copies

A model that wrote none of this code read the changes since v0.4, and tried them on real processes.

## Found and fixed

[LOSS-500](bugs/LOSS-500.md), [LOSS-501](bugs/LOSS-501.md) and [HANG-502](bugs/HANG-502.md).

## What held

| Attempt | Result |
| --- | --- |
| 33 forms of `ADD COLUMN` and `MODIFY TTL`, also beside other commands | None that fails for a row was accepted. |
| Guarded conversions, and a deleted value that stays in a dictionary | Accepted, with the right rows |
| `MODIFY COLUMN` beside an unfinished expiry, which would then not compile | Refused |
| A failing default in the target of a view that only v0.4 accepts | Refused |
| 8 unfinished deletes of 500,000 IDs from v0.4, 3 million rows, 256 MiB, one replica down; then a rollback of one node | Exact counts and sums. A scan took 11 s until the files were rewritten. |
| A canceled `REPLACE PARTITION` in three mixes of builds, a rollback of all nodes, and a second upgrade | No row of the copy |
| A `catalog.log` of 5.6 MB, damaged on two running nodes, while one node lags and one is empty | Both caught up. A restart repaired the files. |
| 35 ordinary expressions, with a shard that has only v0.4 | 6 got the documented code 48: those with `lower`, `toString`, `domain`, `has`, or an element of a map. No TTL did. |

The restart of queries was only read.

## Cost of the check

20 million rows in one part, with three nodes on four busy cores, one run each:

| Statement | v0.4 | Now |
| --- | --- | --- |
| `ADD COLUMN ... DEFAULT domain(s)` | 0.4 s | 2.1 s |
| `DELETE ... WHERE lower(s) = 'x'` | 0.03 s | 0.9 s |

A replica checks each file on one core. At these rates, a part of a few billion rows exceeds the default `receive_timeout`, and the statement needs a higher one.

## Changed tests

Each fault was planted in a build of the simulator.

| Change | Planted fault | Result |
| --- | --- | --- |
| `resemblesClone` | An untouched registry never counts as proof | 20 of 1,500 schedules fail, with and without it. |
| `includesDetached` | A canceled copy is not attached before its drop | The scenario fails. So does one random schedule, which the earlier oracle passes. |
| The same | The cancellation attaches the partition itself | The scenario fails. |
| `readRows` of the deletes | Every erased condition is omitted; old files get no finished delete | 4 of 1,000 schedules fail for each. |
| The same | A file does not record an unfinished delete | No schedule fails, and none does at v0.4. |

The runbook's scenario of a failing merge had stopped the merges of all partitions. It again requires that another partition merges.

## Leads that were not tried

- A default that fails for most rows costs a bisection of each granule, at every read until the merge.
- The defaults of one unchecked row can pass the limit of each expression, and exceed `maximumDefaultBytes` together. By reading, its reads then fail.
- A default that has overflowed, and is changed before a TTL reads its column, is not recognized as LOSS-501's now is.
- With one replica down and a coordinator of v0.4, upgrading the other two at once left the shard waiting for the third. With the documented order it did not.
