package catalog

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

func (r *restorer) addLoss(format string, arguments ...any) {
	if text := fmt.Sprintf(format, arguments...); !slices.Contains(r.report.AbandonedDDL, text) {
		r.report.AbandonedDDL = append(r.report.AbandonedDDL, text)
	}
}

func (r *restorer) needsForcedGeneration(o consensus.Observation) bool {
	decision := consensus.Decide(o)
	return errors.Is(decision.Err, consensus.ErrNoEvidence) || decision.Witness == consensus.WitnessDiverged ||
		decision.Err == nil && decision.Undecided != nil && o.CheckWritable() != nil || o.History.GetHead().Generation < r.minimumGeneration
}

// compareWithGroups requests a further generation if a group has logged a higher version than the catalog has, in a
// generation of which no node has a copy. A group without a leader is left to a later restore.
func (r *restorer) compareWithGroups(ctx context.Context) error {
	state := r.GetState()
	var groups []manifest.GroupID
	for _, definition := range state.ListStoredTables() {
		groups = append(groups, listGroups(state, []string{definition.UUID})...)
	}
	readContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	generations := make([]uint64, len(groups))
	errs := wait.RunAll(maximumConcurrentCalls, len(groups), func(index int) (err error) {
		if loggedVersion, readError := r.config.Shards.ReadVersion(readContext, groups[index]); readError == nil {
			generations[index], err = r.findRequiredGeneration(ctx, groups[index], loggedVersion)
		}
		return err
	})
	if required := slices.Max(append(generations, 0)); required > r.minimumGeneration {
		r.minimumGeneration = required
		return errRestoreContinues
	}
	return errors.Join(errs...)
}

// checkLoggedGeneration refuses change unless every group that could otherwise skip it has logged the generation of state.
func (c *Catalog) checkLoggedGeneration(ctx context.Context, state *ddl.State, change *ddl.Change) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	groups := listGroups(state, state.ListTablesNeedingGeneration(change))
	errs := wait.RunAll(maximumConcurrentCalls, len(groups), func(index int) error {
		// A forced entry sets FenceVersion.
		fenceVersion := state.FindTableByUUID(groups[index].Table).Definition.FenceVersion
		return c.retry(ctx, 200*time.Millisecond, func(ctx context.Context) error { return c.checkGroupVersion(ctx, groups[index], fenceVersion) })
	})
	for index, err := range errs {
		if err != nil {
			return errcode.New(errcode.TableIsReadOnly, "the statement was not executed, because shard %d has not confirmed that it follows "+
				"the catalog since `restore --abandon-ddl`: %w", groups[index].Shard, err)
		}
	}
	return nil
}

// forceGeneration continues the newest history that the nodes of o have, whatever can have followed it.
func (r *restorer) forceGeneration(ctx context.Context, o consensus.Observation) error {
	r.compareDeletesWithGroups(ctx)
	proposal, err := r.planForcedEntry(ctx, o)
	if err != nil {
		return err
	}
	r.describeForcedGeneration(o, proposal)
	o.IsForced = true
	if _, err := consensus.PlanRound(o, consensus.Ballot{}, proposal); err != nil || r.options.DryRun {
		return err
	}
	r.config.Logger.Warn("forcing a generation of the catalog", "head", proposal.Head.String(), "given_up", r.report.AbandonedDDL)
	if err := r.runRound(o, proposal); err != nil {
		return err
	}
	r.notifyNodes(ctx, proposal.Head, true)
	r.forcedHead, r.trustedProcesses = proposal.Head, nil
	for _, report := range o.Reports {
		r.trustedProcesses = append(r.trustedProcesses, report.Acceptor.ProcessID)
	}
	return errRestoreContinues
}

