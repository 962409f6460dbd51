# HANG-46: `--from-parts` waited if one replica had not started the table

**Found by** the history check, seed 2803010. s2r3 was down while `ADD SHARDS` started the group on s2r1 and s2r2. All journals of the shard and the registry were then lost.
With all three running, `restore --from-parts` answered "waiting for s2r1 or s2r2". `CREATE TABLE` gave the same, also in 67d36b3c.

**Cause.** The catalog of s2r3 proves that it has missed the creation, so its empty journal is [a vote](HANG-22.md). `Decide` took any voter for a surviving journal,
and so treated the shard as one with a lagging replica and two lost disks.

**Fix.** If all three answer, no journal has an entry, and the only voter belongs to a group that has started or has files, every journal counts as lost.
The flags and messages are then those of three lost journals, so unmounted volumes still give up nothing without `--void-missing`.

**Rejected.** Ignoring every empty journal would need `--from-parts` where an untouched registry now restores the shard by itself.
Only ending the wait would adopt a rolled-back registry without a flag, because no journal is ahead of it.

**Tests.** `TestFromPartsNeedsNoLossOfReplicaThatMissedStart`, and four cases of `TestDecide`.
