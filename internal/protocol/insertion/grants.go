package insertion

import (
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/placement"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// grants holds the answers of the homes in one attempt. They hold only for its ticket.
type grants struct {
	ticket      manifest.Ticket
	assignments map[schema.BlockID]assignment
	floor       manifest.Floor
	isHandedOff map[int]bool // By offset.
}

type assignment struct {
	owner    int
	position manifest.Position
}

// Displacement names a block whose rows are needed, and which the shard may not store.
type Displacement struct {
	Block int
	Owner int // 0 if it is not known.
}

// needsGrant reports whether another shard is the home of the block at offset.
func (i *Insertion) needsGrant(offset int) bool {
	block := &i.reserve.Blocks[offset]
	return block.IsRouted() && i.options.Shards.Count > 1 && i.options.Shards.GetHome(block.RoutingID) != i.options.Shard
}

func (i *Insertion) getGrants(reservation replication.Reply) *grants {
	if i.grants.ticket != reservation.Ticket || i.grants.assignments == nil {
		i.grants = grants{ticket: reservation.Ticket, assignments: map[schema.BlockID]assignment{}, isHandedOff: map[int]bool{}}
	}
	return &i.grants
}

// PlanAssignments returns the calls that ask the homes to let the shard store the rows of the attempt with reservation.
func (i *Insertion) PlanAssignments(reservation replication.Reply) []replication.Call {
	var routingIDs []schema.BlockID
	for offset, verdict := range reservation.Verdicts {
		if verdict.NeedsRows() && i.needsGrant(offset) && !i.isExcluded[offset] {
			routingIDs = append(routingIDs, i.reserve.Blocks[offset].RoutingID)
		}
	}
	return placement.PlanAssignments(i.options.Shards, i.options.Shard, routingIDs)
}

// HandleAssignment takes the answer to one of those calls.
func (i *Insertion) HandleAssignment(reservation replication.Reply, call replication.Call, reply replication.Reply) {
	if reply.Outcome != replication.Done {
		return
	}
	g := i.getGrants(reservation)
	g.floor = g.floor.Join(reply.Floor)
	for index, owner := range reply.Owners {
		g.assignments[call.Request.Assign.RoutingIDs[index]] = assignment{owner: owner, position: reply.Position}
	}
}

// findOwner reports whether the block at offset is displaced, and to which shard.
func (i *Insertion) findOwner(reservation replication.Reply, offset int) (owner int, isDisplaced bool) {
	switch verdict := reservation.Verdicts[offset]; {
	case verdict.Kind == manifest.ForeignBlock:
		return verdict.Owner, true
	case verdict.NeedsRows() && i.needsGrant(offset):
		owner = i.getGrants(reservation).assignments[i.reserve.Blocks[offset].RoutingID].owner
		return owner, owner != i.options.Shard
	}
	return 0, false
}

// ListDisplaced returns the blocks that the attempt can write only after HandOff, given the answers so far.
func (i *Insertion) ListDisplaced(reservation replication.Reply) (displaced []Displacement) {
	for offset := range reservation.Verdicts {
		if owner, isDisplaced := i.findOwner(reservation, offset); isDisplaced && !i.isExcluded[offset] && !i.getGrants(reservation).isHandedOff[offset] {
			displaced = append(displaced, Displacement{Block: i.reserved[offset], Owner: owner})
		}
	}
	return displaced
}

// HandOff makes the attempt with reservation write a displaced block as a pending insert. Its window must have no count.
func (i *Insertion) HandOff(reservation replication.Reply, block int) {
	i.getGrants(reservation).isHandedOff[i.offsets[block]] = true
}

// Exclude leaves a block out of all further attempts, because the caller sends it to another shard.
func (i *Insertion) Exclude(block int) { i.isExcluded[i.offsets[block]] = true }
