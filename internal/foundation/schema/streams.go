package schema

// StreamCatalog is what the catalog says about the streams of a table. It is immutable. Package stream has its rules.
type StreamCatalog struct {
	// HomeShardCount is the shard count at the creation of the table, which decides the first shard of each stream for ever.
	HomeShardCount int
	// Placements has only the streams that a statement or the balancer has named.
	Placements map[string]StreamPlacement
	// Owners has the ViewScope.Label of the view that has claimed each stream. Only Null tables that share their streams claim any.
	Owners map[string]string
	// ResumedVersion is the table version of the last RESUME STREAMS, or 0.
	ResumedVersion uint64
	// LastMoveVersion is the table version at which the last handover began, or 0.
	LastMoveVersion uint64
	// NeedsRepair holds from a forced generation, which can have given up a handover, until RESUME STREAMS.
	NeedsRepair bool
}

// StreamPlacement says which shard stores each offset of a stream.
type StreamPlacement struct {
	// Segments is sorted, and begins at offset 0. Each ends where the next begins, and the last is open.
	Segments []StreamSegment
	// ReleaseVersion, if not 0, is the table version at which the handover of the open segment to TargetShard began.
	ReleaseVersion uint64
	TargetShard    int
	// StartTag is the StreamRange.Tag of the batch that ended at the start of the open segment, or 0.
	StartTag uint32
	// FirstOffset, if not nil, is the lowest offset that a shard had consumed when the stream left it. It outlives that shard's history.
	FirstOffset *uint64 `json:",omitempty"`
	// SkippedTo is the offset below which an operator has closed the stream to producers.
	SkippedTo uint64
	// Doubled holds the offsets that RESUME STREAMS has found in two shards.
	Doubled OffsetSet
	// Unresolved holds those of Doubled that no later SKIP STREAM has passed. Results are marked until then.
	Unresolved OffsetSet `json:",omitempty"`
}

// StreamSegment assigns the offsets from From to Shard.
type StreamSegment struct {
	From  uint64 `json:"from"`
	Shard int    `json:"shard"`
}

// GetStreamCatalog returns t.Streams with its HomeShardCount.
func (t *Table) GetStreamCatalog() StreamCatalog {
	streams := t.Streams
	if streams.HomeShardCount == 0 {
		streams.HomeShardCount = t.GetOriginalShardCount()
	}
	return streams
}
