package admin

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/replica/recovery"
)

// SalvagePath is the path that `lodestone salvage` calls.
const SalvagePath = "/api/salvage"

// salvageConcurrency bounds the groups that one command works on at once.
const salvageConcurrency = 8

// SalvageRequest is the body of a POST to SalvagePath. Each field that is set narrows the selection of held inserts.
type SalvageRequest struct {
	Action recovery.Action   `json:"action"` // recovery.List if it is absent.
	Table  string            `json:"table,omitempty"`
	Shard  int               `json:"shard,omitempty"`
	Reason replay.ReasonList `json:"reason,omitempty"` // Selects the inserts that have no other reason.
	Token  string            `json:"token,omitempty"`  // An insert_deduplication_token.
	IDs    []string          `json:"ids,omitempty"`
	// All is required for a replay or a discard without IDs.
	All bool `json:"all,omitempty"`
	// SkipViews makes a replay add nothing to the materialized views of the table.
	SkipViews bool `json:"skip_views,omitempty"`
}

// SalvageInsert is a held insert of one group.
type SalvageInsert struct {
	Table string `json:"table"`
	Shard int    `json:"shard"`
	recovery.HeldInsert
	RowCount uint64 `json:"row_count"`
}

// SalvageResponse is the answer to a SalvageRequest. It has only selected inserts.
type SalvageResponse struct {
	Action   recovery.Action `json:"action"`
	Resolved []SalvageInsert `json:"resolved"` // Those that were replayed or discarded.
	Held     []SalvageInsert `json:"held"`
	// UnknownIDs are the requested IDs that no answering replica holds.
	UnknownIDs []string `json:"unknown_ids,omitempty"`
	// Errors name the nodes and groups that can have other held inserts, or in which the action has failed.
	Errors []string `json:"errors,omitempty"`
}

