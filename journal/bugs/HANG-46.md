# HANG-46: `--from-parts` waits if one replica had not started the table

**Found by** the history check, seed 2803010. s2r3 was down while `ADD SHARDS` started the group on s2r1 and s2r2. All journals of the shard and the registry were then lost.
With all three running, `restore --from-parts` answered "waiting for s2r1 or s2r2". `CREATE TABLE` gives the same, also in 67d36b3c.

**Cause.** Not traced. Probably the replica that never had the table counts as one with a journal, in `protocol/replication/decide.go`.

**Open.** No row is lost: `--from-parts --assume-lost s2r1 --assume-lost s2r2` restores the shard, but the error does not name that command. Long history checks can fail on it.
