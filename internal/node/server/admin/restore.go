package admin

import (
	"encoding/json"
	"net/http"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/restore"
)

// RestoreRequest is the body of a POST to RestorePath.
type RestoreRequest struct {
	// Table is database.name, or a name that only one database has. Empty selects every table. The catalog
	// is always included.
	Table         string   `json:"table,omitempty"`
	DryRun        bool     `json:"dry_run,omitempty"`
	AssumeLost    []string `json:"assume_lost,omitempty"`
	FromParts     bool     `json:"from_parts,omitempty"`
	VoidMissing   bool     `json:"void_missing,omitempty"`
	AbandonDDL    bool     `json:"abandon_ddl,omitempty"`
	AdoptRegistry bool     `json:"adopt_registry,omitempty"`
	KeepHistory   string   `json:"keep_history,omitempty"`
	KeepCatalog   string   `json:"keep_catalog,omitempty"`
	// OmitUnproven holds partition IDs of Table. See inventory.Choice.
	OmitUnproven []string `json:"omit_unproven,omitempty"`
	KeepUnproven bool     `json:"keep_unproven,omitempty"`
}

// RestoreEvent is one line of the response. Exactly the last line has IsLast set.
type RestoreEvent struct {
	GroupCount int           `json:"group_count"` // It changes if restoring the catalog reveals more tables, or one is dropped.
	Group      *GroupRestore `json:"group,omitempty"`
	IsLast     bool          `json:"is_last,omitempty"`
}

func (h *Handler) serveRestore(w http.ResponseWriter, r *http.Request) {
	var request RestoreRequest
	if err := decodeRequest(w, r, &request); err != nil {
		writeError(w, err)
		return
	}
	if request.OmitUnproven != nil && request.Table == "" {
		writeError(w, errcode.New(errcode.BadArguments, "--omit-unproven needs --table, because partition IDs repeat across tables"))
		return
	}
	h.config.Logger.Info("restore requested", "table", request.Table, "dry_run", request.DryRun,
		"assume_lost", request.AssumeLost, "from_parts", request.FromParts, "void_missing", request.VoidMissing, "abandon_ddl", request.AbandonDDL,
		"adopt_registry", request.AdoptRegistry, "keep_history", request.KeepHistory, "keep_catalog", request.KeepCatalog,
		"keep_unproven", request.KeepUnproven, "omit_unproven", request.OmitUnproven)
	w.Header().Set("Content-Type", "application/x-ndjson")
	encoder, controller := json.NewEncoder(w), http.NewResponseController(w)
	sendEvent := func(event RestoreEvent) {
		// A failure means that the client has gone, which cancels the context.
		if encoder.Encode(event) == nil {
			_ = controller.Flush()
		}
	}
	last := RestoreEvent{IsLast: true}
	cluster := restore.Cluster{Topology: h.config.Topology, Catalog: h.config.Catalog, Shards: h.config.Shards}
	err := cluster.Restore(r.Context(), restore.Request{SelectTables: request.selectTables, Options: shard.RestoreOptions{
		DryRun: request.DryRun, AssumeLost: request.AssumeLost, FromParts: request.FromParts, VoidMissing: request.VoidMissing,
		AbandonDDL: request.AbandonDDL, AdoptRegistry: request.AdoptRegistry, KeptHistory: request.KeepHistory, KeptCatalog: request.KeepCatalog,
		Unproven: inventory.Choice{OmittedPartitions: request.OmitUnproven, KeepsOthers: request.KeepUnproven},
	}}, func(groupCount int, result *restore.Result) {
		last.GroupCount = groupCount
		sendEvent(RestoreEvent{GroupCount: groupCount, Group: convertRestoreResult(result)})
	})
	if err != nil {
		writeError(w, err)
		return
	}
	sendEvent(last)
}

func (r RestoreRequest) selectTables(state *ddl.State) ([]*schema.Table, error) {
	if r.Table == "" {
		return state.ListStoredTables(), nil
	}
	matches := slices.DeleteFunc(state.ListStoredTables(), func(table *schema.Table) bool {
		return !slices.Contains([]string{table.GetQualifiedName(), table.Name, state.FormatDisplayName(table), state.GetDisplayName(table).Name}, r.Table)
	})
	if len(matches) == 0 {
		return nil, errcode.New(errcode.UnknownTable, "this node knows no table %q that stores data", r.Table)
	}
	if len(matches) > 1 {
		return nil, errcode.New(errcode.BadArguments, "table name %q is ambiguous: it matches %s and %s",
			r.Table, matches[0].GetQualifiedName(), matches[1].GetQualifiedName())
	}
	return matches, nil
}

func convertRestoreResult(result *restore.Result) *GroupRestore {
	if result == nil {
		return nil
	}
	group := &GroupRestore{Table: result.Table, Shard: result.Shard, Report: result.Report, IsLossUnknown: result.IsLossUnknown}
	if result.Err != nil {
		group.Error = result.Err.Error()
	}
	return group
}
