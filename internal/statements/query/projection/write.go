package projection

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/bufferstack"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/aggregate"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/statements/query/scan"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// scanLimitBytes bounds the blocks and expressions of a build, besides its states.
const scanLimitBytes = 256 << 20

// spanWriter aggregates the input of one span, and writes a file whenever the states reach Config.FileBytes.
type spanWriter struct {
	*Store
	cache    *cache
	worker   *scheduler.Worker // Nil until the first block.
	class    scheduler.Class
	name     fileName
	keys     *hashtable.Table
	builders []aggregate.StateBuilder // They are accumulators if hasStates.
	*spanBuffers
	hasStates bool     // The input has states, not rows of the table.
	hasInput  bool     // Since the last file.
	rowCounts []uint64 // Of the files that have been written.
}

// spanBuffers is the memory that the next span reuses.
type spanBuffers struct {
	buffer []byte
	// rowBuilders are those that were last used for rows of projection.
	projection  *plan.Projection
	rowBuilders []aggregate.StateBuilder
}

var idleSpanBuffers = bufferstack.Stack[spanBuffers]{IdleTimeout: 5 * roundInterval}

// writeSpan returns a span without references. input has rows of the table, or states of the projection. For states,
// boundaries can have ascending values of findRangeKey, at each of which a new file begins.
func (s *Store) writeSpan(ctx context.Context, c *cache, name fileName, input *part.Snapshot, boundaries column.Vector) (*span, error) {
	name.buildID = max(rand.Uint64(), 1)
	w := &spanWriter{Store: s, cache: c, name: name, hasStates: input.Table == c.projection.StateTable}
	w.spanBuffers = idleSpanBuffers.Get()
	defer func() { w.worker.Release() }()
	w.resetGroups()
	err := operator.CatchPanic(func() error {
		if err := s.config.FS.MkdirAll(c.directory, durable.DirectoryMode); err != nil { // An operator can have deleted it.
			return err
		}
		for index := 0; index == 0 || boundaries != nil && index <= boundaries.Len(); index++ {
			err := w.addInput(ctx, input, boundaries, index)
			if err == nil && w.hasInput {
				err = w.writeFile()
			}
			if err != nil {
				return err
			}
		}
		if w.rowCounts == nil {
			return w.writeFile()
		}
		return nil
	})
	result := &span{start: name.start, end: name.end, referenceCount: 1}
	for index, rowCount := range w.rowCounts {
		name.index, name.fileCount, name.rowCount = index, len(w.rowCounts), rowCount
		result.files = append(result.files, s.newFile(c.directory, name))
		if err == nil {
			err = s.config.FS.Rename(w.getTemporaryPath(index), result.files[index].Path())
		}
		if err != nil {
			_ = s.removeFile(w.getTemporaryPath(index)) // The next round reports a failure.
		}
	}
	if err != nil {
		s.releaseSpans([]*span{result})
		return nil, err
	}
	result.referenceCount = 0
	idleSpanBuffers.Put(w.spanBuffers) // After an error, its builders can have rows.
	return result, nil
}

func (w *spanWriter) getTemporaryPath(index int) string {
	return w.config.FS.PathJoin(w.cache.directory, fmt.Sprintf("%x_%d.tmp", w.name.buildID, index))
}

func (w *spanWriter) resetGroups() {
	projection := w.cache.projection
	var keyTypes []*column.Type
	for _, key := range projection.StateTable.Columns[:len(projection.Aggregate.Keys)] {
		keyTypes = append(keyTypes, key.Type)
	}
	w.keys, w.hasInput = hashtable.New(keyTypes), false
	if w.hasStates {
		w.builders = column.MapSlice(projection.Functions, func(f *aggregate.Function) aggregate.StateBuilder { return f.NewAccumulator() })
		return
	}
	if w.projection != projection {
		w.projection, w.rowBuilders = projection, make([]aggregate.StateBuilder, len(projection.Functions))
	}
	for index, function := range projection.Functions {
		w.rowBuilders[index] = function.ResetStateBuilder(w.rowBuilders[index])
	}
	w.builders = w.rowBuilders
}

// selectKeyRange returns the filter for the keys that are below boundary rangeIndex, and not below the previous one.
func selectKeyRange(environment *operator.Environment, key *schema.Column, boundaries column.Vector, rangeIndex int) sql.Expression {
	var conditions []sql.Expression
	for offset, comparison := range []string{"greaterOrEquals", "less"} {
		if row, name := rangeIndex-1+offset, comparison+" boundary"; row >= 0 && row < boundaries.Len() {
			value := &column.Block{RowCount: 1, Vectors: []column.Vector{column.Repeat(boundaries, row, 1)}}
			environment.AddData(name, plan.Data{Kind: plan.ConstantData, Fields: []column.Field{{Type: key.Type}}, Block: value})
			conditions = append(conditions, sql.NewCall(comparison, sql.NewIdentifier(key.Name), sql.NewIdentifier(name)))
		}
	}
	return plan.JoinConjunction(conditions)
}

