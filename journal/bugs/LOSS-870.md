# LOSS-870: a moved stream hid its lost start

**Found by** a model that wrote none of the code, by a script on real processes. v0.4 has it too.

**How it showed.** A stream sent `[0, 20)` to one shard, moved, and sent `[20, 30)`. `--assume-lost` gave up all batches of the first shard.
`system.streams` then had `first_offset = 20` and no gap, so the producer never sent those rows again.

**Cause.** The start of a stream was the lowest consumed offset, which only the log of its first shard had.

**Fix.** The entry of the catalog that ends a handover records the first consumed offset, and backups keep it. So does a `RESUME STREAMS` that assigns offsets.
A handover before cluster format version 5 has no such record. But a second segment proves that the first had offsets, so if none is left, the gap begins at 0.

| Option | Result |
| --- | --- |
| Only the gap from 0 | It needs no stored field, but a producer that began above 0 would load records that it had passed on purpose. Kept for the moves of v0.4, where the alternative is a loss. |
| Pause the stream | An operator would have to supply what the handover knew. |
| Record the start at the handover | Chosen. |

**Cost.** One more operation in the first handover of each stream. If `RESUME STREAMS` of v0.4 has repaired the lost move of a stream that had no offsets yet and began above 0, the offsets below its start now show as a gap.

**Tests.** `TestMovedStreamShowsLostStart`, and the script of the find.
