// Package restore restores the catalog and the groups of many tables. `lodestone restore`, SYSTEM RESTORE REPLICA and
// SYSTEM DROP REPLICA share it. Each group makes its own decision, in package replication.
package restore

import (
	"context"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/catalog"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// CatalogName stands for the catalog wherever a table is named.
const CatalogName = "(catalog)"

const (
	// groupConcurrency is high because a restore also waits for fetches, and must not delay the writes
	// of other groups meanwhile. The nodes limit their own load on etcd.
	groupConcurrency = 1024
	// The restore of one shard does not depend on the catalog. It restores that for at most optionalCatalogTimeout,
	// and waits for at most optionalCatalogWait after its own groups.
	optionalCatalogTimeout = 30 * time.Second
	optionalCatalogWait    = time.Second
	// Together these outlast the polls by which a node learns of DDL whose notification it has missed.
	catalogPollInterval = 200 * time.Millisecond
	maxAttemptCount     = 50
)

// Cluster is a node's access to the cluster.
type Cluster struct {
	Topology *topology.Topology
	Catalog  *catalog.Catalog
	Shards   *shard.Client
}

// Request selects what to restore. The catalog is always included.
type Request struct {
	SelectTables func(*ddl.State) ([]*schema.Table, error)
	Shard        int // 0 selects every shard.
	Options      shard.RestoreOptions
}

// Result is the outcome for one shard of one table, or for the catalog. A Report can accompany Err.
type Result struct {
	Table  string
	Shard  int
	Report *shard.RestoreReport
	Err    error
	// IsLossUnknown says that saved rows can be absent that Report does not count.
	IsLossUnknown bool
}

type run struct {
	Cluster
	Request
	isStarted map[string]bool // By table UUID.

	mutex      sync.Mutex // Serializes the calls of report, and guards groupCount.
	report     func(groupCount int, result *Result)
	groupCount int
}

// Restore restores the groups concurrently, and passes each result to report, one call at a time. A call without a
// result announces another groupCount. An error means that request is invalid, and that report has not been called.
func (c Cluster) Restore(ctx context.Context, request Request, report func(groupCount int, result *Result)) error {
	options := request.Options
	for _, name := range options.AssumeLost {
		if _, ok := c.Topology.FindNode(name); !ok {
			return errcode.New(errcode.BadArguments, "assume lost: the configuration has no node %q", name)
		}
	}
	if _, ok := c.Topology.FindNode(options.KeptHistory); options.KeptHistory != "" && !ok {
		return errcode.New(errcode.BadArguments, "--keep-history: the configuration has no node %q", options.KeptHistory)
	}
	if _, ok := c.Topology.FindNode(options.KeptCatalog); options.KeptCatalog != "" && (!ok || !options.AbandonDDL) {
		return errcode.New(errcode.BadArguments, "--keep-catalog %q needs --abandon-ddl, and the name of a node in the configuration", options.KeptCatalog)
	}
	if err := c.checkReleases(ctx, request); err != nil {
		return err
	}
	if err := c.checkOmittedPartitions(ctx, request); err != nil {
		return err
	}
	r := &run{Cluster: c, Request: request, isStarted: map[string]bool{}, report: report}
	// A group that is forced needs the catalog to resume, and a node without a copy would select no table.
	var catalogResult *Result
	if len(options.AssumeLost) > 0 || options.KeptHistory != "" || options.FromParts || options.AbandonDDL || options.AdoptRegistry || c.Catalog.GetState().Version == 0 {
		catalogResult = r.restoreCatalog(ctx)
	}
	tables, err := catalog.Lookup(ctx, c.Catalog, request.SelectTables)
	if err != nil && (catalogResult == nil || catalogResult.Err == nil && !catalogResult.IsLossUnknown) {
		return err
	}
	waitForCatalog := func() {}
	if catalogResult == nil {
		waitForCatalog = r.startCatalogRestore(ctx)
	} else {
		r.reportProgress(1, catalogResult)
	}
	if err != nil {
		r.reportProgress(1, &Result{Table: CatalogName, Shard: catalogResult.Shard, Err: err})
	}
	r.restoreTables(ctx, tables)
	waitForCatalog()
	// The restored catalog can have more tables. The selection fails only if its table has been dropped since.
	if tables, err := request.SelectTables(c.Catalog.GetState()); err == nil {
		r.restoreTables(ctx, tables)
	}
	// A group that had no leader before can have logged a version that the catalog must pass.
	if options.AbandonDDL && !options.DryRun && catalogResult.Err == nil {
		if result := r.restoreCatalog(ctx); result.Err != nil || result.IsLossUnknown {
			r.reportProgress(1, result)
		}
	}
	return nil
}

func (r *run) startCatalogRestore(ctx context.Context) (waitForCatalog func()) {
	done := make(chan struct{})
	if r.Shard == 0 {
		r.reportProgress(1, nil)
		go func() {
			defer close(done)
			r.reportProgress(0, r.restoreCatalog(ctx))
		}()
		return func() { <-done }
	}
	go func() {
		defer close(done)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), optionalCatalogTimeout)
		defer cancel()
		if err := r.restoreCatalog(ctx).Err; err != nil {
			slog.Warn("cannot restore the catalog", "error", err)
		}
	}()
	return func() {
		select {
		case <-done:
		case <-time.After(optionalCatalogWait):
		}
	}
}

