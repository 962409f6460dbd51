package replication

import "time"

// Load tells other nodes how readily a replica, or its shard, takes new rows. It affects no invariant.
type Load struct {
	// MergeDelay is the pause between the batches of a backfill that lets the merges keep up.
	MergeDelay   time.Duration `cbor:"1,keyasint,omitempty"`
	IsNearlyFull bool          `cbor:"2,keyasint,omitempty"`
}

// SetLoad states the load of this replica's node.
func (g *Group) SetLoad(load Load) { g.load = load }

// getShardLoad returns the worst load of the responsive replicas, because each has to store and merge every row.
func (g *Group) getShardLoad() (load Load) {
	for replica := range g.leadership.followers {
		if reported := g.leadership.followers[replica].report.Load; g.isResponsive(replica) {
			load = Load{MergeDelay: max(load.MergeDelay, reported.MergeDelay), IsNearlyFull: load.IsNearlyFull || reported.IsNearlyFull}
		}
	}
	return load
}
