package replication

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// Assign asks the home of RoutingIDs to let Owner store their rows. The reply has the owner of each. For those that
// belong to Owner, its Position and Floor are a grant. A grant holds only for a ticket that was issued before the request.
//
// Without RoutingIDs, the request logs an empty entry.
type Assign struct {
	Owner      int              `cbor:"1,keyasint"`
	RoutingIDs []schema.BlockID `cbor:"2,keyasint,omitempty"`
	// IsEarly lets the entry wait for earlyGrantDelay, so that it shares a registry transaction and a journal sync with others.
	IsEarly bool `cbor:"3,keyasint,omitempty"`
}

// earlyGrantDelay ends with the next event after it, at the latest a tick.
const earlyGrantDelay = 30 * time.Millisecond

// Amend logs the result of an audit, a repair or a release.
type Amend struct {
	// Epoch, unless it is 0, is the one in which the work began.
	Epoch manifest.Epoch
	// Sources holds the positions of the answers of other shards on which Change relies.
	Sources []manifest.ShardPosition
	Change  manifest.PlacementChange
	// UnchangedSince, unless it is 0, leaves out the routing IDs that were assigned after this index.
	UnchangedSince uint64
}

// Revoke voids the parts with rows of RoutingIDs, so that salvage offers their inserts to the owners.
type Revoke struct {
	RoutingIDs []schema.BlockID
}

// maxRevokedParts keeps a revocation within one registry transaction.
const maxRevokedParts = 5000

// PlacementTask is work of package placement that a leader has to run.
type PlacementTask uint8

// The tasks, of which an earlier one precedes a later one.
const (
	NoPlacementTask PlacementTask = iota
	AuditTask
	RepairTask
)

// fences holds the highest epoch in which each shard has begun an audit during this leader's epoch. That audit does not
// see what this shard logs later, so no entry may rely on an answer of an earlier epoch, which may have been lost.
type fences map[int]manifest.Epoch

func (f fences) excludes(sources []manifest.ShardPosition) bool {
	return slices.ContainsFunc(sources, func(source manifest.ShardPosition) bool { return source.Position.Epoch < f[source.Shard] })
}

func refuseFenced() Reply {
	return Reply{Outcome: Outdated, Code: errcode.TableIsReadOnly, Message: "a shard has changed its epoch during the request"}
}

func (g *Group) isSharded() bool { return g.manifest.Placement.Shards.Count > 1 }

// lacksAssignments reports whether the index can lack assignments that the history has.
func (g *Group) lacksAssignments() bool {
	return g.state.UnassignedThrough > g.manifest.Placement.RelistedAt
}

func (g *Group) findPlacementTask() PlacementTask {
	switch p := &g.manifest.Placement; {
	case !g.isSharded():
	case p.NeedsAudit || g.leadership != nil && g.lacksAssignments():
		return AuditTask
	case p.NeedsRepair(g.config.Shard):
		return RepairTask
	}
	return NoPlacementTask
}

// GetPlacementTask returns what this replica has to run now, as the leader of the returned epoch.
func (g *Group) GetPlacementTask() (PlacementTask, manifest.Epoch) {
	if g.leadership == nil || !g.leadership.isServing() {
		return NoPlacementTask, 0
	}
	if _, isRefused := g.getInsertRefusal(); isRefused {
		return NoPlacementTask, 0
	}
	return g.findPlacementTask(), g.leadership.epoch
}

func (g *Group) findRoute(routingID schema.BlockID) (manifest.Route, error) {
	key, proposed := manifest.GetRoutingKey(routingID), g.leadership.reservations.pendingWrites
	direct, directError := g.findBlockWrites(routingID)
	routed, err := g.findBlockWrites(key)
	route := g.manifest.FindRoute(g.config.Shard, routingID, append(direct, routed...), slices.Concat(proposed[routingID], proposed[key]))
	return route, errors.Join(directError, err)
}

// getOwner returns the owner of a routing ID of this home, or 0. Rows from before the table had other shards, and those
// of format version 1, have no assignment.
func (g *Group) getOwner(route manifest.Route) int {
	if route.Owner == 0 && len(route.Stored) > 0 {
		return g.config.Shard
	}
	return route.Owner
}

// checkOwnership replaces a verdict that asks for rows which this shard must not store.
func (g *Group) checkOwnership(block manifest.Block, verdict manifest.Verdict) (manifest.Verdict, error) {
	switch {
	case !verdict.NeedsRows() || !block.IsRouted() || !g.isSharded():
	case g.findPlacementTask() != NoPlacementTask:
		return manifest.Verdict{Kind: manifest.ForeignBlock}, nil
	case g.manifest.Placement.Shards.GetHome(block.RoutingID) == g.config.Shard:
		route, err := g.findRoute(block.RoutingID)
		if err != nil || route.Owner != 0 && route.Owner != g.config.Shard {
			return manifest.Verdict{Kind: manifest.ForeignBlock, Owner: route.Owner}, err
		}
	}
	return verdict, nil
}

