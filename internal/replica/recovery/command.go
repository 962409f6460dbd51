package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

// Command is an operator's action on the held inserts of one group. It can run on any node, and can be repeated.
type Command struct {
	PeerClient *peer.Client
	TableUUID  string
	NodeNames  []string // The replicas of the group.
	Action     Action
	IsSelected func(HeldInsert) bool
	// RecordDiscard, if not nil, precedes a discard, and returns its manifest.Discard.Marker, or 0.
	RecordDiscard func() (marker uint64, _ error)
}

// CommandResult has only selected inserts, in the order of their IDs.
type CommandResult struct {
	Resolved []HeldInsert // Those that the command has replayed or discarded.
	Held     []HeldInsert
}

// replicaAnswer is the answer to one HeldRequest.
type replicaAnswer struct {
	pendingCount int
	inserts      []HeldInsert
	err          error
}

// Run returns what it knows, even with an error.
func (c Command) Run(ctx context.Context) (result CommandResult, err error) {
	answers := c.askReplicas(ctx, HeldRequest{Action: List})
	result.Held, err = c.mergeAnswers(answers)
	if c.Action == List || len(result.Held) == 0 {
		return result, err
	}
	var ids []string
	for _, insert := range result.Held {
		ids = append(ids, insert.ID)
	}
	var discardMarker uint64
	if c.Action == Discard {
		if err := c.checkCanDiscard(answers); err != nil {
			return result, err
		}
		if c.RecordDiscard != nil {
			if discardMarker, err = c.RecordDiscard(); err != nil {
				return result, fmt.Errorf("nothing was discarded: %w", err)
			}
		}
	} else {
		// The replica with the most shares of an insert goes first, so that one entry has them all.
		for _, nodeName := range c.NodeNames {
			var firstIDs []string
			for _, insert := range result.Held {
				if insert.Nodes[0] == nodeName {
					firstIDs = append(firstIDs, insert.ID)
				}
			}
			if firstIDs == nil {
				continue
			}
			if err := c.askReplica(ctx, nodeName, HeldRequest{Action: c.Action, IDs: firstIDs}).err; err != nil {
				return result, err
			}
		}
	}
	selected := result.Held
	finalAnswers := c.askReplicas(ctx, HeldRequest{Action: c.Action, IDs: ids})
	for index, answer := range finalAnswers {
		if answer.err != nil { // Its inserts can still be held.
			finalAnswers[index].inserts = answers[index].inserts
		}
	}
	result.Held, err = c.mergeAnswers(finalAnswers)
	result.Resolved = slices.DeleteFunc(selected, func(insert HeldInsert) bool {
		_, isHeld := slices.BinarySearchFunc(result.Held, insert, compareIDs)
		return isHeld
	})
	if discardMarker != 0 {
		err = errors.Join(err, c.sendDiscardMarker(ctx, discardMarker, finalAnswers))
	}
	return result, err
}

// sendDiscardMarker follows the discard that has given answers. It fails if no replica stores marker.
func (c Command) sendDiscardMarker(ctx context.Context, marker uint64, answers []replicaAnswer) (err error) {
	request := HeldRequest{Action: Discard, DiscardMarker: marker}
	for replica, answer := range answers {
		if answer.err == nil {
			request.DiscardedBy = request.DiscardedBy.With(replica)
		}
	}
	for _, answer := range c.askReplicas(ctx, request) {
		if answer.err == nil {
			return nil
		}
		err = errors.Join(err, answer.err)
	}
	return fmt.Errorf("no replica has recorded the end of the discard, so a later salvage can hold earlier inserts: %w", err)
}

// checkCanDiscard fails if a replica can have a file that it has not judged. It could write a discarded insert from that file.
func (c Command) checkCanDiscard(answers []replicaAnswer) error {
	for index, answer := range answers {
		if answer.err != nil {
			return errcode.New(errcode.Unfinished, "nothing was discarded, because that needs every replica of the shard; "+
				"start the node, on an empty disk if its own is lost: %w", answer.err)
		}
		if answer.pendingCount > 0 {
			return errcode.New(errcode.Unfinished, "nothing was discarded, because %s is still salvaging %d files: "+
				"repeat the command once `lodestone status` no longer shows it as catching up", c.NodeNames[index], answer.pendingCount)
		}
	}
	return nil
}

func (c Command) askReplicas(ctx context.Context, request HeldRequest) []replicaAnswer {
	answers := make([]replicaAnswer, len(c.NodeNames))
	var calls sync.WaitGroup
	for index, nodeName := range c.NodeNames {
		calls.Go(func() { answers[index] = c.askReplica(ctx, nodeName, request) })
	}
	calls.Wait()
	return answers
}

func (c Command) askReplica(ctx context.Context, nodeName string, request HeldRequest) (answer replicaAnswer) {
	request.Table = c.TableUUID
	stream, err := HeldMethod.Open(ctx, c.PeerClient, nodeName, &request)
	if err == nil {
		defer stream.Close()
		err = stream.Receive(&answer.pendingCount)
	}
	for err == nil {
		var insert HeldInsert
		if err = stream.Receive(&insert); errors.Is(err, io.EOF) {
			return answer
		}
		insert.Nodes = []string{nodeName}
		answer.inserts = append(answer.inserts, insert)
	}
	return replicaAnswer{err: fmt.Errorf("%s: %w", nodeName, err)}
}

func compareIDs(a, b HeldInsert) int { return cmp.Compare(a.ID, b.ID) }

// mergeAnswers returns each selected insert once, with the shares of all replicas. The first of its nodes has the most shares.
func (c Command) mergeAnswers(answers []replicaAnswer) (_ []HeldInsert, err error) {
	var copies []HeldInsert
	for _, answer := range answers {
		copies, err = append(copies, answer.inserts...), errors.Join(err, answer.err)
	}
	slices.SortStableFunc(copies, func(a, b HeldInsert) int { return cmp.Compare(len(b.Shares), len(a.Shares)) })
	insertsByID := map[string]HeldInsert{}
	for _, insert := range copies {
		merged, isKnown := insertsByID[insert.ID]
		if !isKnown {
			merged = insert
			merged.Shares, merged.Nodes = nil, nil
		}
		if unlogged := replay.MakeReasonList(replay.Unlogged); merged.Reason.Includes(unlogged) && insert.CanReplay && !insert.Reason.Includes(unlogged) {
			merged.Reason = merged.Reason.MergeLoggedCopy(insert.Reason)
		}
		for _, share := range insert.Shares {
			if !slices.ContainsFunc(merged.Shares, func(other HeldShare) bool { return other.PartitionID == share.PartitionID }) {
				merged.Shares = append(merged.Shares, share)
			}
		}
		merged.Nodes = slices.Compact(append(merged.Nodes, insert.Nodes...))
		insertsByID[insert.ID] = merged
	}
	return slices.DeleteFunc(slices.SortedFunc(maps.Values(insertsByID), compareIDs), func(insert HeldInsert) bool { return !c.IsSelected(insert) }), err
}
