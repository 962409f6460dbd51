// Package streams reads the progress of streams, runs the statements that move, skip and resume them, and moves them off a
// shard that lags. Package stream has the rules, and package ingest writes the batches.
package streams

import (
	"context"
	"log/slog"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/stream"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/catalog"
)

// Service is safe for concurrent use.
type Service struct {
	Shard   int // Of this node.
	Catalog *catalog.Catalog
	Host    *replica.Host
	Shards  *shard.Client
	Logger  *slog.Logger
}

// Status describes one stream.
type Status struct {
	Name string
	stream.Progress
}

func listShards(table *schema.Table) []int {
	shards := make([]int, table.ShardCount)
	for index := range shards {
		shards[index] = index + 1
	}
	return shards
}

// findTable returns the newest definition of table that this node has.
func (s *Service) findTable(table *schema.Table) (*schema.Table, error) {
	if current := s.Catalog.GetState().FindTableByUUID(table.UUID); current != nil {
		return current.Definition, nil
	}
	return nil, errcode.New(errcode.UnknownTable, "table %s has been dropped", table.GetQualifiedName())
}

// Read returns the stream of table with name, or all if that is empty. If table is from a catalog that the caller has confirmed, they have
// every batch that was acknowledged before that. It needs only the shards that have a segment of the stream.
func (s *Service) Read(ctx context.Context, table *schema.Table, name string) ([]Status, error) {
	streams, shards, selector := table.GetStreamCatalog(), listShards(table), stream.Selector{}
	if name != "" {
		shards, selector.Names = stream.GetPlacement(streams, name).ListShards(), []string{name}
	}
	snapshots, err := s.Shards.ReadStreamsOfShards(ctx, table.UUID, shards, selector)
	if err != nil {
		return nil, err
	}
	var statuses []Status
	for _, listed := range stream.ListNames(streams, snapshots) {
		if name == "" || listed == name {
			statuses = append(statuses, Status{Name: listed, Progress: stream.GetProgress(streams, listed, snapshots)})
		}
	}
	return statuses, nil
}
