# Leader epochs for every Kafka offset

**Problem.** A consumer must know that the log below its next offset is the one from which it has read. Only stored batches had the leader epoch that proves it (LOSS-305, LOSS-206).

| Option | Result |
| --- | --- |
| Take the epoch from `ListOffsets` or the metadata | That of a leader that has written no record is absent from its successor's log. With the check of KIP-279, a clean election would then pause an idle partition. It is kept only for the seconds until the anchor exists (`StartTags`). |
| Search the epoch of the record with `OffsetForLeaderEpoch` | Logarithmic in the epochs, but `kfake` answers "unknown" for an epoch that no later batch follows. Not built. |
| Fetch the batch before the offset, and take its epoch | **Chosen.** The epoch of a record survives every clean election. It costs two fetches of one batch, once. |
| Store the anchor as an empty batch of the stream | The offsets below a start must stay unconsumed, and a skipped range refuses batches. |
| Store anchors and pauses in the catalog | **Chosen.** A backup has them with the topic, and `SKIP STREAM` removes them in its own entry. One entry has all partitions of a shard. |

An epoch alone almost makes a pause last, because the proof stays in the log. It does not when the log shrinks within one epoch, or when the old leader returns after other messages have held the offsets.

**A wrong guess.** The first version committed a pause in the background without looking at the stream. A script that followed the advice within 100 ms had its `SKIP STREAM` committed first, and the pause then
came back (`TestLostOffsetsPause`). The entry now omits what a later skip has accepted.
