package replica

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/deletion"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/conditionstore"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// This file finds, shares and erases the conditions of deletes. Package deletion has the rule for their use.

const (
	// conditionsDirectory is in the directory of a table.
	conditionsDirectory      = "deletes"
	conditionCallTimeout     = 5 * time.Second
	conditionDiscardTimeout  = time.Second
	maxConditionDiscardDelay = 30 * time.Second
	// A condition that the catalog lacks after runningStatementAge is reported, although its statement can still be running.
	runningStatementAge = 10 * time.Second
	// ConditionLifetime is how long a condition is kept although the catalog has no DELETE for it. The statement must end well before.
	ConditionLifetime = 30 * time.Minute
)

// conditionRequest has Content to store it, and otherwise asks for the condition with ID.
type conditionRequest struct {
	Table   string
	ID      string
	Content []byte
	// IsDiscarded says that the statement of the condition with ID has failed without effect. v0.4 ignores it.
	IsDiscarded bool `cbor:",omitempty"`
}

// conditionMethod answers with the content, which is empty if the replica lacks it.
var conditionMethod = peer.NewMethod[conditionRequest, []byte]("replica.condition")

// conditionCache holds the compiled conditions of a group, by the version of their deletes.
type conditionCache struct {
	files    conditionstore.Store
	compiled sync.Map // conditionKey to compiledCondition.
	// erased has the conditionKey of each condition that no replica of the shard had. Without it, each old file would ask them for each one.
	erased sync.Map
	loads  singleflight.Group
	// discarded maps the ID of each condition that need not outlast ConditionLifetime to the time of that request. The file can arrive later.
	discarded sync.Map
}

// compiledCondition takes rows with the column types of one fenceVersion.
type compiledCondition struct {
	condition    part.RowCondition // Nil if it did not fit the budget.
	sizeBytes    int64
	fenceVersion uint64
}

type conditionKey struct {
	version uint64
	id      string
}

func (h *Host) handleCondition(ctx context.Context, request *conditionRequest) (content *[]byte, err error) {
	g, err := h.getGroup(request.Table)
	if err != nil {
		return nil, err
	}
	content = new([]byte)
	if request.IsDiscarded {
		g.conditions.discarded.Store(request.ID, time.Now())
		wait.Wake(g.deletes.wakeup)
		return content, nil
	}
	return content, g.tasks.run(ctx, func(ctx context.Context) (err error) {
		if request.Content != nil {
			if err := h.waitForConditionMemory(ctx, int64(len(request.Content))); err != nil {
				return err
			}
			return g.conditions.files.Write(request.Content)
		}
		*content, err = g.conditions.files.Read(request.ID)
		return err
	})
}

// StoreCondition returns the ID of content once two replicas of each shard of table have it. The others fetch it when they need it.
func (h *Host) StoreCondition(ctx context.Context, table *schema.Table, content []byte) (string, error) {
	const maximumBytesInFlight = 256 << 20
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := &conditionRequest{Table: table.UUID, Content: content}
	errs := wait.RunAll(max(maximumBytesInFlight/topology.ReplicaCount/len(content), 1), table.ShardCount, func(index int) error {
		results := make(chan error, topology.ReplicaCount)
		for _, node := range h.config.Topology.GetReplicas(index + 1) {
			go func() {
				_, err := conditionMethod.Call(ctx, h.config.PeerClient, node.Name, request)
				results <- err
			}()
		}
		var failures []error
		for storedCount := 0; storedCount < 2 && len(failures) < 2; {
			if err := <-results; err == nil {
				storedCount++
			} else if errcode.Is(err, errcode.TooManyParts) { // It names the cause better than an absent node does.
				failures = slices.Insert(failures, 0, err)
			} else {
				failures = append(failures, err)
			}
		}
		switch {
		case len(failures) < 2:
			return nil
		case errcode.Is(failures[0], errcode.TooManyParts):
			return fmt.Errorf("nothing was deleted: %w", failures[0])
		}
		return errcode.New(errcode.TableIsReadOnly, "nothing was deleted, because fewer than two replicas of shard %d have stored the condition: %v", index+1, failures[0])
	})
	return conditionstore.ComputeID(content), cmp.Or(errs...)
}

