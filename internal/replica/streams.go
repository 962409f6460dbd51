package replica

import (
	"fmt"

	"lodestone.example/lodestone.git/internal/protocol/stream"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// DescribeStreams returns the unconfirmed state of the streams of a table, or nil unless this node leads its shard.
func (h *Host) DescribeStreams(tableUUID string) (snapshot *stream.Snapshot) {
	if g := h.findGroup(tableUUID); g != nil {
		g.readState(func() { snapshot = g.machine.DescribeStreams(stream.Selector{}) })
	}
	return snapshot
}

// addStreamProblems completes the status of a leader. It runs under the mutex.
func (g *group) addStreamProblems(status *shard.GroupStatus) {
	streams := g.machine.GetStreamShard()
	if !status.IsLeader || streams.Table == nil {
		return
	}
	status.StreamPause = stream.FindPause(streams.State, streams.Table)
	status.HasStreams = len(streams.State.Consumed)+len(streams.Table.Streams.Placements) > 0
	if doubled := stream.ListUnresolved(streams.Table.Streams); doubled != nil {
		status.DoubledOffsets = fmt.Sprint(doubled[:min(len(doubled), 3)])
	}
	if misplaced := streams.ListMisplaced(); misplaced != nil {
		status.MisplacedOffsets = fmt.Sprint(misplaced[:min(len(misplaced), 3)])
	}
}
