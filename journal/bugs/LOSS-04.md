# LOSS-04: SYNC REPLICA succeeded while a drop was undecided

**Found by.** An independent test of DDL and TTL.

**Symptom.** etcd failed just after it had received a `DROP PARTITION`. `SYSTEM SYNC REPLICA ON CLUSTER` succeeded, the rows were reloaded, and a
voter then committed the drop.

**Cause.** The wait used a confirmation, which covers only committed entries. A proposal can also be in the witness alone, on its way there, or on a
node that does not answer.

**Fix.** The wait runs a barrier: a round with the witness and a write quorum, which commits the undecided entry or else votes for none. It adds
nothing to the history. A statement that changes nothing runs it too, because `CREATE TABLE IF NOT EXISTS` succeeded before an undecided `DROP TABLE`
in the same way.

A sibling: a shard that had logged a higher version in an abandoned generation counted as having executed every later statement. The statement is now
pending, and `--abandon-ddl` forces a generation past that version.

**Other attempts.** Only reading the witness was rejected on paper, because a delayed write can arrive after the read.

**Cost and limits.** These statements need etcd and a majority of the voting shards, like other DDL, and cost one round.

**Tests.** The scenarios `wait-during-registry-outage` and `wait-fences-late-proposal`, and `TestGroupAheadOfCatalogNeedsHigherGeneration`, fail on
9e569eb. `every-node-waits` checks that 24 concurrent barriers finish.
