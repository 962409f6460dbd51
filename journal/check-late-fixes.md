# Check of the late fixes

A model that wrote none of them read the last fixes of the round, and tested them on real processes, beside v0.4 and ClickHouse. Nobody has checked its own three fixes.

## Finds

| ID | Trigger | State |
| --- | --- | --- |
| [WRONG-575](bugs/WRONG-575.md) | A default that reads a time is added to the target of a view with another zone. | Fixed |
| [WRONG-576](bugs/WRONG-576.md) | A `Null` table is created again with another default, which moves a retried row between two views. | Fixed |
| [OTHER-577](bugs/OTHER-577.md) | A default that reads a column is added to an input table. | Fixed |
| [WRONG-578](bugs/WRONG-578.md) | An upgrade, with a default of a target that reads a time through another default. | Open |

## What held

| Fix | Tried |
| --- | --- |
| HANG-540, WRONG-541, WRONG-542 | The finders' scripts. After a void: a restart, a wipe, a retry, later outages of each replica, and a holder that returns on its own, an old or an empty disk, under concurrent reads. An idle registry got no further writes. |
| WRONG-520, HANG-521, LOSS-522, OTHER-523 | Only reading, and the finder's scripts |
| WRONG-530, OTHER-534 | The finder's script, and 94 combinations of types, defaults and sources. Those with a `DateTime64` source were compared only between the builds, because ClickHouse reads their integer input differently. |
| OTHER-533 | 50 forms on mixed builds, through a drop, a `DELETE` and a `TRUNCATE` of the source. Each accepted one gave ClickHouse's sums. |
| OTHER-303 | A shard missed a `REPLACE PARTITION` before a wipe. Each replica returned all old or all new rows, marked. |
| WRONG-531 | 14 views and a key of `FINAL`, with mixed builds, archives, `session_timezone`, finalization and `MODIFY QUERY` |
| WRONG-524 | Retries of inserts from v0.4 and from before and after finalization, also half-saved, with a fallback token, and after a wipe |
| HANG-565 | One failing row among 5 million, at 12 indexes that include the bounds of segments, for a default, a `DELETE` and a TTL. Also concurrently, beside deleted rows, and while a replica was killed or paused. |

A recorded history of 100 s under random faults had no violation. Two histories with repeated `--assume-lost` beside an empty disk did not pass their checker, which does not act as an operator:

- With one shard, the catalog waited for a second `--assume-lost`, which `status` named, as in [LOSS-18](bugs/LOSS-18.md). Requests were refused.
- With three shards, 16 retries without a token got the documented code 117. One insert that was acknowledged as the fork began was absent, from a partition that was detached and attached during it. `status` reported held files for that table and shard. They were not replayed, so its return is unverified.

## Changed tests

| Change | Verdict |
| --- | --- |
| `waitForRegistrations` | Sound. It waits for one key of each node, and the assertions are unchanged. A process that freezes before its first registration is now untested, and only [TEST-476](bugs/TEST-476.md) names that limit. |
| The reversed assertion of `TestShortcutsChangeNoAnswer` | Right. ClickHouse and v0.4 both give the day of the view's zone. |
| The script of OTHER-303 | As strict. It only skips the measurement of the drop, and still fails for the open case. |
| The script of OTHER-304 | Stricter, because it runs the command that the node names. Its success shows the mitigation, not a fix. |

## Leads

- `INSERT ... SELECT` succeeds without a mark while its source lacks voided rows that can return, like the read of [WRONG-206](bugs/WRONG-206.md). That was seen once.
- A default that reads an `ALIAS` gets code 47, which ClickHouse accepts.
- Not tried: the zone of a view's defaults in the check of restored deletes, and a stopped Kafka view whose position is truncated.

## The last histories

They ran after the last change to the product, on a tmpfs.

| Check | Seeds | Result |
| --- | --- | --- |
| The external load and checker, 200 s each | 62001, 62002, 62004 | No violation |
| The same | 62003 | **No verdict.** A replica restarted, a coordinator was killed, and another replica returned on an old disk. Shard 1 then waited for `--assume-lost`, which that load never gives. The rule is that of 81409328, and the wait is the known issue "Power loss". |
| `test/history`, 90 s, with a lost holder | 63001 | No violation |