// DiscardCondition makes the replicas of table erase a condition whose statement cannot take effect any more. It asks one that does
// not answer again in the background, until that would erase it by itself, after ConditionLifetime.
func (h *Host) DiscardCondition(ctx context.Context, table *schema.Table, id string) {
	nodes := slices.DeleteFunc(h.config.Topology.ListNodes(), func(node topology.Node) bool { return node.Shard > table.ShardCount })
	sendRequests := func(ctx context.Context) (isDone bool) {
		ctx, cancel := context.WithTimeout(ctx, conditionDiscardTimeout)
		defer cancel()
		var remaining []topology.Node
		for index, err := range wait.RunAll(len(nodes), len(nodes), func(index int) error {
			_, err := conditionMethod.Call(ctx, h.config.PeerClient, nodes[index].Name, &conditionRequest{Table: table.UUID, ID: id, IsDiscarded: true})
			return err
		}) {
			if err != nil {
				remaining = append(remaining, nodes[index])
			}
		}
		nodes = remaining
		return nodes == nil
	}
	if sendRequests(context.WithoutCancel(ctx)) {
		return
	}
	h.tasks.start(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, ConditionLifetime)
		defer cancel()
		for delay := conditionDiscardTimeout; wait.Sleep(ctx, delay) && !sendRequests(ctx); {
			delay = min(2*delay, maxConditionDiscardDelay)
		}
	})
}

// findUnlistedCondition returns the time of the oldest condition that no delete of the catalog has, or the zero time.
func (g *group) findUnlistedCondition() (oldestTime time.Time, _ error) {
	var catalog *manifest.Table
	if g.readState(func() { catalog = g.machine.GetTable() }); catalog == nil {
		return oldestTime, nil
	}
	writeTimes, err := g.conditions.files.ListWriteTimes()
	for _, d := range catalog.Deletes {
		delete(writeTimes, d.ConditionID)
	}
	for _, writeTime := range writeTimes {
		if oldestTime.IsZero() || writeTime.Before(oldestTime) {
			oldestTime = writeTime
		}
	}
	return oldestTime, err
}

// createDeletes returns the deletes of the files for a reader with table, or nil. It runs under the mutex.
func (g *group) createDeletes(table *schema.Table) *part.Deletes {
	return g.createSelectedDeletes(table, func(schema.Delete) bool { return true }, true)
}

// createSelectedDeletes is createDeletes without some deletes. Together with deletion.ErrConditionErased, List returns the known ones.
// An expiry that cannot be evaluated belongs to a former TTL. A salvage or a load may return its rows, because all replicas get the
// result. If the files are served, this replica alone would.
func (g *group) createSelectedDeletes(table *schema.Table, isSelected func(schema.Delete) bool, areFilesServed bool) *part.Deletes {
	if table == nil || !table.MayHaveDeletedRows() {
		return nil
	}
	catalog := g.machine.GetTable()
	list := func(ctx context.Context, file *part.File, appliedVersion uint64) (deletes []part.Delete, result error) {
		if appliedVersion < table.Deletes.FinishedVersion {
			g.deletes.requestPass()
		}
		summary, err := file.Summary()
		if err != nil {
			return nil, err
		}
		unapplied, err := deletion.ListUnapplied(table.Deletes, catalog, appliedVersion)
		if err != nil {
			return nil, errcode.New(errcode.AllReplicasAreStale, "replica %s cannot read %s: %w", g.host.node.Name, file.Path(), err)
		}
		for _, d := range unapplied {
			if !isSelected(d) || !deletion.AffectsPartition(d, summary.PartitionID) {
				continue
			}
			if d.IsReopened {
				if isNeeded, err := needsReopenedDelete(file, d, catalog, appliedVersion); err != nil {
					return nil, err
				} else if !isNeeded {
					continue
				}
			}
			switch fileDelete, err := g.loadFileDelete(ctx, table, d, file, summary); {
			case errors.Is(err, errColumnAbandoned):
			case err != nil && deletion.CanOmitReissued(d, table.Deletes, catalog, appliedVersion, err):
			case errors.Is(err, deletion.ErrConditionErased) && d.Expiry != nil && !areFilesServed:
			case errors.Is(err, deletion.ErrConditionErased):
				result = errcode.New(errcode.AllReplicasAreStale, "%s: %w (of %s)", file.Path(), err, time.Unix(d.UnixTime, 0).UTC().Format(time.DateTime))
			case err != nil:
				return nil, errcode.New(errcode.AllReplicasAreStale, "replica %s lacks the condition of the delete at version %d: %w", g.host.node.Name, d.Version, err)
			default:
				deletes = append(deletes, fileDelete)
			}
		}
		return deletes, result
	}
	deletes := &part.Deletes{Version: table.Deletes.GetLastVersion(), RecordedVersion: deletion.GetRecordedVersion(table.Deletes, catalog), List: list}
	if generationID := g.machine.Manifest().GenerationID; generationID != 0 {
		deletes.CheckVersion = func(version uint64) error {
			if err := deletion.CheckKept(generationID, catalog, version); err != nil {
				g.deletes.requestPass()
				return errcode.New(errcode.AllReplicasAreStale, "replica %s cannot read a part with the delete at version %d: %w", g.host.node.Name, version, err)
			}
			return nil
		}
	}
	return deletes
}

