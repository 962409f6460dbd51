package engine

import (
	"context"
	"time"

	"lodestone.example/lodestone.git/internal/statements/kafka"
	"lodestone.example/lodestone.git/internal/statements/query"
)

func (e *Engine) defineKafkaConsumers() *query.VirtualTable {
	type row = kafka.Status
	hasPartition := func(s row) bool { return s.Partition >= 0 }
	return newVirtualTable(func(context.Context, query.VirtualRead) ([]row, error) { return e.kafka.ListStatuses(), nil },
		stringColumn("database", func(s row) string { return s.Database }),
		stringColumn("table", func(s row) string { return s.Table }),
		stringColumn("view", func(s row) string { return s.View }),
		stringColumn("topic", func(s row) string { return s.Topic }),
		nullableColumn(uint32Column("partition_id", func(s row) int32 { return s.Partition }), hasPartition),
		stringColumn("state", func(s row) string { return s.State }),
		uint64Column("current_offset", func(s row) uint64 { return s.Offset }),
		uint64Column("end_offset", func(s row) uint64 { return s.EndOffset }),
		uint64Column("lag", func(s row) uint64 { return s.GetLag() }),
		nullableColumn(floatColumn("seconds_to_current", func(s row) float64 { return s.SecondsToCurrent }), func(s row) bool { return s.SecondsToCurrent >= 0 }),
		uint64Column("num_messages_read", func(s row) uint64 { return s.MessageCount }),
		uint64Column("num_empty_messages", func(s row) uint64 { return s.EmptyCount }),
		uint64Column("num_bad_messages", func(s row) uint64 { return s.BadCount }),
		uint64Column("num_rows_written", func(s row) uint64 { return s.RowCount }),
		uint64Column("num_commits", func(s row) uint64 { return s.CommitCount }),
		timeColumn("last_poll_time", func(s row) time.Time { return s.LastPollTime }),
		timeColumn("last_commit_time", func(s row) time.Time { return s.LastCommitTime }),
		stringColumn("last_exception", func(s row) string { return s.Error }),
		stringColumn("action", func(s row) string { return s.Action }),
		stringColumn("stream", func(s row) string { return s.Stream }),
		uint32Column("shard", constant[row](e.node.Shard)),
	)
}

// GetKafka returns the consumers of this node, which the caller runs.
func (e *Engine) GetKafka() *kafka.Service { return e.kafka }
