package streams

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/stream"
	"lodestone.example/lodestone.git/internal/sql"
)

// pollInterval paces the reads of a shard that has yet to log a statement.
const pollInterval = 10 * time.Millisecond

var errNotLogged = errors.New("a shard has not logged it yet, or its streams are paused")

// Alter runs commands for streams. It needs only the shards that they name, except that RESUME STREAMS after --abandon-ddl needs all.
// It returns when the streams have moved, and those shards have logged the statement.
func (s *Service) Alter(ctx context.Context, name sql.TableName, commands []sql.AlterCommand) error {
	if err := s.Catalog.Confirm(ctx); err != nil {
		return err
	}
	table, err := s.Catalog.GetState().Resolve(name)
	if err := cmp.Or(err, s.Host.GetFormatVersion().Require(clusterformat.Version4, string(commands[0].Kind))); err != nil {
		return err
	}
	snapshots, readError := s.Shards.ReadStreamsOfShards(ctx, table.UUID, listNamedShards(table, commands), stream.Selector{})
	if err := s.Catalog.AlterStreams(ctx, table, commands, snapshots); err != nil {
		if readError != nil && errcode.Is(err, errcode.TableIsReadOnly) {
			return errcode.New(errcode.TableIsReadOnly, "%w: %w", err, readError)
		}
		return err
	}
	for {
		err := s.finishStatement(ctx, table, commands, slices.Collect(maps.Keys(snapshots)))
		if err == nil || errcode.Is(err, errcode.UnknownTable) {
			return err
		}
		if !wait.Sleep(ctx, pollInterval) {
			return errcode.New(errcode.Unfinished, "the statement is in the catalog, and will finish later: %w", err)
		}
	}
}

// listNamedShards returns the shards that commands affect.
func listNamedShards(table *schema.Table, commands []sql.AlterCommand) (shards []int) {
	for _, command := range commands {
		if command.Kind == sql.ResumeStreams {
			return listShards(table)
		}
		shards = append(shards, stream.GetPlacement(table.GetStreamCatalog(), command.Stream).GetOpenSegment().Shard)
		if command.Kind == sql.MoveStream && command.Target > 0 && command.Target <= uint64(table.ShardCount) {
			shards = append(shards, int(command.Target))
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// finishStatement makes one attempt to end the moves among commands, and checks that shards have logged the table's version.
func (s *Service) finishStatement(ctx context.Context, table *schema.Table, commands []sql.AlterCommand, shards []int) error {
	table, err := s.findTable(table)
	if err != nil {
		return err
	}
	snapshots, err := s.Shards.ReadStreamsOfShards(ctx, table.UUID, shards, stream.Selector{})
	if slices.ContainsFunc(commands, func(command sql.AlterCommand) bool {
		return command.Kind == sql.MoveStream && stream.GetPlacement(table.GetStreamCatalog(), command.Stream).IsReleased()
	}) {
		return cmp.Or(s.Catalog.BindStreams(ctx, table.UUID, snapshots), err, errNotLogged)
	}
	for _, snapshot := range snapshots {
		if snapshot.Version < table.Version {
			return errNotLogged
		}
	}
	return err
}
