package ingest

// startEarlyGrant chooses the shard of a backfill's insert with a token before its rows arrive. A retry then goes straight
// to its owner, and the batch of the other inserts does not wait for their homes.
func (i *Insert) startEarlyGrant() {
	if i.options.Token == "" || i.options.ShardID != 0 || i.table.ShardCount <= 1 || !i.admission.lane.isBulk {
		return
	}
	i.chooseShard()
	i.earlyGrant, i.hasAskedHome = i.service.config.Shards.StartEarlyGrant(i.table, i.shard, makeTokenID(i.options.Token)), true
}

// chooseShard sets the shard that the next attempt proposes.
func (i *Insert) chooseShard() {
	i.shard = i.options.ShardID
	if i.earlyGrant != nil {
		i.shard = i.earlyGrant.GetOwner()
	}
	if i.shard == 0 || i.shard > i.table.ShardCount {
		i.shard = i.service.config.Shards.ChooseShard(i.table)
	}
}
