package engine

import (
	"context"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/takeover"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

// This file applies package takeover to the duties of which one attempt can outlast many steps. A running attempt counts as progress,
// or every candidate would join a long archive, and repeat its work. The repeat of a failed attempt does not: its node can lack a link.

const (
	longDutyStep    = 5 * time.Second
	dutyCallTimeout = time.Second

	archiveDuty = "archive"
	deletesDuty = "deletes"
)

// longDuty identifies a duty on one table.
type longDuty struct{ Kind, TableUUID string }

// isDutyRunningMethod reports whether the node is between beginDuty and its end, and its last attempt has not failed.
var isDutyRunningMethod = peer.NewMethod[longDuty, bool]("engine.isDutyRunning")

func (e *Engine) handleIsDutyRunning(_ context.Context, duty *longDuty) (*bool, error) {
	_, isRunning := e.runningDuties.Load(*duty)
	_, hasFailed := e.failedDuties.Load(*duty)
	return new(isRunning && !hasFailed), nil
}

// recordDutyResult follows an attempt. A timeout only ends the wait for long work, and must be passed as nil.
func (e *Engine) recordDutyResult(duty longDuty, err error) {
	if e.failedDuties.Delete(duty); err != nil {
		e.failedDuties.Store(duty, nil)
	}
}

// beginDuty precedes an attempt. A node runs at most one of each duty at a time.
func (e *Engine) beginDuty(duty longDuty) (end func()) {
	e.runningDuties.Store(duty, nil)
	return func() { e.runningDuties.Delete(duty) }
}

func (e *Engine) getDutyRank() takeover.Rank {
	return takeover.GetClusterRank(e.config.Topology, e.node.Name)
}

// isDutyTaken reports whether this node, whose turn has come, leaves duty to another candidate that runs it. Rank 0 never does.
func (e *Engine) isDutyTaken(ctx context.Context, duty longDuty) bool {
	if e.getDutyRank() == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, dutyCallTimeout)
	defer cancel()
	candidates := takeover.ListCandidates(e.config.Topology)
	isRunning := make([]bool, len(candidates))
	wait.RunAll(len(candidates), len(candidates), func(index int) error {
		answer, err := isDutyRunningMethod.Call(ctx, e.config.PeerClient, candidates[index].Name, &duty)
		isRunning[index] = err == nil && *answer
		return nil
	})
	return slices.Contains(isRunning, true)
}
