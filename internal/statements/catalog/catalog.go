// Package catalog keeps each node's copy of the databases and tables, and executes DDL.
//
// The catalog is the record map of one more replicated group, hosted by shard 1. Package ddl decides what goes
// into it; this package does the I/O.
//
// Every node persists the final catalog, never moves backwards, and resolves names from that copy without
// waiting. Only a name that the copy lacks is confirmed with the leader of the catalog group, so an outage gives
// a retryable error and never an unknown table.
//
// A statement commits a catalog entry by compare-and-swap, makes every reachable node fetch it, and submits its
// operations to the table's groups. If the issuing node dies, the others learn the entry from their long poll,
// each group's own replicas submit the operations, and shard 1 prunes them. Nodes exchange deltas, and an idle
// node sends one request every pollTimeout, whatever the number of tables.
package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// Host runs the replicas of this node. *replica.Host implements it.
type Host interface {
	StartGroup(tableUUID string, options replica.StartOptions) error
	SetCatalog(confirm replica.ConfirmTable)
	RemoveGroup(tableUUID string) error
	ListGroups() []string
	GetRecords(tableUUID string) (records shard.Records, changed <-chan struct{}, err error)
}

// Groups reaches the leader of any group. *shard.Client implements it.
type Groups interface {
	ApplyChange(ctx context.Context, group manifest.GroupID, change manifest.Change) (applied bool, err error)
	ReadRecords(ctx context.Context, group manifest.GroupID, knownVersion uint64) (shard.Records, error)
}

// Config holds the dependencies of a Catalog.
type Config struct {
	Topology   *topology.Topology
	NodeName   string
	FS         vfs.FS // Nil means the file system of the host.
	Directory  string // The data directory of the node.
	PeerClient *peer.Client
	PeerServer *peer.Server // Open registers the handlers of the catalog.
	Host       Host
	Shards     Groups
	Logger     *slog.Logger // Nil means slog.Default.
}

// Catalog is one node's view of the catalog. It is safe for concurrent use.
type Catalog struct {
	config      Config
	environment environment
	node        topology.Node

	current atomic.Pointer[localCopy]
	// isConfirmed says that, since the process started, current was at least as new as the catalog group once.
	isConfirmed atomic.Bool
	// hasCaughtUp is closed after the first attempt to fetch the DDL that this node missed while it was down.
	hasCaughtUp chan struct{}

	// installMutex serializes changes of current with their effects on the disk and the host, and guards these.
	installMutex     sync.Mutex
	persistedVersion uint64
	groupOptions     map[string]replica.StartOptions // What each group of this node was last started with.
	installError     error                           // Why the disk or the host lags behind current.

	commitSlot chan struct{} // Held while committing an entry, so that a node does not conflict with itself.

	ctx        context.Context // Ends with Close.
	cancel     context.CancelFunc
	background sync.WaitGroup
}

// Open loads the persisted catalog, starts the groups of this node, and follows the catalog in the background.
func Open(config Config) (*Catalog, error) {
	c, err := load(config, serverEnvironment{config.PeerClient})
	if err != nil {
		return nil, err
	}
	fetchMethod.Handle(config.PeerServer, c.handleFetch)
	notifyMethod.Handle(config.PeerServer, c.handleNotify)
	config.Host.SetCatalog(func(ctx context.Context, tableUUID string) (*manifest.Table, error) {
		state, err := c.confirm(ctx)
		if err != nil {
			return nil, err
		}
		if table := state.FindTableByUUID(tableUUID); table != nil {
			return table.GetGroupTable(c.node.Shard), nil
		}
		return nil, errcode.New(errcode.UnknownTable, "the catalog has no table %s", tableUUID)
	})
	c.startFollowing()
	return c, nil
}