func (h *Handler) serveSalvage(w http.ResponseWriter, r *http.Request) {
	request := SalvageRequest{Action: recovery.List}
	var response *SalvageResponse
	err := decodeRequest(w, r, &request)
	if err == nil {
		response, err = h.runSalvage(r.Context(), request)
	}
	if err != nil {
		writeError(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(response) // A failure means that the client has gone.
}

func (r SalvageRequest) validate(shardCount int) error {
	switch {
	case !slices.Contains([]recovery.Action{recovery.List, recovery.Replay, recovery.Discard}, r.Action):
		return errcode.New(errcode.BadArguments, "unknown action %q, expected list, replay or discard", r.Action)
	case r.Action != recovery.List && r.All == (len(r.IDs) > 0):
		return errcode.New(errcode.BadArguments, "%s needs either the IDs that `lodestone salvage list` prints, or --all", r.Action)
	case r.Shard < 0 || r.Shard > shardCount:
		return errcode.New(errcode.BadArguments, "shard %d does not exist, expected 1 to %d", r.Shard, shardCount)
	case !replay.MakeReasonList(replay.ListHoldReasons()...).Includes(r.Reason):
		return errcode.New(errcode.BadArguments, "unknown reason %q, expected one of %v", r.Reason, replay.ListHoldReasons())
	}
	for _, id := range r.IDs {
		if !recovery.HeldIDPattern.MatchString(id) {
			return errcode.New(errcode.BadArguments, "%q is no ID of a held insert, expected the 16 hexadecimal digits that `lodestone salvage list` prints", id)
		}
	}
	return nil
}

func (h *Handler) runSalvage(ctx context.Context, request SalvageRequest) (*SalvageResponse, error) {
	if err := request.validate(h.config.Topology.GetShardCount()); err != nil {
		return nil, err
	}
	if err := h.config.Host.GetFormatVersion().Require(clusterformat.Version4, "`lodestone salvage`"); err != nil {
		return nil, err
	}
	tables, err := RestoreRequest{Table: request.Table}.selectTables(h.config.Catalog.GetState())
	if err != nil {
		return nil, err
	}
	h.config.Logger.Info("salvage requested", "action", request.Action, "table", request.Table, "shard", request.Shard, "reason", request.Reason, "ids", request.IDs)
	response := &SalvageResponse{Action: request.Action, Resolved: []SalvageInsert{}, Held: []SalvageInsert{}}
	var groups []heldGroup
	groups, response.Errors = h.findHeldGroups(ctx, tables, request.Shard)
	isRequested, tokenID := map[string]bool{}, identity.MakeTokenID(request.Token)
	for _, id := range request.IDs {
		isRequested[id] = true
	}
	command := recovery.Command{
		PeerClient: h.config.PeerClient, Action: request.Action,
		IsSelected: func(insert recovery.HeldInsert) bool {
			return (request.Reason == "" || request.Reason.Includes(insert.Reason)) && (request.Token == "" || insert.BlockID == hex.EncodeToString(tokenID[:])) &&
				(len(request.IDs) == 0 || isRequested[insert.ID])
		},
	}
	if request.SkipViews && request.Action == recovery.Replay {
		command.Action = recovery.ReplayWithoutViews
	}
	if command.Action == recovery.Replay {
		if err := h.checkArchiveOrder(ctx, command, groups); err != nil {
			return nil, err
		}
	}
	results, errs := h.runInGroups(ctx, command, groups)
	for index, group := range groups {
		response.Resolved, response.Held = group.appendInserts(response.Resolved, results[index].Resolved), group.appendInserts(response.Held, results[index].Held)
		if errs[index] != nil {
			response.Errors = append(response.Errors, fmt.Sprintf("%s, shard %d: %v", group.table.GetQualifiedName(), group.shard, errs[index]))
		}
	}
	for _, insert := range slices.Concat(response.Resolved, response.Held) {
		delete(isRequested, insert.ID)
	}
	response.UnknownIDs = slices.DeleteFunc(request.IDs, func(id string) bool { return !isRequested[id] })
	return response, nil
}

// runInGroups runs command in each of groups, and returns the result and the error of each.
func (h *Handler) runInGroups(ctx context.Context, command recovery.Command, groups []heldGroup) ([]recovery.CommandResult, []error) {
	results := make([]recovery.CommandResult, len(groups))
	return results, wait.RunAll(salvageConcurrency, len(groups), func(index int) (err error) {
		command := command
		command.TableUUID = groups[index].table.UUID
		command.RecordDiscard = func() (uint64, error) {
			return h.config.Catalog.RecordDiscard(ctx, manifest.GroupID{Table: command.TableUUID, Shard: groups[index].shard})
		}
		for _, node := range h.config.Topology.GetReplicas(groups[index].shard) {
			command.NodeNames = append(command.NodeNames, node.Name)
		}
		results[index], err = command.Run(ctx)
		return err
	})
}

// checkArchiveOrder refuses a replay that selects both an archive of a view and inserts that it can contain, because the view would have their rows twice.
func (h *Handler) checkArchiveOrder(ctx context.Context, command recovery.Command, groups []heldGroup) error {
	groups = slices.DeleteFunc(slices.Clone(groups), func(group heldGroup) bool { return len(group.table.Rollups) == 0 })
	command.Action = recovery.List
	results, _ := h.runInGroups(ctx, command, groups) // The replay reports each replica that does not answer.
	isArchive := func(insert recovery.HeldInsert) bool { return slices.Contains(insert.Reason.Split(), replay.Archive) }
	isCounted := func(insert recovery.HeldInsert) bool { return slices.Contains(insert.Reason.Split(), replay.Counted) }
	targetsWithArchive := map[string]*schema.Table{}
	for index, group := range groups {
		if slices.ContainsFunc(results[index].Held, isArchive) {
			targetsWithArchive[group.table.UUID] = group.table
		}
	}
	for index, group := range groups {
		for _, rollup := range group.table.Rollups {
			if target := targetsWithArchive[rollup.TargetUUID]; target != nil && slices.ContainsFunc(results[index].Held, isCounted) {
				return errcode.New(errcode.BadArguments, "nothing was replayed, because the inserts into %s that are held as `archive` can have the rows of those into %s that are "+
					"held as `counted`, so the view would count them twice. If the target lacks those rows, run `lodestone salvage replay --all --reason archive`. "+
					"Then replay the others, with --skip-views if the target has their rows", target.GetQualifiedName(), group.table.GetQualifiedName())
			}
		}
	}
	return nil
}

// heldGroup is a group of which a replica has held files.
type heldGroup struct {
	table *schema.Table
	shard int
}

func (g heldGroup) appendInserts(target []SalvageInsert, inserts []recovery.HeldInsert) []SalvageInsert {
	for _, insert := range inserts {
		target = append(target, SalvageInsert{Table: g.table.GetQualifiedName(), Shard: g.shard, HeldInsert: insert, RowCount: insert.CountRows()})
	}
	return target
}

// findHeldGroups also describes the nodes that do not answer. A selectedShard of 0 means every shard.
func (h *Handler) findHeldGroups(ctx context.Context, tables []*schema.Table, selectedShard int) (groups []heldGroup, problems []string) {
	cluster := h.config.Topology.Clone()
	reports, hasHeldFiles := collectReports(ctx, h.config.PeerClient, cluster, h.config.NodeName), map[manifest.GroupID]bool{}
	for _, node := range cluster.ListNodes() {
		if selectedShard != 0 && node.Shard != selectedShard {
			continue
		}
		report := reports[node.Name]
		if report.Error != "" {
			problems = append(problems, fmt.Sprintf("%s does not answer, and can hold other inserts: %s", node.Name, report.Error))
		}
		for _, status := range report.Groups {
			hasHeldFiles[status.Group] = hasHeldFiles[status.Group] || status.UnresolvedSalvageCount > 0
		}
	}
	for _, table := range tables {
		for shard := 1; shard <= h.config.Topology.GetShardCount(); shard++ {
			if hasHeldFiles[manifest.GroupID{Table: table.UUID, Shard: shard}] {
				groups = append(groups, heldGroup{table, shard})
			}
		}
	}
	return groups, problems
}