// addInput adds one key range of input, or all of it if boundaries is nil. It uses one thread, which aggregates several times the rows
// that a node can insert.
func (w *spanWriter) addInput(ctx context.Context, input *part.Snapshot, boundaries column.Vector, rangeIndex int) error {
	projection := w.cache.projection
	environment := operator.NewEnvironment(ctx, 1, operator.NewMemory(nil, "the build of a projection", scanLimitBytes), expr.Options{})
	request := scan.Request{Snapshot: input, Columns: projection.Source.Columns, Counters: &scan.Counters{}}
	steps, names := projection.RowSteps, slices.Clone(projection.Aggregate.Keys)
	for _, call := range projection.Aggregate.Calls {
		names = append(names, call.Arguments...)
	}
	if w.hasStates {
		request.Columns, steps, names = nil, nil, nil
		for _, stored := range input.Table.Columns {
			request.Columns = append(request.Columns, plan.SourceColumn{Field: column.Field{Name: stored.Name, Type: stored.Type}, ID: stored.ID})
			names = append(names, stored.Name)
		}
	}
	if boundaries != nil {
		request.Filter = selectKeyRange(environment, findRangeKey(input.Table), boundaries, rangeIndex)
	}
	request.Output = column.MapSlice(request.Columns, func(c plan.SourceColumn) string { return c.Name })
	stream, err := scan.NewStream(environment, request)
	if err == nil {
		stream, err = environment.Apply(stream, steps)
	}
	if err != nil {
		return err
	}
	return stream.Select(names).RunSerial(ctx, func(block *column.Block) error {
		if err := w.acquireSlot(ctx); err != nil {
			return err
		}
		return w.addBlock(block)
	})
}

// acquireSlot follows the demand, which can arise during a long build.
func (w *spanWriter) acquireSlot(ctx context.Context) error {
	class := scheduler.Merge
	if w.wasDemanded || w.uncoveredFileCount.Load() >= demandFileCount {
		class = scheduler.Live
	}
	if w.worker == nil || class != w.class {
		w.worker.Release()
		w.worker, w.class = scheduler.Default.NewTask(class, time.Now()).NewWorker(), class
	}
	return w.worker.Acquire(ctx)
}

// addBlock takes the keys, and then the state or the arguments of each call.
func (w *spanWriter) addBlock(block *column.Block) error {
	step := w.cache.projection.Aggregate
	groups, values := w.keys.Insert(block.Vectors[:len(step.Keys)], block.RowCount), block.Vectors[len(step.Keys):]
	sizeBytes := w.keys.SizeBytes()
	for index, builder := range w.builders {
		builder.Grow(w.keys.Len())
		if !w.hasStates {
			argumentCount := len(step.Calls[index].Arguments)
			builder.Add(groups, values[:argumentCount])
			values = values[argumentCount:]
		} else if err := builder.(aggregate.Accumulator).MergeStates(groups.GetRowIDs(), values[index]); err != nil {
			return err
		}
		sizeBytes += builder.SizeBytes()
	}
	if w.hasInput = true; sizeBytes < w.config.FileBytes {
		return nil
	}
	return w.writeFile()
}

func (w *spanWriter) writeFile() (err error) {
	w.buffer = w.buffer[:0]
	states := &column.Block{}
	if w.hasInput {
		ids := column.FillSequence(nil, w.keys.Len())
		states.RowCount, states.Vectors = len(ids), w.keys.GatherKeys(ids)
		for _, builder := range w.builders {
			states.Vectors = append(states.Vectors, builder.GatherStates(ids))
		}
		w.resetGroups()
		inserts := []part.Insert{{RowCount: uint64(len(ids)), AttemptIDSum: w.name.buildID}}
		identity := part.Identity{Table: w.cache.projection.StateTable, PartitionID: w.name.partitionID, Inserts: inserts}
		// Hashes do not compress, so the estimate of Build would be too low.
		if w.buffer, err = part.BuildForLookups(column.Grow(w.buffer, states.SizeBytes()), identity, states); err != nil {
			return err
		}
	}
	w.worker.Release()
	file, err := w.config.FS.Create(w.getTemporaryPath(len(w.rowCounts)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	w.rowCounts, file = append(w.rowCounts, uint64(states.RowCount)), w.config.ApplyDiskReserve(file)
	_, err = file.Write(w.buffer)
	// Without the sync, a power loss could leave a name with damaged content, which would fail a query once.
	return errors.Join(err, file.Sync(), file.Close())
}