// compareDeletesWithGroups finds the deletes that a group has merged without, under a generation that the catalog lacks. The copies of that
// generation can be lost, or an interrupted command can have replaced them. It skips a group without a leader, and runs once.
func (r *restorer) compareDeletesWithGroups(ctx context.Context) {
	if r.hasComparedDeletes {
		return
	}
	r.hasComparedDeletes = true
	state := r.GetState()
	var groups []manifest.GroupID
	for _, definition := range state.ListStoredTables() {
		if slices.ContainsFunc(state.FindTableByUUID(definition.UUID).Deletes, func(d schema.Delete) bool { return d.Expiry == nil }) {
			groups = append(groups, listGroups(state, []string{definition.UUID})...)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	foreign := make([]*schema.Table, len(groups))
	for index, err := range wait.RunAll(maximumConcurrentCalls, len(groups), func(index int) error {
		definition, generationID, err := r.config.Shards.ReadDefinition(ctx, groups[index])
		if err != nil || generationID == 0 || slices.Contains(state.FindTableByUUID(groups[index].Table).GenerationIDs, generationID) {
			return err
		}
		return json.Unmarshal(definition, &foreign[index])
	}) {
		if err != nil || foreign[index] == nil {
			continue
		}
		descriptions, reopened := state.FindTableByUUID(groups[index].Table).ListDeletesMissingFrom(foreign[index].Deletes, r.config.FormatVersion.Get())
		for _, description := range descriptions {
			r.addLoss("in the log of shard %d, and not in the catalog: %s", groups[index].Shard, description)
		}
		r.addReopenedDeletes(reopened)
	}
}

func (r *restorer) addReopenedDeletes(versions map[string]uint64) {
	for uuid, version := range versions {
		if r.reopenedDeletes == nil {
			r.reopenedDeletes = map[string]uint64{}
		}
		r.reopenedDeletes[uuid] = min(cmp.Or(r.reopenedDeletes[uuid], version), version)
	}
}

func (r *restorer) planForcedEntry(ctx context.Context, o consensus.Observation) (_ *consensus.Entry, err error) {
	voters := consensus.GetDefaultVoters(r.config.Topology.GetShardCount()).ListAnswering(o.Reports)
	if voters == nil {
		r.report.WaitingFor = o.ListAbsentVoters()
		return nil, fmt.Errorf("it needs two running nodes, which can be empty, in one of the first %d shards", consensus.MaximumVoterCount)
	}
	change := &ddl.Change{Summary: "(restore --abandon-ddl)"}
	if len(o.History) == 0 {
		change, err = r.fetchFirstChange(ctx, o)
		if err != nil {
			return nil, err
		}
	}
	if version := r.config.FormatVersion.Get(); version > clusterformat.Version3 { // The entry that raised it can be given up.
		change.FormatVersion, change.ReopenedDeletes = version, r.reopenedDeletes
	}
	head := o.History.GetHead()
	generation := max(head.Generation+1, o.Witness.GetBase().Generation+1, r.minimumGeneration, getClockGeneration(time.Now()))
	change.ForceGeneration(generation-head.Generation, r.environment.generateID())
	entry := r.newEntry(o.History, change)
	entry.Generation, entry.Voters, entry.LegacyVersion = generation, voters, o.FindMigrationSource().Position.LegacyVersion
	return consensus.EncodeEntry(entry), nil
}

// getClockGeneration returns the seconds since 2026, so that the later of two generations that are forced without knowing
// of each other usually has the higher table versions, and needs no third. The limit keeps those below 2^63.
func getClockGeneration(now time.Time) uint64 {
	return uint64(min(max(now.Unix()-time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC).Unix(), 0), 1<<30))
}

const suspendedTTLWarning = "TTL is suspended for every table, until you run MODIFY TTL or REMOVE TTL on it"

func (r *restorer) describeForcedGeneration(o consensus.Observation, proposal *consensus.Entry) {
	decision, head := consensus.Decide(o), o.History.GetHead()
	holders := strings.Join(append(o.ListAbsentVoters(), "a lost or replaced disk"), " or ")
	const consequence = "A table or a column that it created remains only in files, which `lodestone status` then names, and dropped rows can return"
	if head.Index > 0 {
		r.addLoss("any statement that only %s has, after this one: %s. %s", holders, r.summarizeLastStatement(o.History), consequence)
	} else {
		r.addLoss("any statement that only %s has. The nodes start from %s. %s", holders, summarizeEntry(proposal), consequence)
	}
	if decision.Witness == consensus.WitnessAhead || decision.Witness == consensus.WitnessDiverged {
		r.addLoss("the history that the registry records, up to entry %s; the nodes are at %s", o.Witness.GetBase(), head)
	}
	if decision.Undecided != nil {
		r.addLoss("this statement, which may have taken effect: %s", summarizeEntry(decision.Undecided))
	}
	r.report.Warnings = []string{suspendedTTLWarning}
	r.report.Republished = true
}

// summarizeLastStatement skips the entries that no client has sent, whose summaries are in parentheses.
func (c *Catalog) summarizeLastStatement(history consensus.History) (summary string) {
	for _, entry := range slices.Backward(history) {
		summary = c.readSummary(c.current.Load(), entry.Head)
		if !strings.HasPrefix(summary, "(") {
			break
		}
	}
	return summary
}

// readSummary is summarizeEntry for the entry of local at head.
func (c *Catalog) readSummary(local *localCopy, head consensus.Head) string {
	entry, err := c.files.readEntry(local, head)
	if err != nil {
		return err.Error()
	}
	return summarizeEntry(entry)
}

func summarizeEntry(entry *consensus.Entry) string {
	change, err := ddl.DecodeChange(entry.Change)
	if err != nil {
		return err.Error()
	}
	return change.Summary
}

// endDivergence makes every node that answers adopt the history that the operator has named, or else the prevailing one.
func (r *restorer) endDivergence(ctx context.Context, o consensus.Observation) error {
	request := &adoptRequest{Source: cmp.Or(r.options.KeptCatalog, o.FindPrevailingNode()), DryRun: r.options.DryRun, IsNamed: r.options.KeptCatalog != ""}
	reports := o.Diverged
	if request.Source != r.node.Name {
		reports = slices.Concat(o.Reports, o.Diverged)
	}
	if o.Witness.Err != nil { // A forced generation may have to follow.
		return o.CheckWitness()
	}
	responses := make([]*adoptResponse, len(reports))
	errs := wait.RunAll(maximumConcurrentCalls, len(reports), func(index int) (err error) {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		responses[index], err = r.environment.adopt(ctx, reports[index].Node, request)
		return err
	})
	hasAdopted := false
	for index, response := range responses {
		if errs[index] != nil || response.AbandonedDDL == nil {
			continue
		}
		hasAdopted = true
		for _, summary := range response.AbandonedDDL {
			r.addLoss("on %s, and not in the history of %s: %s", reports[index].Node, request.Source, summary)
		}
		r.addReopenedDeletes(response.ReopenedDeletes)
		// Two histories of one generation have used the same table versions and column IDs.
		if generation := reports[index].Position.Head.Generation; generation >= response.Head.Generation || len(response.ReopenedDeletes) > 0 {
			r.minimumGeneration = max(r.minimumGeneration, generation+1, response.Head.Generation+1)
			r.report.Warnings = []string{suspendedTTLWarning}
		}
	}
	if err := cmp.Or(errs...); err != nil || hasAdopted || !request.IsNamed {
		return err
	}
	return fmt.Errorf("--keep-catalog %s chooses nothing, because the copy of that node precedes the divergence", request.Source)
}

type adoptRequest struct {
	Source  string `cbor:"1,keyasint"`
	DryRun  bool   `cbor:"2,keyasint,omitempty"`
	IsNamed bool   `cbor:"3,keyasint,omitempty"` // An operator has chosen Source.
}

type adoptResponse struct {
	Head         consensus.Head `cbor:"1,keyasint"`           // Of the source.
	AbandonedDDL []string       `cbor:"2,keyasint,omitempty"` // Empty if the node has not diverged from the source.
	// ReopenedDeletes is the ddl.Change.ReopenedDeletes that the node's copy needs.
	ReopenedDeletes map[string]uint64 `cbor:"3,keyasint,omitempty"`
}

// handleAdopt replaces a diverged copy by that of request.Source. It deletes neither the copy, nor the files of
// the tables that only the copy has.
func (c *Catalog) handleAdopt(ctx context.Context, request *adoptRequest) (*adoptResponse, error) {
	local := c.current.Load()
	if _, _, err := c.fetchEntries(ctx, request.Source, local); !errors.Is(err, consensus.ErrDiverged) {
		return &adoptResponse{}, err
	}
	adopted, err := c.fetchCopy(ctx, request.Source)
	if err != nil {
		return nil, err
	}
	response := &adoptResponse{Head: adopted.history.GetHead(), AbandonedDDL: c.listMissingDDL(local, adopted)}
	if local.hasGenerationMissingFrom(adopted) {
		var descriptions []string
		descriptions, response.ReopenedDeletes = adopted.state.ListDeletesToRepeat(local.state, c.config.FormatVersion.Get())
		response.AbandonedDDL = append(response.AbandonedDDL, descriptions...)
	}
	if !request.IsNamed && local.hasGenerationMissingFrom(adopted) && adopted.hasGenerationMissingFrom(local) { // Only a clock orders the two.
		return nil, fmt.Errorf("%s and %s continue two runs of --abandon-ddl that did not know of each other: run `lodestone restore --abandon-ddl --keep-catalog %[1]s` "+
			"or `lodestone restore --abandon-ddl --keep-catalog %[2]s`, first with --dry-run", request.Source, c.node.Name)
	}
	if request.DryRun {
		return response, nil
	}
	// The mutex keeps the acceptor from voting between its reset and the change of the copy.
	c.acceptorMutex.Lock()
	defer c.acceptorMutex.Unlock()
	c.installMutex.Lock()
	defer c.installMutex.Unlock()
	if c.current.Load() != local || len(adopted.history) == 0 {
		return nil, consensus.ErrConflict
	}
	record := consensus.Record{Promised: c.acceptor.Load().Record.Promised}
	c.acceptor.Store(&consensus.Acceptor{Record: record, ProcessID: c.environment.generateID()})
	if err := c.files.writeVote(record); err != nil {
		return nil, err
	}
	if err := c.files.quarantineCopy(local.getPosition()); err != nil {
		return nil, err
	}
	c.config.Logger.Warn("adopting the catalog of another node", "source", request.Source, "given_up", response.AbandonedDDL)
	c.firstConfirmed.Store(nil)
	c.replaceCopy(adopted)
	return response, nil
}

func (c *Catalog) fetchCopy(ctx context.Context, nodeName string) (*localCopy, error) {
	for fetched := newEmptyCopy(); ; {
		entries, isLast, err := c.fetchEntries(ctx, nodeName, fetched)
		if err == nil {
			fetched, err = fetched.extend(entries)
		}
		if err != nil || isLast {
			return fetched, err
		}
	}
}

func (l *localCopy) hasGenerationMissingFrom(other *localCopy) bool {
	return slices.ContainsFunc(l.history, func(entry *consensus.Entry) bool {
		return entry.Generation > entry.Parent.Generation && !other.history.Contains(entry.Head)
	})
}

// listMissingDDL describes what local, this node's copy, has and other lacks.
func (c *Catalog) listMissingDDL(local, other *localCopy) (summaries []string) {
	for _, entry := range local.history {
		if !other.history.Contains(entry.Head) {
			summaries = append(summaries, c.readSummary(local, entry.Head))
		}
	}
	return append(summaries, local.legacy.ListDDLMissingFrom(other.state)...)
}
