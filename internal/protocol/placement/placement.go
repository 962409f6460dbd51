// Package placement keeps the assignments of a table's homes in agreement with the rows that its shards store.
//
// A leader runs each procedure as a sequence of requests to the leaders of the shards, including its own. The caller
// supplies their transport, so the package has no I/O, clock or goroutine. A procedure that fails can be run again, and
// one that outlives its epoch logs nothing. docs/placement.md states the rules.
package placement

import (
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// maxSurveyCalls bounds the calls that one attempt wastes while shards are still starting.
const maxSurveyCalls = 64

// Leader is the leader of Shard in Epoch.
type Leader struct {
	Shard  int
	Shards manifest.ShardLayout
	Epoch  manifest.Epoch
	// Submit makes the calls, in any order, and returns one reply for each.
	Submit func(calls []replication.Call) []replication.Reply

	audited survey // The answers that an unfinished audit has.
}

// survey holds the reply of each shard, by its number. One without a State is absent.
type survey map[int]replication.Reply

func checkReply(shard int, reply replication.Reply) error {
	if reply.Outcome != replication.Done {
		return fmt.Errorf("shard %d: %s", shard, reply.Message)
	}
	return nil
}

func (l *Leader) call(shard int, request replication.Request) (replication.Reply, error) {
	reply := l.Submit([]replication.Call{{Shard: shard, Request: request}})[0]
	return reply, checkReply(shard, reply)
}

func (l *Leader) amend(request replication.Amend) error {
	request.Epoch = l.Epoch
	_, err := l.call(l.Shard, replication.Request{Amend: &request})
	return err
}

// completeSurvey asks the shards of which answers has no reply.
func (l *Leader) completeSurvey(answers survey, createRequest func(shard int) *replication.Survey) (err error) {
	var calls []replication.Call
	for offset := range l.Shards.Count {
		if shard := (l.Shard-1+offset)%l.Shards.Count + 1; answers[shard].State == nil {
			calls = append(calls, replication.Call{Shard: shard, Request: replication.Request{Survey: createRequest(shard)}})
		}
	}
	for batch := range slices.Chunk(calls, maxSurveyCalls) {
		for index, reply := range l.Submit(batch) {
			answers[batch[index].Shard] = reply
			if err == nil {
				err = checkReply(batch[index].Shard, reply)
			}
		}
		if err != nil {
			break
		}
	}
	return err
}

func (s survey) listSources() (sources []manifest.ShardPosition) {
	for shard := 1; shard <= len(s); shard++ {
		sources = append(sources, manifest.ShardPosition{Shard: shard, Position: s[shard].Position})
	}
	return sources
}

// visitPages calls visit with each reply to request that has routing IDs.
func (l *Leader) visitPages(shard int, request replication.List, visit func(replication.Reply) error) error {
	for start := new(request.Start); start != nil; {
		request.Start = *start
		reply, err := l.call(shard, replication.Request{List: new(request)})
		if err == nil && len(reply.Page.RoutingIDs) > 0 {
			err = visit(reply)
		}
		if err != nil {
			return err
		}
		start = reply.Page.Next
	}
	return nil
}

// PlanAssignments returns one call for each home of routingIDs, which proposes owner.
func PlanAssignments(shards manifest.ShardLayout, owner int, routingIDs []schema.BlockID) (calls []replication.Call) {
	requests := map[int]*replication.Assign{}
	for _, routingID := range routingIDs {
		home := shards.GetHome(routingID)
		if requests[home] == nil {
			requests[home] = &replication.Assign{Owner: owner}
			calls = append(calls, replication.Call{Shard: home, Request: replication.Request{Assign: requests[home]}})
		}
		requests[home].RoutingIDs = append(requests[home].RoutingIDs, routingID)
	}
	return calls
}
