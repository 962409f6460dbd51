# TEST-203: the oracle's allowances were wider than the documented exceptions

**Found by** a reading of the oracle. A reader who had written none of it then compared each allowance with the manual. One hid a bug of the product.

| Allowance | Also excused | Now | Exception that it models |
| --- | --- | --- | --- |
| `hasRevisedAnswer` | A token in two shards, in any query that had read an abandoned or undecided history | **Removed.** It hid [WRONG-840](WRONG-840.md). | None: "each once" holds always. |
| `mayLoseEntries`, old disks alone | Any loss once two disks were old and the registry damaged, even if the third replica reported the entries | No reported journal may continue the adopted history. | The first excluded combination of [the fault model](../../docs/protocol.md#fault-model): "while the third replica is behind" |
| `mayLoseEntries`, `--assume-lost` | The same, for replicas that the flag did not name | The same | The flag gives up what only the named replicas have. |
| `mayLoseEntries`, `--from-parts` | Any later epoch of three damaged disks after a silent rollback, once the flag had been used | No reporter may have a journaled entry. | Step 5 of "Evidence": no replica has a journal. |
| `mayGiveUpPartialRegistry` | Nothing by itself: it only makes the registry count as damaged. | Its condition is unchanged. The loss that follows is bounded as above. | Step 3: a partial checkpoint whose log does not continue the newest journal, and a flag |
| `mayDoubleOffsets` | Any catalog fork after two forced generations, or two forks of any shard, even in sequence | Exactly two shards, and a forced branch of the catalog or of one of those two has replaced another forced branch. | [Pauses](../../docs/streams.md#pauses), with the range in `doubled_ranges` |
| `isResent` | A lost batch whose offsets were merely consumed, even if the other batch had been voided before salvage judged the first | Each record is in a final history, or has left it by the TTL, an abandoned drop, or a drop before the lost batch. Otherwise the operator must have been shown the batch. | [Recovery](../../docs/streams.md#recovery): `salvage-superseded`, and batches that are held |
| `hasDestroyedReplacement` | Nothing: `isResent` asked it only for skipped offsets. | It is the only excuse for a replacement without rows, in any shard. Salvage must have judged between its commit and its loss. | P1: one holder's disk must survive. |

**How often they apply.** In the default schedules, the scenarios, the regression seeds, and 4,800 growth and 6,000 stream schedules from 8400000000, a counter showed no use of `hasRevisedAnswer` or `hasDestroyedReplacement`.
Only the scenario `partial-checkpoint-and-lost-holders` reached `mayGiveUpPartialRegistry`. No scenario or regression seed doubles an offset. So random schedules say little about those, and a planted fault needs a script.

**Left.** `mayLoseEntries` ignores the journal of a reporter that has crashed before the proposal. `isUndetermined` and `mayDestroyRows` were not reviewed.

**Tests.** The whole package passes with the narrowed oracle. So do 13,350 schedules from 8410000000: 6,000 plain ones, 1,500 each with deletes and streams, 750 with replacements, and 1,200 each with growth, queues and partial checkpoints.
