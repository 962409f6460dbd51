// Package recovery performs the I/O that returns rows from outside a group's log: the salvage of files that the adopted
// history lacks, and the creation and loading of backups. Package replay makes the decisions.
//
// It reaches its replica only through Group and Files. "The mutex" in this package is the one behind Group.
package recovery

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/journal"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// Layout evaluates the expressions of a table.
type Layout interface {
	schema.Defaults
	CanPartitionKeyVary(isOmitted []bool) bool
}

// Group is the running replica. It serializes the access to Config.Machine.
type Group interface {
	// RunLocked runs visit under the mutex. visit must not deliver events to the machine.
	RunLocked(visit func())
	// WaitUntil evaluates condition under the mutex until it holds.
	WaitUntil(ctx context.Context, condition func() bool) error
	// PostAndWait returns once event has run under the mutex, and its actions have been performed.
	PostAndWait(ctx context.Context, event func()) error
	// EnqueueDiskCall runs under the mutex, where no disk call may. call sees the files of the machine's present state.
	// RunLocked, WaitUntil, PostAndWait and StartTask wait for it.
	EnqueueDiskCall(call func())
	// GetTable returns the applied schema, or nil. It runs under the mutex.
	GetTable() (*schema.Table, Layout)
	// CreateDeletes returns the selected deletes of that schema, or nil. It runs under the mutex.
	CreateDeletes(isSelected func(schema.Delete) bool) *part.Deletes
	OpenSnapshot(ctx context.Context, options part.ReadOptions) (*part.Snapshot, error)
	// StartTask and RunTask run work that ends with the group, in a new goroutine or in the caller's.
	StartTask(task func(context.Context))
	RunTask(ctx context.Context, task func(context.Context) error) error
	// RunWhileReachable cancels transfer if replica stays silent.
	RunWhileReachable(ctx context.Context, replica int, transfer func(context.Context) error) error
}

// Files is the replica's part files.
type Files interface {
	// CreateHandle returns a handle whose reads fail unless path has the content of file. The zero file matches any.
	CreateHandle(path string, file inventory.File) *part.File
	// Pin keeps served files from being deleted until Unpin. It runs under the mutex.
	Pin(files []inventory.File) []*part.File
	Unpin(files []inventory.File)
	// Verify checks every checksum of a served file, and starts its repair if it is corrupt.
	Verify(ctx context.Context, handle *part.File, throttle func(int) error) error
	// Detach durably moves the file at path into the detached directory, as reason_name.
	Detach(path, name, reason string) error
	// KeepAbandonedColumns precedes a rewrite of sources with the columns of table.
	KeepAbandonedColumns(table *schema.Table, sources ...*part.File) error
	CreateTemporaryPath() string
	CreateScratchFile(sizeBytes uint64) (merge.ScratchFile, error)
	// LimitWrites returns file with writes that fail once they would use the space that inserts, or else merges, may not.
	LimitWrites(file vfs.File, isInsert bool) vfs.File
	// Send writes the file at path to stream. Receive stores it, verified and durable, at a temporary path.
	Send(stream *peer.Stream, path string) error
	Receive(stream *peer.Stream, expected inventory.File) (path string, err error)
}

// Config describes one replica of one group.
type Config struct {
	ID          manifest.GroupID
	Replica     int // An index into NodeNames.
	NodeNames   [topology.ReplicaCount]string
	Group       Group
	Machine     *replication.Group
	Blocks      *journal.Group // Only its block ID index is read.
	Files       Files
	FS          vfs.FS
	Shards      *shard.Client
	PeerClient  *peer.Client
	MergeBudget *merge.Budget
	SpoolMemory *SpoolMemory // Of the node.
	// ReportDelivery is Host.ReportWork for the deliveries to home.
	ReportDelivery func(home int, err error)
	// ReportReview is the same for the review of held files.
	ReportReview func(err error)
	// RepeatRemoval calls remove in the background until it has deleted the directory at path.
	RepeatRemoval func(path string, remove func(context.Context) error)
	// ReportFailedDefault is the field of merge.Options.
	ReportFailedDefault func(part.FailedRow)
	Logger              *slog.Logger
	FormatVersion       clusterformat.Source

	SalvageDirectory, DetachedDirectory string // Of the table.
	DiscardListPath                     string // Of the table. See discardList.
	ShadowDirectory                     string // Of the node.
}

// groupClient has the lookups that salvage and backups share.
type groupClient struct{ Config }

func (g *groupClient) getTable() (table *schema.Table, layout Layout) {
	g.Group.RunLocked(func() { table, layout = g.Group.GetTable() })
	return table, layout
}

// CanKeyVary reports whether a default such as now() can put the rows of two attempts in different partitions. table can be nil.
func CanKeyVary(table *schema.Table, layout Layout) bool {
	return table == nil || layout.CanPartitionKeyVary(slices.Repeat([]bool{true}, len(table.Columns)))
}

func (g *groupClient) listDirectory(path string) []string {
	names, err := g.FS.List(path)
	g.logFailure("list a directory", err)
	slices.Sort(names)
	return names
}

func (g *groupClient) logFailure(operation string, err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		g.Logger.Error(operation, "error", err)
	}
}
