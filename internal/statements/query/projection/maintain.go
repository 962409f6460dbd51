package projection

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const (
	// roundInterval is the pause between rounds of builds, in which inserts accumulate for the next span.
	roundInterval = time.Second
	// Once queries have met demandFileCount uncovered files, which costs about as much as a span, the next round starts at once, and
	// its one thread precedes them. Behind them, it would fall further back the more they cost.
	demandFileCount = 2000
	// maximumRoundDuration ends a round, so that its snapshot does not retain merged parts, and new rows do not wait for old ones.
	maximumRoundDuration = 5 * time.Second
	// A partition with fewer uncovered rows and files than these gets no span until it has been unchanged for idleDuration.
	minimumSpanRows  = part.MaximumGranuleRows
	minimumSpanFiles = 64
	idleDuration     = 10 * time.Second
	// maximumSpanRows bounds a span of several parts.
	maximumSpanRows = 16 << 20
	failureBackoff  = 30 * time.Second
)

var errIncomplete = errcode.New(errcode.AllReplicasAreStale, "a part awaits a delete, or is unreadable")

// schedule decides when a partition is built.
type schedule struct {
	source               *part.Partition // The version at the last round.
	changeTime, failTime time.Time
	failure              error
	deleteVersion        uint64 // Of the table at the last round.
}

// Run keeps the caches current until ctx ends. It passes the result of each round to reportResult.
func (s *Store) Run(ctx context.Context, reportResult func(error)) {
	for ctx.Err() == nil {
		isPending, err := s.runRound(ctx, func(*plan.Projection) bool { return true }, false)
		if errcode.Is(err, errcode.AllReplicasAreStale) || errcode.Is(err, errcode.TableIsReadOnly) { // It waits for its replica, which has its own status.
			err = nil
		}
		if reportResult(cmp.Or(s.repeatRemovals(""), err)); isPending {
			continue
		}
		select {
		case <-time.After(roundInterval):
		case <-s.demand:
		case <-ctx.Done():
		}
	}
}

// Materialize returns once the cache of a projection has covered every insert that was acknowledged before the call.
func (s *Store) Materialize(ctx context.Context, projection *plan.Projection) (err error) {
	for isPending := true; isPending && err == nil; {
		isPending, err = s.runRound(ctx, func(other *plan.Projection) bool { return other.ID == projection.ID }, true)
		if errcode.Get(err).IsRetryable() && wait.Sleep(ctx, roundInterval/10) {
			isPending, err = true, nil
		}
	}
	return err
}

// runRound builds the selected caches for a while. isPending says that it has left work which is due.
func (s *Store) runRound(ctx context.Context, isSelected func(*plan.Projection) bool, isForced bool) (isPending bool, err error) {
	select {
	case s.buildSlot <- struct{}{}:
		defer func() { <-s.buildSlot }()
	case <-ctx.Done():
		return false, ctx.Err()
	}
	s.wasDemanded = s.uncoveredFileCount.Swap(0) >= demandFileCount
	caches, err := s.updateCaches()
	for _, c := range caches {
		if !isSelected(c.projection) {
			continue
		}
		hasWork, buildError := s.buildCache(ctx, c, isForced)
		s.mutex.Lock()
		if c.failure = ""; buildError != nil {
			c.failure = buildError.Error()
		}
		s.mutex.Unlock()
		if buildError != nil && !isForced {
			buildError = fmt.Errorf("%s of table %s: %w", c.projection.Name, c.projection.Source.Table.Name, errcode.HideValues(buildError))
		}
		isPending, err = isPending || hasWork, errors.Join(err, buildError)
	}
	return isPending && ctx.Err() == nil, cmp.Or(ctx.Err(), err)
}

