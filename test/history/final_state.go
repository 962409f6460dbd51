package history

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

const finalRepeatCount = 200

// checkFinalState runs after the clients and the faults have stopped.
func (r *runner) checkFinalState(ctx context.Context) {
	stopSupervisor := func() {}
	if r.local != nil {
		stopSupervisor = r.local.startSupervisor(ctx)
	}
	if err := r.waitForRecovery(ctx); err != nil {
		r.addFailure(ClusterRecovers, "%v", err)
	}
	for _, source := range r.tables {
		if err := r.finishExpiry(ctx, source); err != nil {
			r.addFailure(ExpiredIsAbsent, "%v", err)
		}
	}
	r.checkFinalRows(ctx)
	for _, target := range r.nodes {
		r.checkShortTables(ctx, target)
	}
	if err := r.checkIdleRestores(ctx); err != nil {
		r.addFailure(ReplicasConverge, "%v", err)
	}
	if r.local != nil {
		stopSupervisor()
		appendRecord(&r.recorder, &r.history.ForcedRestores, ForcedRestore{Interval: Interval{r.getTime(), endOfTime}})
		if err := r.local.eraseMajorities(ctx); err != nil {
			r.addFailure(ClusterRecovers, "%v", err)
		}
		defer r.local.startSupervisor(ctx)()
		r.resolveLateInserts(ctx)
	}
	if err := r.repeatSavedBatches(ctx); err != nil {
		r.addFailure(ClusterRecovers, "%v", err)
	}
	r.checkFinalRows(ctx)
}

// finishExpiry waits for the drop of the partitions whose rows have all expired, and then removes the TTL,
// so that the table stops changing.
func (r *runner) finishExpiry(ctx context.Context, source *table) error {
	query := Statement{Kind: Maintenance, Table: source.name, Text: fmt.Sprintf("SELECT count() FROM %s WHERE partition_key BETWEEN %d AND %d",
		source.name, firstExpiringPartition, time.Now().Add(-maxExpiryDelay).Unix())}
	return errors.Join(r.waitUntil(ctx, func() error {
		rowCount, err := r.sendStatement(ctx, r.nodes[0], query)
		if err == nil && rowCount != "0" {
			err = fmt.Errorf("%s returned %s, expected 0", query.Text, rowCount)
		}
		return err
	}), r.executeUntilSuccess(ctx, r.nodes[0], Statement{Kind: Definition, Table: source.name, Text: "ALTER TABLE " + source.name + " REMOVE TTL"}))
}

