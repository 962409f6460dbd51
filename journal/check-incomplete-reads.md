# Check of the refusals of incomplete reads, and of the first batch

A model that wrote none of the code checked the fixes of [WRONG-206](bugs/WRONG-206.md) and [LOSS-204](bugs/LOSS-204.md), on real processes.

## Found

| ID | Effect |
| --- | --- |
| [WRONG-690](bugs/WRONG-690.md) | A sequential read lacked a held insert whose only replica was down. |
| [HANG-691](bugs/HANG-691.md) | In a shard that had once been forced, an ordinary wipe stopped sequential reads until an operator decided. |
| [TEST-692](bugs/TEST-692.md), [TEST-693](bugs/TEST-693.md) | The Kafka drill, and three waits of the history check, did not expect the new refusals. |

## The changed tests

| Change | Judgment |
| --- | --- |
| `verifyReplicas` and the fault tests accept code 341 for held inserts | As strict: the statement succeeded there before, the refusal follows the same wait, and the rows are still compared. They would not notice a needless refusal. One call preceded any loss, and is strict again. |
| A read is repeated without `select_sequential_consistency` after that refusal | As strict: it must have the same rows. |
| Seven stream tests declare their start | As strict. |
| The history check accepts the refusal of `SYSTEM SYNC REPLICA ON CLUSTER` | Weaker, because the message has only one node's error. It now also asks each node. |
| Its operator replays held inserts before the final reads | Weaker, because that can hide a saved insert that a later wipe has set aside. It now does so only if a node is not in sync. |

## Histories

All had `-duration 70s`. Except for the first, they had `-round-duration 10s -writers 8`, and the fixes of WRONG-690 and HANG-691.

| Disasters | Seed | Result |
| --- | --- | --- |
| journals and registry | 7002, 7011 | No violation. Each ran the disaster twice. |
| holder assumed lost | 7003 | No violation |
| parts, holder | 7012, 7013 | Timeouts: TEST-693 |
| parts, parts voided | 7012, 7023 | No violation after that fix. Each ran one disaster on a saturated machine, and neither met the late hold or the refused count again. |

## Tried without a find

- A wipe, a killed or paused leader, a power loss, an outage of etcd, and paused followers, under 12 writers, four to six times each, in a shard that had been forced and in one that had not.
- A later batch of a new stream is refused through a `Null` table, with `insert_queue = 1`, and after `MOVE STREAM`. It is accepted after `SKIP STREAM`, a `TRUNCATE`, a wipe, and a first batch whose rows a view has all filtered.
- 200 batches that arrived up to 1 s before the first all succeeded.
- Kafka views do not set the flag. `TestOffsetsOutliveViewAndQueue`, whose partitions begin above 0, passes.

## Left

- After `EXCHANGE TABLES`, a running producer gets code 242 until it names a new start. The new table cannot tell that from a lost first batch.
- While a replica is down, a held insert that only a discard resolves keeps the refusal until that node is replaced. That was read, not run.
- A replica that dies during its salvage counts until it returns or the shard elects a leader. From the code, `--assume-lost` does not end that.
- Not tried: the rolling upgrade beside held inserts, and the race detector.
