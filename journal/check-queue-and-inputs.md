# A check of the insert queue, input tables and format 5

A model that wrote none of the code read the changes since v0.4, and tested them on real processes.

## Finds

| ID | Trigger | State |
| --- | --- | --- |
| [WRONG-520](bugs/WRONG-520.md) | A retry with states of sets reaches the other build. | Fixed |
| [HANG-521](bugs/HANG-521.md) | A clean election follows the creation of a stopped Kafka view. | Fixed, except in the first seconds |
| [LOSS-522](bugs/LOSS-522.md) | A stream is sent to the view of a second `Null` table. | Fixed |
| [OTHER-523](bugs/OTHER-523.md) | A retry with states passes a `Null` table after a drop. | Fixed |
| [WRONG-524](bugs/WRONG-524.md) | Changed queries move a row between two views of one target. | Fixed |

## What held

| Area | Method |
| --- | --- |
| `Null` tables across the upgrade | Tokens, fallback tokens, streams and `INSERT ... SELECT` into seven kinds of target were retried on v0.4, with mixed builds, after a wipe and a rollback, and after finalization. Tokens were also retried after a drop. |
| Load | Two runs had 6,262 acknowledged attempts into two views and 1,334 checked reads. They went through the upgrade and `ADD SHARDS`, with shards killed or frozen and wipes drawn at random, while `insert_queue` and the columns of the `Null` table changed. No row was lost or doubled. |
| Switching the queue | A replica that was frozen while the queue was enabled answered in full, or refused. Rejected rows stayed readable, reported and deletable after it was disabled. |
| Kafka | Clean elections paused nothing after retention, moves of streams, a wipe with a restart, `TRUNCATE` or `RESTORE`. The broker was a model, with our reading of Kafka's cache of leader epochs. |

Both runs under load ended `DEGRADED`, with rejected copies of saved inserts. In the run that listed them, the one insert was from before finalization, which is [a documented limit](../docs/input-tables.md#inserts-from-before-version-5).

## The changed tests

- The queue's tests, the history and the drill are as strict as before, and now require that something was queued.
- One table of the history had lost its queue: that of the tokens in restored copies. It asks for it again.
- The history's check of a stopped shard sends only text formats. Its other writers still send all.
- `dropsAnySize` keeps pending drops in the history, as before. So no history runs the default guard of drops under faults.

## Leads

- A view that takes a dropped view's name for another `Null` table takes its tokens and streams, as documented. If the first `Null` table then gets a new view, its retries are stored again. That was seen once, and is fixed as [WRONG-570](bugs/WRONG-570.md).
- Retries with `SimpleAggregateFunction(groupUniqArrayArray)`, `quantileTDigest` or a sampled `quantile` still get code 117.
- By reading: a broker that was rebuilt from a compacted log can lack the epoch of a lagging view, which would pause it.
- By reading: `ListOffsets` names no leader epoch, so an election just after retention can be stored as a truncation.
- Not tried: a forced restore that returns queued rows after the queue was disabled.
