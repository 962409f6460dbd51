// Package backup runs BACKUP and RESTORE. Package protocol/backup has their rules, and docs/backups.md describes them for users.
//
// The node with the client plans a statement, and reads and writes the small objects. One replica of each shard moves the part files.
package backup

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/storage/objectstore"
)

// Config holds the dependencies of a Service.
type Config struct {
	Topology     *topology.Topology
	NodeName     string
	PeerClient   *peer.Client
	PeerServer   *peer.Server // New registers the handlers.
	Catalog      *catalog.Catalog
	Host         *replica.Host
	Shards       *shard.Client
	Destinations []*objectstore.Store
	Logger       *slog.Logger
	// ArchiveRollups makes the views that read or write a table store their rows.
	ArchiveRollups func(context.Context, *schema.Table) error
}

// Service is safe for concurrent use.
type Service struct {
	Config
	// stagingNames has the sql.TableName of each staging table of a running RESTORE of this process.
	stagingNames sync.Map
	// conditions has a *restoredConditions by table UUID.
	conditions sync.Map
}

// New returns a service and registers its handlers.
func New(config Config) *Service {
	s := &Service{Config: config}
	handleTransfer(s, uploadMethod, s.uploadShard)
	handleTransfer(s, loadMethod, s.loadShard)
	return s
}

// Request is one statement.
type Request struct {
	*sql.Backup
	Database          string // Of the session.
	AllowsDeletedRows bool
	// DDLTimeout bounds each change of the catalog, and IdleTimeout the time in which a shard makes no progress.
	DDLTimeout, IdleTimeout time.Duration
	Progress                *Progress
}

// Progress counts part files.
type Progress struct {
	// Those of the backup, and those that the statement has uploaded or downloaded. A repeated transfer counts again.
	FileCount, SizeBytes, TransferredFileCount, TransferredBytes atomic.Uint64
}

// Execute runs a statement.
func (s *Service) Execute(ctx context.Context, request Request) error {
	location, err := s.resolveLocation(request.Location)
	if err = cmp.Or(err, s.Catalog.Confirm(ctx)); err != nil {
		return err
	}
	run := &statementRun{Service: s, Request: request, location: location, seenClusterIDs: map[string]bool{}}
	if request.IsRestore {
		return run.restore(ctx)
	}
	return run.createBackup(ctx)
}

// statementRun is the state of one Request.
type statementRun struct {
	*Service
	Request
	location location
	probes   []destinationProbe // Without listings. See probeDestinations.
	// seenClusterIDs has the clusters with a record for a table of the statement.
	seenClusterIDs map[string]bool
	// reservedNames has the elements of stagingNames that belong to the statement.
	reservedNames []sql.TableName
}

func (r *statementRun) changeCatalog(ctx context.Context, statement sql.Statement) error {
	ctx, cancel := context.WithTimeout(ctx, r.DDLTimeout)
	defer cancel()
	return r.Catalog.Execute(ctx, statement, "")
}

// findTable returns a table that has at least version in this node's catalog.
func (s *Service) findTable(ctx context.Context, tableUUID string, version uint64) (*ddl.Table, error) {
	if table := s.Catalog.GetState().FindTableByUUID(tableUUID); table == nil || table.Definition.Version < version {
		if err := s.Catalog.Confirm(ctx); err != nil {
			return nil, err
		}
	}
	return getTable(s.Catalog.GetState(), tableUUID)
}
