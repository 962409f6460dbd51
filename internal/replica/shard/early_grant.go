package shard

import (
	"context"
	"sync/atomic"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/placement"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// EarlyGrant asks the home of a routing ID for a grant while the rows of its insert still arrive. The ticket that must
// precede the grant names only the ID, and the reservation of the insert replaces it.
type EarlyGrant struct {
	client *Client
	group  manifest.GroupID // Of the proposed owner.
	call   replication.Call

	ticket             manifest.Ticket   // Valid once reserved is closed. It is zero after a refusal.
	reply              replication.Reply // Valid once answered is closed.
	reserved, answered chan struct{}
	isReplaced         atomic.Bool
}

// StartEarlyGrant proposes owner. It returns nil if no grant is needed, or the home is slow. The caller must call Release.
func (c *Client) StartEarlyGrant(table *schema.Table, owner int, routingID schema.BlockID) *EarlyGrant {
	call := placement.PlanAssignments(manifest.GetShardLayout(table), owner, []schema.BlockID{routingID})[0]
	health := c.getHealth(table.UUID)
	if call.Shard == owner || health.isAvoided(call.Shard) {
		return nil
	}
	call.Request.Assign.IsEarly = true
	g := &EarlyGrant{
		client: c, group: manifest.GroupID{Table: table.UUID, Shard: owner}, call: call,
		reserved: make(chan struct{}), answered: make(chan struct{}),
	}
	go func() {
		defer close(g.answered)
		ctx, cancel := context.WithTimeout(context.Background(), health.getCallTimeout())
		defer cancel()
		block := Block{ID: routingID, BlockIdentity: manifest.BlockIdentity{RoutingID: routingID}}
		g.reply = c.submit(ctx, g.group, replication.Request{Reserve: &replication.Reserve{TableVersion: table.Version, Blocks: []Block{block}}})
		g.ticket = g.reply.Ticket
		close(g.reserved)
		if g.reply.Outcome == replication.Done {
			g.reply = health.requestGrant(context.Background(), call, health.getCallTimeout())
		}
	}()
	return g
}

// GetOwner returns the owner that the home has named so far, or else the proposed one.
func (g *EarlyGrant) GetOwner() int {
	if g.isAnswered() && len(g.reply.Owners) > 0 && !g.client.getHealth(g.group.Table).isAvoided(g.reply.Owners[0]) {
		return g.reply.Owners[0]
	}
	return g.group.Shard
}

func (g *EarlyGrant) isAnswered() bool {
	select {
	case <-g.answered:
		return true
	default:
		return false
	}
}

// Release closes the ticket in the background, unless a reservation has replaced it.
func (g *EarlyGrant) Release() {
	if g.isReplaced.Load() {
		return
	}
	go func() {
		if <-g.reserved; g.ticket != (manifest.Ticket{}) {
			g.client.submit(context.Background(), g.group, replication.Request{Release: &g.ticket})
		}
	}()
}

// reserve begins an attempt. Only the first can use the early grants, because they hold for one ticket.
func (i *insertRun) reserve(ctx context.Context) replication.Reply {
	request, grants := *i.decisions.Reserve(), map[schema.BlockID]*EarlyGrant{}
	for _, index := range i.blockIndexes {
		if g := i.EarlyGrants[index]; g != nil && g.group == i.group && !g.isReplaced.Load() {
			if <-g.reserved; g.ticket != (manifest.Ticket{}) {
				request.Replaces, grants[i.Blocks[index].RoutingID] = append(request.Replaces, g.ticket), g
			}
		}
	}
	reservation := i.submit(ctx, i.group, replication.Request{Reserve: &request})
	if !reservation.HasReplaced {
		clear(grants)
	}
	for _, g := range grants {
		g.isReplaced.Store(true)
	}
	i.earlyGrants = grants
	return reservation
}
