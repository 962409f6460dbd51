package shard

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// canHandOffAll reports whether every block of the run for which isSelected holds can be written as a pending insert.
func (i *insertRun) canHandOffAll(isSelected func(Block) bool) bool {
	return i.CanHandOff != nil && !slices.ContainsFunc(i.blockIndexes, func(index int) bool {
		return i.Blocks[index].IsRouted() && isSelected(i.Blocks[index]) && !i.CanHandOff[index]
	})
}

// grantRound is the calls of one attempt to the homes of its blocks.
type grantRound struct {
	calls     []*grantCall
	isAwaited map[schema.BlockID]bool // The routing IDs whose answers have not been handled.
	running   sync.WaitGroup
}

type grantCall struct {
	replication.Call
	reply replication.Reply
}

func (r *grantRound) startCall(call replication.Call, getReply func() replication.Reply) {
	started := &grantCall{Call: call}
	r.calls = append(r.calls, started)
	for _, routingID := range call.Request.Assign.RoutingIDs {
		r.isAwaited[routingID] = true
	}
	r.running.Go(func() { started.reply = getReply() })
}

func (i *insertRun) startGrantRound(ctx context.Context, reservation replication.Reply) *grantRound {
	round := &grantRound{isAwaited: map[schema.BlockID]bool{}}
	for _, call := range i.decisions.PlanAssignments(reservation) {
		canHandOff := i.canHandOffAll(func(block Block) bool { return i.shards.GetHome(block.RoutingID) == call.Shard })
		request := call.Request.Assign
		request.RoutingIDs = slices.DeleteFunc(request.RoutingIDs, func(routingID schema.BlockID) bool {
			// An early grant has the short timeout of an insert that can be handed off.
			switch early := i.earlyGrants[routingID]; {
			case early == nil || !canHandOff:
				return false
			case early.isAnswered():
				i.decisions.HandleAssignment(reservation, early.call, early.reply)
				return early.reply.Outcome == replication.Done
			default:
				round.startCall(early.call, func() replication.Reply { <-early.answered; return early.reply })
				return true
			}
		})
		timeout := writeRetryWindow + discoveryTimeout
		if canHandOff {
			timeout = i.health.getCallTimeout()
		}
		isSkipped := canHandOff && (slices.Contains(i.failedShards, call.Shard) || i.health.isAvoided(call.Shard))
		if len(request.RoutingIDs) > 0 && !isSkipped {
			round.startCall(call, func() replication.Reply { return i.health.requestGrant(ctx, call, timeout) })
		}
	}
	return round
}

func (h *tableHealth) requestGrant(ctx context.Context, call replication.Call, timeout time.Duration) replication.Reply {
	callContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for deadline := time.Now().Add(writeRetryWindow); ; {
		start := time.Now()
		reply := h.client.submit(callContext, manifest.GroupID{Table: h.tableUUID, Shard: call.Shard}, call.Request)
		isDone := reply.Outcome == replication.Done
		if isDone || !waitToRetry(callContext, reply, deadline) {
			if ctx.Err() == nil && (!isDone || reply.Position.Index != 0) {
				h.recordEntry(call.Shard, isDone, time.Since(start))
			}
			return reply
		}
	}
}

func (i *insertRun) finishGrantRound(reservation replication.Reply, round *grantRound) {
	round.running.Wait()
	clear(round.isAwaited)
	for _, call := range round.calls {
		i.decisions.HandleAssignment(reservation, call.Call, call.reply)
		if message := call.reply.Message; message != "" {
			i.displacementCause = fmt.Sprintf("shard %d, which remembers its block ID, did not answer: %s", call.Shard, message)
		}
	}
}

// isUnplaced reports whether the shard stores no routed block, because it has an audit or a repair to finish.
func isUnplaced(reservation replication.Reply) bool {
	return slices.ContainsFunc(reservation.Verdicts, func(v manifest.Verdict) bool { return v.Kind == manifest.ForeignBlock && v.Owner == 0 })
}

// waitsForPlacement reports whether the run should try again, since that usually takes moments.
func (i *insertRun) waitsForPlacement() bool {
	i.displacementCause = "the shard is comparing its block IDs with every other shard"
	if !i.canHandOffAll(func(Block) bool { return true }) {
		return time.Since(i.startedAt) < writeRetryWindow/2
	}
	if !i.health.isAvoided(i.shard) && time.Since(i.startedAt) < i.health.getCallTimeout()*3/4 {
		return true
	}
	i.health.recordEntry(i.shard, false, 0)
	return false
}

// settleDisplaced sends each block that this shard may not store to its owner, or else hands it off.
func (i *insertRun) settleDisplaced(ctx context.Context, reservation replication.Reply, round *grantRound) {
	redirected := map[int][]int{}
	for _, displaced := range i.decisions.ListDisplaced(reservation) {
		index, owner := i.blockIndexes[displaced.Block], displaced.Owner
		canHandOff := i.CanHandOff != nil && i.CanHandOff[index]
		isOwnerUsable := owner != 0 && i.count+1 < maxHopCount && !slices.Contains(i.failedShards, owner) &&
			(!canHandOff || !i.health.isAvoided(owner)) && (!i.SkipsFailedOwners || !i.HasFailed(manifest.GroupID{Table: i.Table.UUID, Shard: owner}))
		switch {
		case round.isAwaited[i.Blocks[index].RoutingID]:
		case isOwnerUsable:
			i.decisions.Exclude(displaced.Block)
			i.isRedirected[displaced.Block], redirected[owner] = true, append(redirected[owner], index)
			i.mayBeSaved[index] = i.mayBeSaved[index] || i.decisions.IsUnknown()
		case canHandOff:
			i.decisions.HandOff(reservation, displaced.Block)
		case owner != 0:
			i.displacementCause = fmt.Sprintf("its block ID belongs to shard %d, which is unavailable", owner)
		}
	}
	for owner, blockIndexes := range redirected {
		redirectedInserts.Add(float64(len(blockIndexes)))
		i.hops.Go(func() {
			i.runHop(ctx, hop{shard: owner, blockIndexes: blockIndexes, count: i.count + 1, failedShards: i.failedShards})
		})
	}
}

func (i *insertRun) refuseDisplaced() replication.Reply {
	return replication.Reply{Outcome: replication.Refused, Code: errcode.TableIsReadOnly, Message: i.displacementCause, IsTransient: true}
}
