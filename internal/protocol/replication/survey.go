package replication

import (
	"errors"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// Survey asks for the ShardState after every entry that has been proposed so far.
type Survey struct {
	From int
	// Fence, unless it is 0, is the epoch in which From runs an audit. See fences.
	Fence manifest.Epoch
	// RoutingIDs asks for ShardState.Unused.
	RoutingIDs []schema.BlockID
}

// ShardState answers a Survey.
type ShardState struct {
	Read        manifest.ReadState
	DropVersion uint64
	Grant       manifest.Position // See manifest.Placement.Grants.
	// Unused holds those of the routing IDs of which the shard stores no rows, and will store none without a new grant.
	Unused []schema.BlockID
	// History is set for the shard's own survey, unless its leader can lack assignments.
	History *History
}

// GetReleaseFloor returns the floor of a home that lets other shards store rows which this one has lost or dropped.
func (s *ShardState) GetReleaseFloor() manifest.Floor {
	return s.Read.GetFloorWithOwnCuts().Join(manifest.Floor{Version: s.DropVersion})
}

// History tells which positions a shard's log has.
type History struct {
	Epochs    []manifest.Position
	Head      manifest.Head
	RebuiltIn manifest.Epoch
}

// HasGrant reports whether the log has the assignments of the entry at grant. A nil History has none.
func (h *History) HasGrant(grant manifest.Position) bool {
	if h == nil {
		return false
	}
	state := manifest.Manifest{Summary: manifest.Summary{Head: h.Head}, Epochs: h.Epochs}
	return grant.Index != 0 && grant.Epoch >= h.RebuiltIn && state.Contains(grant)
}

// List asks the leader of Epoch for a Page of the routing IDs whose rows the shard stores.
type List struct {
	Epoch manifest.Epoch
	Start schema.BlockID // The first key of the index to read.
	// Home selects the IDs of that shard, without those whose assignment is in History, or that a repair has to claim.
	// 0 selects the latter, of every home.
	Home    int
	History *History
	// IsAssignments asks for the assigned IDs of this home instead, as far as they have the first byte of Start.
	IsAssignments bool
}

// Page answers a List. An ID can be in it more than once.
type Page struct {
	RoutingIDs []schema.BlockID
	Owners     []int           // Parallel to RoutingIDs, for List.IsAssignments.
	Next       *schema.BlockID // The Start of the next page, or nil after the last.
}

func (g *Group) startSurvey(id uint64, request *Survey) {
	l := g.leadership
	l.fences[request.From] = max(l.fences[request.From], request.Fence)
	// A ticket from after this moment needs a grant from after it.
	reserved := l.reservations.selectReserved(request.RoutingIDs)
	lastIndex := l.proposals.tip.Position.Index
	g.waitForConfirmation(id, func() (Reply, bool) {
		if g.manifest.Index() < lastIndex {
			return refuseTransiently(errcode.TableIsReadOnly, "entry %d is not committed yet", lastIndex), false
		}
		return g.answerSurvey(request, reserved), true
	})
}

func (g *Group) answerSurvey(request *Survey, reserved map[schema.BlockID]bool) Reply {
	if refusal, isRefused := g.getInsertRefusal(); isRefused && len(request.RoutingIDs) > 0 {
		return refusal
	}
	m := g.manifest
	state := &ShardState{Read: m.GetReadState(g.config.Shard), DropVersion: m.Placement.DropVersion, Grant: m.Placement.GetGrant(request.From)}
	if request.From == g.config.Shard && request.Fence != 0 && !g.lacksAssignments() {
		state.History = &History{Epochs: slices.Clone(m.Epochs), Head: m.Head, RebuiltIn: m.RebuiltIn}
	}
	for _, routingID := range request.RoutingIDs {
		route, err := g.findRoute(routingID)
		if err != nil {
			return refuseUnreadableIndex(err)
		}
		if len(route.Stored) == 0 && !reserved[routingID] {
			state.Unused = append(state.Unused, routingID)
		}
	}
	return Reply{Position: m.Head.Position, State: state}
}

var errPageEnd = errors.New("the page is complete")

func (g *Group) listRoutingIDs(request *List) Reply {
	if request.Epoch != g.leadership.epoch {
		return refuseFenced()
	}
	if refusal, isRefused := g.getInsertRefusal(); isRefused {
		return refusal
	}
	if len(g.journal.blockList) > 0 {
		return refuseTransiently(errcode.TableIsReadOnly, "the block ID index is being written")
	}
	page, keyCount := &Page{}, 0
	err := g.config.Blocks.ScanBlockWritesFrom(request.Start, func(writes []manifest.BlockWrite) error {
		key := writes[0].ID
		switch keyCount++; {
		case request.IsAssignments && key[0] != request.Start[0]:
			return errPageEnd
		case keyCount > g.config.Limits.getPageKeyCount():
			page.Next = &key
			return errPageEnd
		case !request.IsAssignments:
			page.RoutingIDs = append(page.RoutingIDs, g.selectStored(request, writes)...)
		default:
			if owner := g.manifest.FindAssignment(writes, nil).Owner; owner != 0 {
				page.RoutingIDs, page.Owners = append(page.RoutingIDs, manifest.GetRoutingKey(key)), append(page.Owners, owner)
			}
		}
		return nil
	})
	if err != nil && !errors.Is(err, errPageEnd) {
		return refuseUnreadableIndex(err)
	}
	return Reply{Position: g.manifest.Head.Position, Page: page}
}

func (g *Group) selectStored(request *List, writes []manifest.BlockWrite) (routingIDs []schema.BlockID) {
	p := &g.manifest.Placement
	for _, write := range g.manifest.ListLiveWrites(writes) {
		routingID := p.Shards.GetRoutingID(g.config.Shard, write.ID, write.BlockIdentity)
		// A repair has replaced the grants of the rows before it.
		isKnown := write.Position.Index > p.RepairedAt && request.History.HasGrant(write.Grant)
		home := p.Shards.GetHome(routingID)
		if p.NeedsClaim(g.config.Shard, write.Position.Index) {
			home = 0
		}
		if routingID != (schema.BlockID{}) && !isKnown && request.Home == home {
			routingIDs = append(routingIDs, routingID)
		}
	}
	return slices.Compact(routingIDs)
}
