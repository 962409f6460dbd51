package shardtest

import (
	"context"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/replica/recovery"
)

// RunSalvageCommand applies action to the held inserts with ids, or to all if there are none, as `lodestone salvage` does.
func (s *Shard) RunSalvageCommand(ctx context.Context, action recovery.Action, ids ...string) (recovery.CommandResult, error) {
	command := recovery.Command{TableUUID: Table.UUID, Action: action, PeerClient: s.peers, IsSelected: func(insert recovery.HeldInsert) bool {
		return len(ids) == 0 || slices.Contains(ids, insert.ID)
	}}
	for _, r := range s.Replicas {
		command.NodeNames = append(command.NodeNames, r.Name)
	}
	return command.Run(ctx)
}

// ListHeld waits until every replica has ended its salvage, and returns the held inserts.
func (s *Shard) ListHeld() []recovery.HeldInsert { return s.waitForSalvageCommand(recovery.List).Held }

// ReplayHeld replays every held insert, and returns those that remain.
func (s *Shard) ReplayHeld() []recovery.HeldInsert {
	return s.waitForSalvageCommand(recovery.Replay).Held
}

// DiscardHeld discards every held insert, and returns them.
func (s *Shard) DiscardHeld() []recovery.HeldInsert {
	return s.waitForSalvageCommand(recovery.Discard).Resolved
}

func (s *Shard) waitForSalvageCommand(action recovery.Action) (result recovery.CommandResult) {
	s.Sync()
	s.WaitUntil(fmt.Sprintf("the salvage command %s succeeds", action), func(ctx context.Context) (err error) {
		result, err = s.RunSalvageCommand(ctx, action)
		return err
	})
	return result
}