// repeatSavedBatches sends saved batches of all ages again. None of their rows was dropped, so the tables
// must not change.
func (r *runner) repeatSavedBatches(ctx context.Context) error {
	if err := r.restoreIfManual(ctx); err != nil {
		return err
	}
	w := &writer{runner: r, random: r.faultRandom}
	for range finalRepeatCount {
		batch, isFound := w.chooseSavedBatch()
		if !isFound || !batch.isPermanent() {
			continue
		}
		if err := w.repeatUntilSaved(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

// isEveryNodeInSync reports whether the status says so. Only a held insert from before a loss of rows makes a node incomplete.
func (r *runner) isEveryNodeInSync(ctx context.Context) bool {
	status, err := readStatus(ctx, r.nodes[0])
	return err == nil && !slices.ContainsFunc(r.nodes, func(target *node) bool {
		return status.Shards[target.Shard-1].Nodes[target.Replica].State != inSyncState
	})
}

// resolveLateInserts precedes final statements that need every saved row. A staged file from before a void is held once its ticket ends,
// which can be after the disaster. Held inserts that refuse no read stay, because a replay would hide the loss of a saved one.
func (r *runner) resolveLateInserts(ctx context.Context) {
	if r.local != nil && r.local.dataLossFaultCount > 0 && !r.isEveryNodeInSync(ctx) {
		r.resolveHeldInserts(ctx)
	}
}

func (r *runner) resolveHeldInserts(ctx context.Context) {
	if err := (operator{r.local, r.faultRandom, r.local.Nodes}).replayOrDiscardHeldInserts(ctx, false); err != nil {
		r.addFailure(ClusterRecovers, "%v", err)
	}
}

func (r *runner) checkFinalRows(ctx context.Context) {
	r.resolveLateInserts(ctx)
	// A ticket can end, and its staged files be held, seconds after every node was in sync.
	r.mayResolveHeldInserts.Store(r.local != nil && r.local.dataLossFaultCount > 0)
	defer r.mayResolveHeldInserts.Store(false)
	if err := errors.Join(r.checkFinalStreams(ctx), r.checkFinalMessages(ctx), r.checkFinalView(ctx), r.checkFinalGrowth(ctx), r.checkFinalDeletes(ctx), r.checkFinalColumns(ctx), r.checkFinalReplacement(ctx)); err != nil {
		r.addFailure(ClusterRecovers, "%v", err)
	}
	for _, source := range r.tables {
		if err := r.waitUntil(ctx, func() error { return r.readReplicas(ctx, source) }); err != nil {
			r.addFailure(ReplicasConverge, "%v", err)
		}
		if err := r.readRejected(ctx, source); err != nil {
			r.addFailure(ClusterRecovers, "%v", err)
		}
	}
}

// readReplicas reads all of source on each replica, between two reads of the whole cluster. If those
// differ, a request with an unknown outcome took effect meanwhile, and the reads are not marked final.
func (r *runner) readReplicas(ctx context.Context, source *table) (err error) {
	request := Read{Table: source.name, LastBatch: math.MaxUint32, IsSequential: true, Column: source.getNewestColumn()}
	reads := []Read{r.executeRead(ctx, r.nodes[0], request)}
	for _, target := range r.nodes {
		replicaRequest := request
		replicaRequest.Shard = target.Shard
		reads = append(reads, r.executeRead(ctx, target, replicaRequest))
	}
	reads = append(reads, r.executeRead(ctx, r.nodes[len(r.nodes)-1], request))
	if index := slices.IndexFunc(reads, func(read Read) bool { return read.Outcome != Succeeded }); index >= 0 {
		err = errors.New(describeRead(&reads[index]))
	} else if !slices.Equal(reads[0].Fragments, reads[len(reads)-1].Fragments) {
		err = fmt.Errorf("the rows of %s change although the clients have stopped", source.name)
	}
	for _, read := range reads {
		read.IsFinal = err == nil
		appendRecord(&r.recorder, &r.history.Reads, read)
	}
	return err
}

// checkIdleRestores runs concurrent restores on the healthy registry, and then twice after a wipe if the
// run may damage the registry. It stops the merges first, because they change the digests.
func (r *runner) checkIdleRestores(ctx context.Context) error {
	for _, source := range r.tables {
		if err := r.executeUntilSuccess(ctx, r.nodes[0], Statement{Kind: Definition, Table: source.name, Text: "SYSTEM STOP MERGES " + source.name}); err != nil {
			return err
		}
	}
	expected, err := r.waitForEqualDigests(ctx)
	for round := 0; round < 3 && err == nil; round++ {
		if round > 0 && len(r.faultKinds) > 0 {
			if err := r.waitUntil(ctx, func() error { return r.deleteKeys(ctx, r.getRegistryPrefix()) }); err != nil {
				return err
			}
		}
		if err := r.waitUntil(ctx, func() error { return r.restoreConcurrently(ctx, r.nodes[:min(len(r.nodes), 6)]) }); err != nil {
			return err
		}
		var actual []registryState
		actual, err = r.waitForEqualDigests(ctx)
		for index, state := range actual {
			// A restart resets the count of fetched bytes.
			if state.digests != expected[index].digests || state.fetchedBytes > expected[index].fetchedBytes {
				r.addFailure(RestoreIsRepeatable, "%s has %+v after restore %d, expected %+v", r.nodes[index].Name, state, round, expected[index])
			}
		}
		expected = actual
	}
	return err
}

// registryState is what one node reports for the permanent tables.
type registryState struct {
	digests      string
	fetchedBytes uint64
}

// checkTablesInSync returns nil if the permanent tables of target are in sync, except for held inserts.
func (r *runner) checkTablesInSync(ctx context.Context, target *node) error {
	text, err := r.sendStatement(ctx, target, Statement{Kind: Maintenance,
		Text: "SELECT table FROM system.replicas WHERE database = '" + r.database + "' AND table LIKE 'table%' AND NOT is_in_sync"})
	if err != nil {
		return err
	}
	for name := range strings.FieldsSeq(text) {
		if _, err := r.sendStatement(ctx, target, Statement{Kind: Maintenance, Text: "SYSTEM SYNC REPLICA " + r.database + "." + name}); !isRefusedForHeldInserts(err) {
			return errors.Join(fmt.Errorf("%s of %s is not in sync", name, target.Name), err)
		}
	}
	return nil
}

// waitForEqualDigests returns the state of each node, once all pass checkTablesInSync and each shard has one digest
// for each table.
func (r *runner) waitForEqualDigests(ctx context.Context) (states []registryState, err error) {
	query := fmt.Sprintf(`SELECT registry_digest, fetched_bytes FROM system.replicas
		WHERE database = '%s' AND table LIKE 'table%%' AND registry_digest != '' ORDER BY table`, r.database)
	err = r.waitUntil(ctx, func() error {
		states = make([]registryState, len(r.nodes))
		for index, target := range r.nodes {
			if err := r.checkTablesInSync(ctx, target); err != nil {
				return err
			}
			text, err := r.sendStatement(ctx, target, Statement{Kind: Maintenance, Text: query})
			if err != nil {
				return err
			}
			state, fields := &states[index], strings.Fields(text)
			if len(fields) != 2*len(r.tables) {
				return fmt.Errorf("%s has the registry digests %q, expected %d", target.Name, text, len(r.tables))
			}
			for row := range slices.Chunk(fields, 2) {
				fetchedBytes, err := strconv.ParseUint(row[1], 10, 64)
				if err != nil {
					return err
				}
				state.digests, state.fetchedBytes = state.digests+row[0]+" ", state.fetchedBytes+fetchedBytes
			}
			if expected := states[index-target.Replica].digests; state.digests != expected {
				return fmt.Errorf("%s has the registry digests %q, and the first replica of its shard has %q", target.Name, state.digests, expected)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return states, nil
}
