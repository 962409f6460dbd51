package history

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

const (
	inSyncState     = "in sync"
	incompleteState = "incomplete" // In sync except for held inserts.
)

// waitUntil repeats check until it returns nil. After Options.RecoveryTimeout it returns the last error.
func (r *runner) waitUntil(ctx context.Context, check func() error) error {
	deadline := time.Now().Add(r.options.RecoveryTimeout)
	for {
		err := check()
		if err == nil || time.Now().After(deadline) || !wait.Sleep(ctx, 100*time.Millisecond) {
			return err
		}
		if isRefusedForHeldInserts(err) && r.mayResolveHeldInserts.CompareAndSwap(true, false) {
			r.resolveHeldInserts(ctx)
			r.mayResolveHeldInserts.Store(true)
		}
	}
}

// queryUntilSuccess repeats an idempotent statement, and returns its output.
func (r *runner) queryUntilSuccess(ctx context.Context, target *node, statement Statement) (output string, err error) {
	err = r.waitUntil(ctx, func() error {
		output, err = r.sendStatement(ctx, target, statement)
		return err
	})
	return output, err
}

func (r *runner) executeUntilSuccess(ctx context.Context, target *node, statement Statement) error {
	_, err := r.queryUntilSuccess(ctx, target, statement)
	return err
}

// executeWhileRefused repeats a statement that is not idempotent, for as long as it is refused.
func (r *runner) executeWhileRefused(ctx context.Context, target *node, statement Statement) (err error) {
	_ = r.waitUntil(ctx, func() error { // Its error is err.
		_, err = r.sendStatement(ctx, target, statement)
		if statement.isRefusal(err) {
			return err
		}
		return nil
	})
	return err
}

// visitReplicas calls visit concurrently for each table on each of nodes, and returns the first error.
func (r *runner) visitReplicas(nodes []*node, visit func(*node, *table) error) error {
	var group errgroup.Group
	for _, target := range nodes {
		for _, source := range r.tables {
			group.Go(func() error { return visit(target, source) })
		}
	}
	return group.Wait()
}

func (r *runner) restoreConcurrently(ctx context.Context, nodes []*node) error {
	return r.visitReplicas(nodes, func(target *node, source *table) error {
		_, err := r.sendStatement(ctx, target, Statement{Kind: Restore, Table: source.name, Text: "SYSTEM RESTORE REPLICA " + source.name + " ON CLUSTER " + r.cluster.ClusterName})
		return err
	})
}

func (r *runner) sendProbe(ctx context.Context, target *node, source *table) Operation {
	return r.sendInsert(ctx, target, r.addBatch(Batch{Table: source.name, Shard: target.Shard}, []uint32{0}, 1), textFormats[0])
}

// waitForRecovery requires that every node saves an insert in each table, has only intact parts, and gets
// in sync. No fault may be active.
func (r *runner) waitForRecovery(ctx context.Context) error {
	r.isRecovering.Store(true)
	defer r.isRecovering.Store(false)
	if err := r.restoreIfManual(ctx); err != nil {
		return err
	}
	return r.waitForReplicas(ctx)
}

func (r *runner) restoreIfManual(ctx context.Context) error {
	if r.cluster.Restore != config.RestoreManual {
		return nil
	}
	return r.waitUntil(ctx, func() error { return r.restoreConcurrently(ctx, r.nodes[:1]) })
}

func (r *runner) waitForReplicas(ctx context.Context) error {
	return r.visitReplicas(r.nodes, func(target *node, source *table) error {
		return r.waitUntil(ctx, func() error {
			if err := r.sendProbe(ctx, target, source).getError(); err != nil {
				return fmt.Errorf("insert into %s: %w", source.name, err)
			}
			if err := r.checkParts(ctx, target, source); err != nil {
				return err
			}
			if err := r.syncBesideHeldInserts(ctx, target, source.name); err != nil || source != r.tables[0] {
				return err
			}
			return r.checkNodeState(ctx, target)
		})
	})
}

// checkParts names the first part that fails CHECK TABLE.
func (r *runner) checkParts(ctx context.Context, target *node, source *table) error {
	rows, err := r.sendStatement(ctx, target, Statement{Kind: Maintenance, Table: source.name,
		Text: "CHECK TABLE " + source.name + " SETTINGS check_query_single_value_result = 0"})
	for row := range strings.Lines(rows) {
		if _, result, _ := strings.Cut(row, "\t"); !strings.HasPrefix(result, "1") {
			r.logEvent("CHECK TABLE %s on %s: %q", source.name, target.Name, row)
			return fmt.Errorf("CHECK TABLE %s on %s returned the row %q", source.name, target.Name, row)
		}
	}
	return err
}

type clusterStatus struct {
	Shards   []struct{ Nodes []struct{ State string } }
	Problems []struct{ Location, Description, Action string }
}

func readStatus(ctx context.Context, target *node) (status clusterStatus, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := target.http.Send(ctx, http.MethodGet, "/api/status", nil, nil)
	if err != nil {
		return status, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&status)
	return status, err
}

// checkNodeState returns nil if the status says that target is in sync except for held inserts, which covers the catalog too.
func (r *runner) checkNodeState(ctx context.Context, target *node) error {
	status, err := readStatus(ctx, target)
	if err != nil {
		return err
	}
	if state := status.Shards[target.Shard-1].Nodes[target.Replica].State; state != inSyncState && state != incompleteState {
		return fmt.Errorf("the state of %s is %q, expected %q; problems: %+v", target.Name, state, inSyncState, status.Problems)
	}
	return nil
}

// checkManualRestore wipes the registry, restores it, and puts old heads back. It runs before the clients
// start, which is the only time at which no restore command can be pending.
func (r *runner) checkManualRestore(ctx context.Context) error {
	r.beginRegistryOutage()
	if err := r.deleteKeys(ctx, r.getRegistryPrefix()); err != nil {
		return err
	}
	r.checkInsertsAreRefused(ctx, "a wipe")
	if err := r.restoreConcurrently(ctx, r.nodes[:1]); err != nil {
		r.logEvent("the check of a rollback is skipped, because a restore can be pending: %v", err)
		return nil
	}
	old, err := r.readKeys(ctx, r.getRegistryPrefix())
	if err := errors.Join(err, r.waitForReplicas(ctx)); err != nil { // Its inserts advance every head.
		return err
	}
	for _, stored := range old.Kvs {
		if key := string(stored.Key); strings.HasSuffix(key, "/head") {
			if _, err := r.registry.Put(ctx, key, string(stored.Value)); err != nil {
				return err
			}
		}
	}
	r.checkInsertsAreRefused(ctx, "a rollback")
	return nil
}

func (r *runner) checkInsertsAreRefused(ctx context.Context, damage string) {
	_ = r.visitReplicas(r.nodes, func(target *node, source *table) error { // It returns no error.
		if probe := r.sendProbe(ctx, target, source); probe.Outcome == Succeeded {
			r.addFailure(DamageStopsInserts, "insert into %s after %s: %s", source.name, damage, probe)
		}
		if read := r.sendRead(ctx, target, Read{Table: source.name, LastBatch: math.MaxUint32}); read.Outcome != Succeeded {
			r.addFailure(DamageStopsInserts, "after %s: %s", damage, describeRead(&read))
		}
		return nil
	})
}