// needsReopenedDelete reports whether file can have a row of d.
func needsReopenedDelete(file *part.File, d schema.Delete, catalog *manifest.Table, appliedVersion uint64) (bool, error) {
	if deletion.HasAppliedInOwnHistory(d, catalog, appliedVersion) {
		return false, nil
	}
	isEarlier, err := file.MapInserts(func(insert part.Insert) bool { return insert.TableVersion < d.Version })
	return slices.Contains(isEarlier, true), err
}

// loadFileDelete fails with deletion.ErrConditionErased unless file has the values of the dropped columns that d reads.
// It fails with errColumnAbandoned if file must keep its rows.
func (g *group) loadFileDelete(ctx context.Context, table *schema.Table, d schema.Delete, file *part.File, summary part.Summary) (part.Delete, error) {
	restored, droppedIDs := deletion.RestoreDroppedColumns(table, d)
	if restored == nil {
		return part.Delete{}, deletion.ErrConditionErased
	}
	if droppedIDs != nil {
		if missingIDs, err := file.ListMissingColumns(restored); err != nil || slices.ContainsFunc(droppedIDs, func(id schema.ColumnID) bool { return slices.Contains(missingIDs, id) }) {
			return part.Delete{}, cmp.Or(err, deletion.ErrConditionErased)
		}
	}
	condition, err := g.loadCondition(ctx, restored, d)
	if droppedIDs != nil {
		condition = nil // The caller's reader lacks those columns, and Borrow supplies another.
	}
	if err == nil && d.Version <= summary.TableVersion { // Only a reissued delete applies to such a file.
		err = g.checkReissuedColumns(d, file)
	}
	return g.createFileDelete(restored, d, summary.PartitionID, condition), err
}

var errColumnAbandoned = errcode.New(errcode.NoSuchColumnInTable, "the file was merged under an abandoned generation that lacked a column of the delete")

// checkReissuedColumns takes a file that an abandoned generation has written. That generation can have dropped a column of d. A reader
// then gives all rows its default, which says nothing about the values for which d was issued.
func (g *group) checkReissuedColumns(d schema.Delete, file *part.File) error {
	if hasColumns, err := file.HasColumns(d.ColumnIDs); hasColumns || err != nil {
		return err
	}
	return cmp.Or(file.ScanInserts(func(insert part.Insert) error {
		if d.Expiry == nil && insert.TableVersion < d.Version { // The forced generation has suspended the TTL, and said so.
			g.reportFailedRow(d.ConditionID, part.FailedRow{File: file, Cause: errColumnAbandoned})
		}
		return nil
	}), errColumnAbandoned)
}

// createFileDelete takes the result of loadCondition.
func (g *group) createFileDelete(table *schema.Table, d schema.Delete, partitionID string, condition part.RowCondition) part.Delete {
	result := part.Delete{StartVersion: deletion.GetStartVersion(d, partitionID), EndVersion: deletion.GetEndVersion(d), Condition: condition}
	if d.Expiry == nil { // expireParts reports the rows for which a TTL fails, for as long as it does.
		result.ReportFailedRow = func(row part.FailedRow) { g.reportFailedRow(d.ConditionID, row) }
	}
	if condition == nil {
		result.Borrow = g.host.createBorrow(table, func(ctx context.Context) (part.RowCondition, error) {
			borrowed, _, err := g.compileCondition(ctx, table, d)
			if err != nil {
				return nil, errcode.New(errcode.AllReplicasAreStale, "replica %s cannot load the condition of the delete at version %d: %v", g.host.node.Name, d.Version, err)
			}
			return borrowed, nil
		})
	}
	return result
}

