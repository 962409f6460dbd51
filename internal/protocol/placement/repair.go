package placement

import (
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// repair is the state of one run of Leader.Repair.
type repair struct {
	*Leader
	floor manifest.Floor
	// firstGrants and lastGrants hold the extreme positions at which each home has granted a claim.
	firstGrants, lastGrants map[int]manifest.Position
}

// Repair runs replication.RepairTask. It claims the stored inserts at their homes, and revokes those that have another owner.
func (l *Leader) Repair() error {
	own, err := l.call(l.Shard, replication.Request{Survey: &replication.Survey{From: l.Shard}})
	if err != nil {
		return err
	}
	r := repair{Leader: l, firstGrants: map[int]manifest.Position{}, lastGrants: map[int]manifest.Position{}}
	if err := l.visitPages(l.Shard, replication.List{Epoch: l.Epoch}, r.claimPage); err != nil {
		return err
	}
	state := own.State.Read
	end := replication.Amend{Change: manifest.PlacementChange{Floor: r.floor, Cuts: state.Floor.ListMissingCuts(l.Shard, state.Cuts), EndsRepair: true}}
	for home := 1; home <= l.Shards.HomeCount; home++ {
		if first, hasGranted := r.firstGrants[home]; hasGranted && home != l.Shard {
			end.Sources = append(end.Sources, manifest.ShardPosition{Shard: home, Position: first})
			end.Change.Grants = append(end.Change.Grants, manifest.ShardPosition{Shard: home, Position: r.lastGrants[home]})
		}
	}
	return l.amend(end)
}

func (r *repair) claimPage(listed replication.Reply) error {
	calls := PlanAssignments(r.Shards, r.Shard, listed.Page.RoutingIDs)
	var foreign []schema.BlockID
	for index, reply := range r.Submit(calls) {
		home := calls[index].Shard
		if err := checkReply(home, reply); err != nil {
			return err
		}
		if reply.Position.Index != 0 {
			if _, hasGranted := r.firstGrants[home]; !hasGranted {
				r.firstGrants[home] = reply.Position
			}
			r.lastGrants[home], r.floor = reply.Position, r.floor.Join(reply.Floor)
		}
		for offset, owner := range reply.Owners {
			if owner != r.Shard {
				foreign = append(foreign, calls[index].Request.Assign.RoutingIDs[offset])
			}
		}
	}
	for hasParts := foreign != nil; hasParts; {
		reply, err := r.call(r.Shard, replication.Request{Revoke: &replication.Revoke{RoutingIDs: foreign}})
		if err != nil {
			return err
		}
		hasParts = reply.HasEffect
	}
	return nil
}