func (r *run) restoreCatalog(ctx context.Context) *Result {
	var report *shard.RestoreReport
	var err error
	if options := r.Options; r.Shard != 0 && reflect.ValueOf(options).IsZero() {
		report, err = r.Catalog.RestoreForShard(ctx)
	} else {
		options.NotifiedShard = r.Shard
		report, err = r.Catalog.RestoreWithRelay(ctx, options)
	}
	return &Result{Table: CatalogName, Shard: report.Group.Shard, Report: report, Err: err, IsLossUnknown: report.AbandonedDDL != nil}
}

// restoreTables skips the tables of an earlier call.
func (r *run) restoreTables(ctx context.Context, tables []*schema.Table) {
	var names []string
	var groups []manifest.GroupID
	for _, table := range tables {
		for number := 1; number <= table.ShardCount && !r.isStarted[table.UUID]; number++ {
			if r.Shard == 0 || number == r.Shard {
				names, groups = append(names, table.GetQualifiedName()), append(groups, manifest.GroupID{Table: table.UUID, Shard: number})
			}
		}
		r.isStarted[table.UUID] = true
	}
	r.reportProgress(len(groups), nil)
	wait.RunAll(groupConcurrency, len(groups), func(index int) error {
		if result := r.restoreGroup(ctx, names[index], groups[index]); result.Err != nil && r.isDropped(groups[index]) {
			r.reportProgress(-1, nil)
		} else {
			r.reportProgress(0, result)
		}
		return nil
	})
}

func (r *run) isDropped(group manifest.GroupID) bool {
	return r.Catalog.GetState().IsDropped(group.Table)
}

// requestRestore ends when the table is dropped. It repeats a request that a node has refused without a report, because the
// nodes receive the creation and the drop of a table at different times.
func (r *run) requestRestore(ctx context.Context, group manifest.GroupID) (*shard.RestoreReport, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for wait.Sleep(ctx, catalogPollInterval) {
			if r.isDropped(group) {
				cancel()
			}
		}
	}()
	for attemptCount := 1; ; attemptCount++ {
		report, err := r.Shards.Restore(ctx, group, r.Options)
		if report != nil || !errcode.Is(err, errcode.TableIsReadOnly) || attemptCount == maxAttemptCount || !wait.Sleep(ctx, catalogPollInterval) {
			return report, err
		}
	}
}

func (r *run) restoreGroup(ctx context.Context, name string, group manifest.GroupID) *Result {
	report, err := r.requestRestore(ctx, group)
	// A registry that was rolled back can match the remaining replicas, so an assumed loss need not republish it.
	isLossUnknown := report == nil || report.AdoptedFrom == "" || r.hasAssumedLoss(r.Options, group.Shard) || report.IsUpperBound || r.Options.FromParts && report.Republished
	return &Result{Table: name, Shard: group.Shard, Report: report, Err: err, IsLossUnknown: isLossUnknown}
}

// hasAssumedLoss reports whether options give up a replica or a history of the shard.
func (c Cluster) hasAssumedLoss(options shard.RestoreOptions, shardNumber int) bool {
	return slices.ContainsFunc(append([]string{options.KeptHistory}, options.AssumeLost...), func(name string) bool {
		named, _ := c.Topology.FindNode(name)
		return named.Shard == shardNumber
	})
}

func (r *run) reportProgress(addedGroupCount int, result *Result) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.groupCount += addedGroupCount
	r.report(r.groupCount, result)
}