// loadCondition returns the compiled condition of d, or nil if it exists and does not fit the budget.
func (g *group) loadCondition(ctx context.Context, table *schema.Table, d schema.Delete) (part.RowCondition, error) {
	key, memory := conditionKey{d.Version, d.ConditionID}, g.host.conditionMemory
	if _, isErased := g.conditions.erased.Load(key); isErased {
		return nil, deletion.ErrConditionErased
	}
	stored, _ := g.conditions.compiled.Load(key)
	if cached, isCached := stored.(compiledCondition); isCached && cached.fenceVersion == table.FenceVersion && (cached.condition != nil || !memory.hasRoom(cached.sizeBytes)) {
		return cached.condition, nil
	}
	select {
	case result := <-g.conditions.loads.DoChan(fmt.Sprint(key, table.FenceVersion), func() (any, error) {
		compiled := compiledCondition{fenceVersion: table.FenceVersion}
		err := g.tasks.run(context.WithoutCancel(ctx), func(ctx context.Context) (err error) {
			compiled.condition, compiled.sizeBytes, err = g.compileCondition(ctx, table, d)
			return err
		})
		if err == nil {
			compiled.condition = memory.reserve(compiled.condition, compiled.sizeBytes)
			g.conditions.compiled.Store(key, compiled)
		} else if errors.Is(err, deletion.ErrConditionErased) && d.Expiry == nil { // That of an expiry depends on table.
			g.conditions.erased.Store(key, nil)
		}
		return compiled, err
	}):
		return result.Val.(compiledCondition).condition, result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (g *group) compileCondition(ctx context.Context, table *schema.Table, d schema.Delete) (condition part.RowCondition, sizeBytes int64, err error) {
	var content []byte
	if d.Expiry == nil {
		if content, err = g.findCondition(ctx, d.ConditionID, table.Deletes.HasEnded(d)); err != nil {
			return nil, 0, err
		}
	}
	err = runInSlot(ctx, g.host.conditionMemory.compileSlots, func() error {
		return errcode.CatchPanic("the compilation of a condition", func() (err error) {
			condition, sizeBytes, err = g.host.config.CompileDelete(table, d, content)
			return err
		})
	})
	return condition, sizeBytes, err
}

// findCondition reads a condition, or fetches and stores it. That of an unfinished delete is in every shard.
func (g *group) findCondition(ctx context.Context, id string, isFinished bool) ([]byte, error) {
	h := g.host
	content, lastError := g.conditions.files.Read(id)
	if content != nil {
		return content, nil
	}
	nodes := h.config.Topology.GetReplicas(h.node.Shard)
	candidates := nodes[:]
	if !isFinished {
		candidates = slices.Concat(candidates, h.config.Topology.ListNodes())
	}
	for _, node := range candidates[:min(len(candidates), 4*topology.ReplicaCount)] {
		if node.Name == h.node.Name {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, conditionCallTimeout)
		response, err := conditionMethod.Call(callContext, h.config.PeerClient, node.Name, &conditionRequest{Table: g.id.Table, ID: id})
		if cancel(); err != nil {
			lastError = fmt.Errorf("ask node %s: %w", node.Name, err)
		} else if conditionstore.ComputeID(*response) == id {
			g.files.LogFailure("store the condition of a delete", g.conditions.files.Write(*response))
			return *response, nil
		}
	}
	if isFinished {
		return nil, cmp.Or(lastError, deletion.ErrConditionErased)
	}
	return nil, cmp.Or(lastError, deletion.ErrConditionAbsent)
}

// eraseConditions removes the conditions that deletion.IsConditionNeeded gives up, and those of statements that have failed.
func (g *group) eraseConditions(ctx context.Context) error {
	var catalog *manifest.Table
	if g.readState(func() { catalog = g.machine.GetTable() }); catalog == nil {
		return nil
	}
	var retainedError error
	getState := sync.OnceValue(func() schema.Deletes {
		var definition struct {
			Deletes schema.Deletes `json:"deletes"`
		}
		_ = json.Unmarshal(catalog.Definition, &definition) // Without it, every condition is needed.
		return definition.Deletes
	})
	getRetainedVersion := sync.OnceValue(func() (version uint64) {
		version, retainedError = g.findRetainedVersion(getState().FinishedVersion)
		return version
	})
	isConfirmed := sync.OnceValue(func() bool {
		confirmed, err := g.host.confirmTable(ctx, g.id.Table)
		return err == nil && confirmed.Version == catalog.Version
	})
	g.conditions.compiled.Range(func(key, _ any) bool {
		if key.(conditionKey).version <= getState().FinishedVersion {
			g.conditions.compiled.Delete(key)
		}
		return true
	})
	g.conditions.discarded.Range(func(id, requestTime any) bool {
		if time.Since(requestTime.(time.Time)) > ConditionLifetime {
			g.conditions.discarded.Delete(id)
		}
		return true
	})
	err := g.conditions.files.RemoveUnneeded(func(id string, age time.Duration) bool {
		for _, d := range slices.Backward(catalog.Deletes) {
			if d.ConditionID == id {
				return d.Version > getState().FinishedVersion || deletion.IsConditionNeeded(d, getState(), getRetainedVersion())
			}
		}
		_, isDiscarded := g.conditions.discarded.Load(id)
		return age < ConditionLifetime && !isDiscarded || !isConfirmed()
	})
	return errors.Join(err, retainedError)
}
