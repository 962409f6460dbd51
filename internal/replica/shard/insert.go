package shard

import (
	"context"
	"errors"
	"io"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/insertion"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// The limits of one InsertRequest, which keep its log entry within one registry transaction.
const (
	MaxBlockCount = 2000
	MaxPartCount  = 2000
)

// VersionPassed is the error code for an insert that was planned before the table's FenceVersion, or, with
// InsertRequest.IsVersionExact, before its version.
const VersionPassed = replication.VersionPassed

// Block identifies one client insert.
type Block = manifest.Block

// Selection names a block whose rows have to be written.
type Selection = insertion.Selection

// Part is one built part: Data, or SizeBytes of File.
type Part struct {
	PartitionID  string // From Selection.GetPartition.
	RowCount     uint64
	AttemptIDSum uint64
	Blocks       []int // Indexes into InsertRequest.Blocks of the blocks that have rows in the part.
	Data         []byte
	File         io.ReaderAt
	SizeBytes    int64
}

// InsertRequest saves the rows of one or more client inserts as one log entry.
type InsertRequest struct {
	Table *schema.Table
	// Shard stores the blocks without a routing ID, and is proposed as the owner of the others.
	Shard  int
	Blocks []Block
	// PartitionIDs lists partitions of the rows. A part for one that has too many is refused before it is staged.
	PartitionIDs []string
	// CanHandOff, unless it is nil, lets another shard replace Shard. It says which blocks can become pending inserts.
	CanHandOff []bool
	// OverlapsGrants builds and stages the rows while their homes are asked. Build runs again if one has another owner.
	OverlapsGrants bool
	EarlyGrants    map[int]*EarlyGrant // By index into Blocks.
	// SkipsFailedOwners refuses a block at once if Client.HasFailed holds for its owner.
	SkipsFailedOwners bool
	// IsVersionExact refuses the insert with the code VersionPassed if the group has logged DDL after
	// Table.Version. It is for an attempt that can outlive the answer to its client.
	IsVersionExact bool
	// Build returns one part for each partition of the selected rows. It is called again after a failover
	// or a race, and concurrently for other blocks in other shards.
	// release, which can be nil, runs when the parts are no longer read, possibly after Insert returns.
	Build func(ctx context.Context, selections []Selection) (parts []Part, release func(), err error)
}

// Outcome is the result for one block. Without Err, its rows are saved.
type Outcome struct {
	Duplicate bool
	Pending   bool // The rows are not deduplicated yet.
	Err       error
}

// The errors of a block that a commit has answered.
var (
	// ErrTokenConflict says that the shard has other rows under the block ID.
	ErrTokenConflict = errcode.New(errcode.IncorrectData, "insert_deduplication_token was already used for an insert with other values")
	// ErrDetached says that the shard has the rows, but that reads do not see them.
	ErrDetached = errors.New("these rows are saved already, but detached")
)

// isAnswer reports whether err is the verdict of a commit, which also settles earlier attempts.
func isAnswer(err error) bool { return errors.Is(err, ErrTokenConflict) || errors.Is(err, ErrDetached) }

func (p *Part) getSize() int64 {
	if p.File != nil {
		return p.SizeBytes
	}
	return int64(len(p.Data))
}