// assignOwner logs every grant, also of an existing assignment. That confirms the leader, and fails a release in progress.
func (g *Group) assignOwner(id uint64, request *Assign) {
	if refusal, isRefused := g.getAssignRefusal(request); isRefused {
		g.reply(id, refusal)
		return
	}
	reply := Reply{Floor: g.manifest.GetReadState(g.config.Shard).GetFloorWithOwnCuts()}
	reply.Floor = reply.Floor.Join(g.leadership.proposedFloor)
	change := &manifest.PlacementChange{Owner: request.Owner}
	for _, routingID := range request.RoutingIDs {
		route, err := g.findRoute(routingID)
		if err != nil {
			g.reply(id, refuseUnreadableIndex(err))
			return
		}
		owner := cmp.Or(g.getOwner(route), request.Owner)
		reply.Owners = append(reply.Owners, owner)
		if owner == request.Owner {
			change.Assigned = append(change.Assigned, routingID)
		}
		if owner == request.Owner && route.HasRecords {
			reply.Floor.Version = max(reply.Floor.Version, g.manifest.Placement.DropVersion)
		}
	}
	if len(change.Assigned) == 0 && len(request.RoutingIDs) > 0 {
		g.reply(id, reply)
		return
	}
	p := &g.leadership.proposals
	deferredUntil := p.deferredUntil
	// Only a shard that is taking inserts has another transaction soon.
	if len(p.queue) == 0 && g.clock.Elapsed-p.insertedAt < 3*earlyGrantDelay {
		deferredUntil = g.clock.Elapsed + earlyGrantDelay
	}
	g.propose(&manifest.Entry{Placement: change}, waiter{id: id, reply: reply})
	if request.IsEarly {
		p.deferredUntil = deferredUntil
	}
}

func (g *Group) getAssignRefusal(request *Assign) (Reply, bool) {
	switch refusal, isRefused := g.getInsertRefusal(); {
	case isRefused:
		return refusal, true
	case g.findPlacementTask() == AuditTask:
		return refuseUnplaced(), true
	case request.Owner > g.manifest.Placement.Shards.Count:
		return refuseTransiently(errcode.TableIsReadOnly, "the shard has not logged the addition of shard %d yet", request.Owner), true
	}
	return Reply{}, false
}

func refuseUnplaced() Reply {
	return refuseTransiently(errcode.TableIsReadOnly, "the shard may have lost entries, and is comparing its block IDs with every other shard")
}

func (g *Group) amendPlacement(id uint64, request *Amend) {
	l, change := g.leadership, request.Change
	if request.Epoch != 0 && request.Epoch != l.epoch || l.fences.excludes(request.Sources) {
		g.reply(id, refuseFenced())
		return
	}
	if request.UnchangedSince != 0 {
		change.Assigned = slices.DeleteFunc(slices.Clone(change.Assigned), func(routingID schema.BlockID) bool {
			route, err := g.findRoute(routingID)
			return err != nil || route.AssignedAt > request.UnchangedSince
		})
	}
	if change.EndsAudit && g.lacksAssignments() {
		change.RelistedAt = l.start.Index
	}
	change.Floor = change.Floor.Subtract(g.manifest.Placement.Floor)
	l.proposedFloor = l.proposedFloor.Join(change.Floor)
	g.propose(&manifest.Entry{Placement: &change}, waiter{id: id})
}

// revokeRows answers with HasEffect if it has logged a void, after which parts can remain.
func (g *Group) revokeRows(id uint64, request *Revoke) {
	if refusal, isRefused := g.getInsertRefusal(); isRefused {
		g.reply(id, refusal)
		return
	}
	// A void of a part that a merge has replaced has no effect, and one of a missing part would give up its rows.
	if g.isReplacementInFlight() || g.countMissing(IndexRange{Through: g.manifest.Index()}) > 0 {
		g.reply(id, refuseTransiently(errcode.TableIsReadOnly, "the leader lacks parts, or is replacing some"))
		return
	}
	var voids []manifest.Void
	isVoided := map[manifest.Range]bool{}
	for _, routingID := range request.RoutingIDs {
		route, err := g.findRoute(routingID)
		if err != nil {
			g.reply(id, refuseUnreadableIndex(err))
			return
		}
		if slices.ContainsFunc(route.Stored, func(write manifest.BlockWrite) bool { return write.Position.Index > g.manifest.Index() }) {
			g.reply(id, refuseTransiently(errcode.TableIsReadOnly, "an insert of the block ID is not committed yet"))
			return
		}
		for _, part := range g.manifest.ListStoringParts(route.Stored) {
			if !isVoided[part] && len(voids) < maxRevokedParts {
				isVoided[part], voids = true, append(voids, manifest.Void{Range: part})
			}
		}
	}
	if voids == nil {
		g.reply(id, Reply{})
		return
	}
	entry := &manifest.Entry{Void: voids, Placement: &manifest.PlacementChange{IsRevocation: true}}
	g.proposeReplacement(entry, waiter{id: id, reply: Reply{HasEffect: true}})
}