// buildCache uses a confirmed snapshot, because a replica that is behind would seem to have lost rows.
func (s *Store) buildCache(ctx context.Context, c *cache, isForced bool) (isPending bool, err error) {
	table := c.projection.Source.Table
	snapshot, err := s.config.OpenSnapshot(ctx, table.UUID, part.ReadOptions{MinimumVersion: table.Version})
	if err != nil {
		return false, err
	}
	defer snapshot.Release()
	if inserts := c.projection.Source.Inserts; inserts != nil {
		snapshot = SelectRange(snapshot, *inserts)
	}
	isPresent := map[string]bool{}
	for _, partition := range snapshot.Partitions {
		isPresent[partition.ID] = true
	}
	maps.DeleteFunc(c.schedules, func(id string, _ *schedule) bool { return !isPresent[id] })
	for _, id := range s.listPartitions(c) {
		if !isPresent[id] {
			s.replaceChain(c, id, nil)
		}
	}
	startTime := time.Now()
	for _, partition := range slices.Backward(snapshot.Partitions) {
		if time.Since(startTime) > maximumRoundDuration || ctx.Err() != nil {
			return true, err
		}
		timing := cmp.Or(c.schedules[partition.ID], &schedule{})
		c.schedules[partition.ID] = timing
		hasNewDelete := timing.deleteVersion != snapshot.Table.Deletes.GetLastVersion() // The row that has failed can be deleted.
		if timing.deleteVersion = snapshot.Table.Deletes.GetLastVersion(); timing.source != partition {
			timing.source, timing.changeTime = partition, time.Now()
		}
		if isForced || hasNewDelete || timing.failure == nil || errors.Is(timing.failure, errIncomplete) || time.Since(timing.failTime) > failureBackoff {
			var hasWork bool
			hasWork, timing.failure = s.buildPartition(ctx, c, snapshot, partition, isForced || time.Since(timing.changeTime) > idleDuration)
			isPending, timing.failTime = isPending || hasWork, time.Now()
			if timing.failure != nil && !errors.Is(timing.failure, errIncomplete) && ctx.Err() == nil {
				s.config.Logger.Warn("build a projection", "table", table.Name.String(), "projection", c.projection.Name, "partition", partition.ID, "error", errcode.HideValues(timing.failure))
			}
		}
		if err == nil && timing.failure != nil {
			err = fmt.Errorf("partition %s: %w", partition.ID, timing.failure)
		}
	}
	return isPending, err
}

// buildPartition removes the spans that do not match partition, adds one, and combines the last ones.
func (s *Store) buildPartition(ctx context.Context, c *cache, snapshot *part.Snapshot, partition *part.Partition, isIdle bool) (isPending bool, err error) {
	acquired := s.acquireChain(c, partition.ID)
	defer s.releaseSpans(acquired.spans)
	d := *acquired.divide(c.projection.StateTable, snapshot, partition)
	if !d.isComplete() { // The spans match again once a delete has found that it does not affect their files.
		return false, errIncomplete
	}
	spans := slices.Clip(acquired.spans[:d.spanCount])
	if d.spanCount < len(acquired.spans) {
		s.replaceChain(c, partition.ID, spans)
	}
	name := fileName{partitionID: partition.ID}
	if len(spans) > 0 {
		name.start = spans[len(spans)-1].end
	}
	if d.uncovered != nil {
		firstIndex, fileCount := len(partition.Files)-len(d.uncovered.Files), 0
		for ; fileCount < len(partition.Files) && (fileCount <= firstIndex || name.end.rowCount < name.start.rowCount+maximumSpanRows); fileCount++ {
			name.end = d.ends[fileCount+1].getPrefix()
		}
		if !isIdle && name.end.rowCount-name.start.rowCount < minimumSpanRows && fileCount-firstIndex < minimumSpanFiles {
			return false, nil
		}
		d.uncovered, isPending = selectFiles(partition, partition.Files[firstIndex:fileCount]), fileCount < len(partition.Files)
		rows := selectRows(snapshot, []*division{&d}, func(d *division) (*part.Partition, []bool) { return d.uncovered, d.shared.isUncovered })
		added, err := s.writeSpan(ctx, c, name, rows, nil)
		if err != nil {
			return false, err
		}
		spans = append(spans, added)
		s.replaceChain(c, partition.ID, spans)
	}
	return isPending, s.combineSpans(ctx, c, partition.ID, spans, isIdle)
}

// Status describes the cache of one projection on this node.
type Status struct {
	FileCount, GroupCount, SizeBytes uint64
	// UncoveredRowCount is the rows of the table that a query has to aggregate itself.
	UncoveredRowCount uint64
	Failure           string // Of the last round of builds, or empty.
}

// GetStatus compares the cache of a projection with snapshot.
func (s *Store) GetStatus(projectionID string, snapshot *part.Snapshot) (status Status) {
	s.mutex.Lock()
	c := cmp.Or(s.caches[projectionID], &cache{})
	status.Failure = c.failure
	s.mutex.Unlock()
	for _, partition := range snapshot.Partitions {
		acquired := s.acquireChain(c, partition.ID)
		for _, file := range partition.Files {
			status.UncoveredRowCount += file.RowCount()
		}
		for _, matching := range acquired.spans[:acquired.divide(c.projection.StateTable, snapshot, partition).spanCount] {
			status.UncoveredRowCount -= matching.end.rowCount - matching.start.rowCount
			for _, file := range matching.listFilesWithRows() {
				summary, _ := file.Summary() // A query reports the damage.
				status.FileCount, status.GroupCount, status.SizeBytes = status.FileCount+1, status.GroupCount+file.RowCount(), status.SizeBytes+summary.SizeBytes
			}
		}
		s.releaseSpans(acquired.spans)
	}
	return status
}
