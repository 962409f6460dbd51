package admin

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

const (
	maxRestoreRequestBytes = 1 << 20
	// restoreConcurrency is high because a restore also waits for fetches, and must not delay the writes
	// of other groups meanwhile. The nodes limit their own load on etcd.
	restoreConcurrency = 1024
)

// RestoreRequest is the body of a POST to RestorePath.
type RestoreRequest struct {
	// Table is database.name, or a name that only one database has. Empty selects every table. The catalog
	// is always included.
	Table       string   `json:"table,omitempty"`
	DryRun      bool     `json:"dry_run,omitempty"`
	AssumeLost  []string `json:"assume_lost,omitempty"`
	FromParts   bool     `json:"from_parts,omitempty"`
	VoidMissing bool     `json:"void_missing,omitempty"`
}

// RestoreEvent is one line of the response. Exactly the last line has IsLast set.
type RestoreEvent struct {
	GroupCount int           `json:"group_count"` // It grows if restoring the catalog reveals more tables.
	Group      *GroupRestore `json:"group,omitempty"`
	IsLast     bool          `json:"is_last,omitempty"`
}

func (h *Handler) serveRestore(w http.ResponseWriter, r *http.Request) {
	var request RestoreRequest
	decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRestoreRequestBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&request); err != nil {
		writeError(w, errcode.New(errcode.BadArguments, "decode the restore request: %w", err))
		return
	}
	for _, name := range request.AssumeLost {
		if _, ok := h.config.Topology.FindNode(name); !ok {
			writeError(w, errcode.New(errcode.BadArguments, "assume lost: the configuration has no node %q", name))
			return
		}
	}
	if len(request.AssumeLost) > 0 || request.FromParts || h.config.Catalog.GetState().Version == 0 {
		h.config.Catalog.BroadcastLatestCatalog(r.Context())
	}
	// A node that has just started on an empty disk would list no table. If it gets no catalog, the restore of the
	// catalog group says why.
	_, _ = h.config.Catalog.GetListableState(r.Context())
	if _, err := selectTables(h.listTables(), request.Table); err != nil {
		writeError(w, err)
		return
	}
	h.config.Logger.Info("restore requested", "table", request.Table, "dry_run", request.DryRun,
		"assume_lost", request.AssumeLost, "from_parts", request.FromParts, "void_missing", request.VoidMissing)
	w.Header().Set("Content-Type", "application/x-ndjson")
	encoder, controller := json.NewEncoder(w), http.NewResponseController(w)
	h.restoreTables(r.Context(), request, func(event RestoreEvent) {
		// A failure means that the client has gone, which cancels the context.
		if encoder.Encode(event) == nil {
			_ = controller.Flush()
		}
	})
}

// selectTables returns the catalog and the table with the given name, or everything for an empty name.
func selectTables(tables []tableIdentity, name string) ([]tableIdentity, error) {
	if name == "" {
		return tables, nil
	}
	matches := slices.DeleteFunc(slices.Clone(tables[1:]), func(table tableIdentity) bool {
		return table.name != name && !strings.HasSuffix(table.name, "."+name)
	})
	if len(matches) == 0 {
		return nil, errcode.New(errcode.UnknownTable, "this node knows no table %q that stores data", name)
	}
	if len(matches) > 1 {
		return nil, errcode.New(errcode.BadArguments, "table name %q is ambiguous: it matches %s and %s", name, matches[0].name, matches[1].name)
	}
	return []tableIdentity{tables[0], matches[0]}, nil
}

// restoreTables restores the groups concurrently. It makes the calls to report one at a time.
func (h *Handler) restoreTables(ctx context.Context, request RestoreRequest, report func(RestoreEvent)) {
	options := shard.RestoreOptions{DryRun: request.DryRun, AssumeLost: request.AssumeLost, FromParts: request.FromParts, VoidMissing: request.VoidMissing}
	isStarted, groupCount, hasFailed := map[string]bool{}, 0, false
	// The second pass covers the tables that this node learned of from the restored catalog.
	for pass := range 2 {
		if pass > 0 && !hasFailed && !request.DryRun {
			if _, err := h.config.Catalog.GetListableState(ctx); err != nil {
				groupCount++
				report(RestoreEvent{GroupCount: groupCount, Group: &GroupRestore{Table: CatalogName, Shard: manifest.CatalogGroup.Shard, Error: err.Error()}})
			}
		}
		tables, _ := selectTables(h.listTables(), request.Table) // It fails only if the table has been dropped since.
		tables = slices.DeleteFunc(tables, func(table tableIdentity) bool { return isStarted[table.uuid] })
		for _, table := range tables {
			isStarted[table.uuid] = true
			groupCount += table.shardCount
		}
		report(RestoreEvent{GroupCount: groupCount})
		var mutex sync.Mutex
		var group errgroup.Group
		group.SetLimit(restoreConcurrency)
		for _, table := range tables {
			for shardNumber := 1; shardNumber <= table.shardCount; shardNumber++ {
				group.Go(func() (err error) {
					result := GroupRestore{Table: table.name, Shard: shardNumber}
					if result.Report, err = h.config.Shards.Restore(ctx, manifest.GroupID{Table: table.uuid, Shard: shardNumber}, options); err != nil {
						result.Error = err.Error()
					}
					mutex.Lock()
					defer mutex.Unlock()
					hasFailed = hasFailed || err != nil
					report(RestoreEvent{GroupCount: groupCount, Group: &result})
					return nil
				})
			}
		}
		_ = group.Wait() // Each failure has been reported.
	}
	report(RestoreEvent{GroupCount: groupCount, IsLast: true})
}