func load(config Config, environment environment) (*Catalog, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.FS == nil {
		config.FS = vfs.Default
	}
	c := &Catalog{
		config: config, environment: environment, hasCaughtUp: make(chan struct{}),
		groupOptions: map[string]replica.StartOptions{}, commitSlot: make(chan struct{}, 1),
	}
	c.node, _ = config.Topology.FindNode(config.NodeName)
	records, err := readFile(config.FS, config.Directory)
	if errors.Is(err, manifest.ErrCorrupt) {
		config.Logger.Warn("fetching the catalog again", "error", err)
	} else if err != nil {
		return nil, fmt.Errorf("read the catalog in %s: %w", config.Directory, err)
	}
	state, err := ddl.Decode(records, nil)
	if err != nil {
		return nil, err
	}
	c.current.Store(newLocalCopy(state))
	c.persistedVersion = state.Version
	if c.isCatalogReplica() {
		// An empty catalog group is harmless: it confirms nothing until it has adopted the copies of the nodes.
		if err := config.Host.StartGroup(manifest.CatalogUUID, replica.StartOptions{IsNew: true}); err != nil {
			return nil, fmt.Errorf("start the catalog group: %w", err)
		}
	}
	c.applyEffects(state, state)
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c, nil
}

func (c *Catalog) startFollowing() {
	c.background.Go(c.confirmAtStart)
	c.background.Go(c.pollForChanges)
	c.background.Go(c.driveLocalGroups)
	if c.isCatalogReplica() {
		c.background.Go(c.watchCatalogGroup)
		c.background.Go(c.pruneAbandonedOperations)
	}
}

// Close stops the background work. The host stays open.
func (c *Catalog) Close() {
	c.cancel()
	c.background.Wait()
}

func (c *Catalog) isCatalogReplica() bool { return c.node.Shard == manifest.CatalogGroup.Shard }

// GetState returns this node's copy of the catalog, without waiting.
func (c *Catalog) GetState() *ddl.State { return c.current.Load().state }

// ListTables returns the stored tables of this node's copy, without waiting.
func (c *Catalog) ListTables() []*schema.Table { return c.GetState().ListStoredTables() }

// IsReady reports whether this process has confirmed its copy with the catalog group.
func (c *Catalog) IsReady() bool { return c.isConfirmed.Load() }

// Resolve returns the stored table with the given name. It follows a Distributed table to its target.
func (c *Catalog) Resolve(ctx context.Context, database, name string) (*schema.Table, error) {
	return Lookup(ctx, c, func(state *ddl.State) (*schema.Table, error) {
		return state.Resolve(ddl.Qualify(sql.TableName{Name: name}, database))
	})
}

// Lookup calls find on this node's copy. If find reports an unknown database or table, Lookup calls it again on a
// confirmed catalog, or returns a retryable error if there is none.
func Lookup[T any](ctx context.Context, c *Catalog, find func(*ddl.State) (T, error)) (T, error) {
	c.waitForCatchUp(ctx)
	result, err := find(c.GetState())
	if !errcode.Is(err, errcode.UnknownDatabase) && !errcode.Is(err, errcode.UnknownTable) {
		return result, err
	}
	state, err := c.ConfirmAfterError(ctx, err)
	if err != nil {
		return result, err
	}
	return find(state)
}

// ConfirmAfterError returns a confirmed catalog, with which to repeat a step that failed with nameError on this node's
// copy. Without one it returns a retryable error, because the copy can lack DDL that has succeeded.
func (c *Catalog) ConfirmAfterError(ctx context.Context, nameError error) (*ddl.State, error) {
	state, err := c.confirmWithRetries(ctx)
	if err != nil {
		return nil, errcode.New(errcode.TableIsReadOnly, "the catalog is unavailable, so this node cannot confirm that %q: %w", nameError.Error(), err)
	}
	return state, nil
}

// GetListableState returns this node's copy for a listing of databases or tables. It fails with a retryable error
// if the node has no copy yet, which would list nothing.
func (c *Catalog) GetListableState(ctx context.Context) (*ddl.State, error) {
	c.waitForCatchUp(ctx)
	if c.GetState().Version == 0 {
		if _, err := c.confirmWithRetries(ctx); err != nil {
			return c.GetState(), errcode.New(errcode.TableIsReadOnly, "this node has not received the catalog yet: %w", err)
		}
	}
	return c.GetState(), nil
}

// waitForCatchUp waits only in the first moments of the process, for at most twice confirmTimeout.
func (c *Catalog) waitForCatchUp(ctx context.Context) {
	select {
	case <-c.hasCaughtUp:
	case <-ctx.Done():
	}
}
