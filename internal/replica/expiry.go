package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// maxExpiredParts bounds the size of one TTL entry.
const maxExpiredParts = 10000

// expiryChecker finds the parts of one table whose every row has expired. The ranges in the footers decide most parts.
// It evaluates the TTL on the rows of the others, such as a part that is older than a column of the TTL.
type expiryChecker struct {
	mutex sync.Mutex
	table *schema.Table
	// expiries has the results for the parts whose rows were read under table.
	expiries map[*part.File]fileExpiry
}

// fileExpiry is what the rows of a part say about its expiry.
type fileExpiry struct {
	minimumSeconds int64 // The part does not expire before this Unix time.
	rowError       error // Of a row for which the TTL fails. That row never expires.
}

// expiredFiles is the result of listExpiredFiles.
type expiredFiles struct {
	files []*part.File
	// readError is that of a file which could not be examined, and rowError that of a row for which the TTL fails. Neither keeps
	// other files from expiring.
	readError, rowError error
}

// listExpiredFiles returns the files of snapshot that have expired at the Unix time nowSeconds. keepsDeletedInserts says that
// the table has had a DELETE, and that an expiry can remove the rows of a part that stays.
func (c *expiryChecker) listExpiredFiles(ctx context.Context, snapshot *part.Snapshot, layout TableLayout, nowSeconds int64, keepsDeletedInserts bool) (result expiredFiles) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previousExpiries := c.expiries
	if c.table != snapshot.Table {
		previousExpiries = nil
	}
	c.table, c.expiries = snapshot.Table, map[*part.File]fileExpiry{}
	for _, partition := range snapshot.Partitions {
		if !mayHaveExpiredRows(ctx, partition, layout, nowSeconds) {
			continue
		}
		for _, file := range partition.Files {
			mayBeExpired, isExpired := analyzeExpiry(ctx, layout, nowSeconds, file.GetRanges)
			// A part without rows still makes the retries of its inserts duplicates, until its whole partition has expired.
			// So does one that has lost rows to a DELETE, because its remaining rows do not show when those would have expired.
			rowCount, err := snapshot.Deletes.CountStoredRows(file)
			needsExpiredPartition := err == nil && (rowCount == 0 || keepsDeletedInserts && rowCount < file.RowCount())
			if mayBeExpired && !isExpired {
				expiry := previousExpiries[file]
				if expiry.minimumSeconds <= nowSeconds {
					var err error
					if expiry, err = readExpiry(ctx, snapshot.Table, file, layout, nowSeconds); err != nil {
						result.readError = cmp.Or(result.readError, fmt.Errorf("evaluate the TTL of %s: %w", file.Path(), err))
						continue
					}
				}
				c.expiries[file], isExpired = expiry, expiry.minimumSeconds <= nowSeconds
				if expiry.rowError != nil && result.rowError == nil { // Its message can quote values, which the status must not show.
					result.rowError = errors.New(failedRowRecord{PartitionID: partition.ID, Code: errcode.Get(expiry.rowError)}.describeRow())
				}
			}
			if needsExpiredPartition && (isExpired || rowCount == 0) {
				_, isExpired = analyzeExpiry(ctx, layout, nowSeconds, func(id schema.ColumnID, _ *column.Type) (part.Ranges, error) { return partition.GetKeyBounds(id) })
			}
			if isExpired && len(result.files) < maxExpiredParts {
				result.files = append(result.files, file)
			}
		}
	}
	return result
}

func mayHaveExpiredRows(ctx context.Context, partition *part.Partition, layout TableLayout, nowSeconds int64) bool {
	mayBeExpired, _ := analyzeExpiry(ctx, layout, nowSeconds, func(id schema.ColumnID, t *column.Type) (part.Ranges, error) {
		ranges, err := partition.GetKeyBounds(id)
		if ranges.Minimum == nil { // The exact ranges cost a read of every file's footer.
			ranges = partition.GetRanges(id, t)
		}
		return ranges, err
	})
	return mayBeExpired
}

func analyzeExpiry(ctx context.Context, layout TableLayout, nowSeconds int64, getRanges func(schema.ColumnID, *column.Type) (part.Ranges, error)) (mayBeExpired, isExpired bool) {
	ids, types := layout.GetTTLColumns(), layout.GetTTLTypes()
	minimums, maximums := make([]column.Vector, len(ids)), make([]column.Vector, len(ids))
	for index, id := range ids {
		if ranges, err := getRanges(id, types[index]); err == nil && ranges.Flags[0] == part.HasValue|part.HasBounds {
			minimums[index], maximums[index] = ranges.Minimum, ranges.Maximum
		}
	}
	err := errcode.CatchPanic("the analysis of a TTL", func() error {
		mayBeExpired, isExpired = layout.AnalyzeExpiry(ctx, minimums, maximums, nowSeconds)
		return nil
	})
	return mayBeExpired || err != nil, isExpired // After an error, the rows decide.
}

// readExpiry returns a minimumSeconds of nowSeconds if all rows of file have expired. It stops at the first granule that has not,
// unless the TTL can fail for a later row.
func readExpiry(ctx context.Context, table *schema.Table, file *part.File, layout TableLayout, nowSeconds int64) (fileExpiry, error) {
	expiry := fileExpiry{minimumSeconds: nowSeconds}
	_, err := findRows(ctx, table, file, layout, func(rows *column.Block) (bool, error) {
		seconds, err := layout.ComputeExpiry(ctx, rows)
		if err == nil {
			expiry.minimumSeconds = max(expiry.minimumSeconds, seconds)
		}
		return expiry.minimumSeconds > nowSeconds && !layout.CanTTLFail(), err
	}, func(cause error) bool {
		expiry = fileExpiry{minimumSeconds: math.MaxInt64, rowError: cause}
		return true
	})
	return expiry, err
}

// findRows passes the columns of the TTL in file to examine, and the error of each row for which that fails to examineFailure.
// It stops as soon as one of them returns true, and reports whether one has.
func findRows(
	ctx context.Context, table *schema.Table, file *part.File, layout TableLayout, examine func(*column.Block) (bool, error), examineFailure func(error) bool,
) (isFound bool, _ error) {
	reader := part.NewReader(table, layout)
	reader.Context = ctx
	visit := func(rows *column.Block, _ int) error {
		return part.IsolateFailures(ctx, rows, func(rows *column.Block, _ int) error {
			if isFound {
				return nil
			}
			isMatch, err := examine(rows)
			isFound = isMatch && err == nil
			return err
		}, func(_ int, cause error) error {
			isFound = examineFailure(cause)
			return nil
		})
	}
	err := errcode.CatchPanic("the search for expired rows", func() error {
		segmentCount, err := file.GetSegmentCount()
		for index := 0; index < segmentCount && err == nil && !isFound; index++ {
			var segment *part.Segment
			segment, err = file.LoadSegment(index)
			for granule := 0; err == nil && granule < segment.GranuleCount() && !isFound; granule++ {
				err = cmp.Or(reader.VisitRows(segment, granule, layout.GetTTLColumns(), visit), ctx.Err())
			}
		}
		return err
	})
	return isFound, err
}

// ExpireParts drops the expired parts of a table, once its shard has logged tableVersion. It fails unless this node leads that shard.
func (h *Host) ExpireParts(ctx context.Context, tableUUID string, tableVersion uint64) error {
	g, err := h.getGroup(tableUUID)
	if err != nil {
		return err
	}
	return errors.Join(g.expirePartsAt(ctx, tableVersion))
}

// expirePartsAt is expireParts for a statement.
func (g *group) expirePartsAt(ctx context.Context, tableVersion uint64) (readError, err error) {
	// The leader examines only the parts that it holds.
	snapshot, err := g.waitForSnapshot(ctx, part.ReadOptions{WaitForLeader: true, MinimumVersion: tableVersion})
	if err != nil {
		return nil, err
	}
	snapshot.Release()
	isLeader := false
	if g.runLocked(func() { _, isLeader = g.machine.GetAgreedTime() }); !isLeader {
		return nil, errcode.New(errcode.TableIsReadOnly, "node %s does not lead its shard", g.host.node.Name)
	}
	return g.expireParts(ctx)
}

// FindExpiry drops the expired parts of a table. If expired rows remain in a partition, or in any if partitionID is empty, it returns
// the Unix time by which they have, and otherwise 0. It fails unless this node leads its shard.
func (h *Host) FindExpiry(ctx context.Context, tableUUID string, tableVersion uint64, partitionID string) (int64, error) {
	g, err := h.getGroup(tableUUID)
	if err == nil {
		_, err = g.expirePartsAt(ctx, tableVersion) // The search below reports a part that it cannot read.
	}
	if err != nil {
		return 0, err
	}
	var now time.Time
	var isLeader, areMergesStopped bool
	g.readState(func() {
		now, isLeader = g.machine.GetAgreedTime()
		areMergesStopped = g.machine.Manifest().MergesStopped
	})
	if !isLeader {
		return 0, errcode.New(errcode.TableIsReadOnly, "node %s does not lead its shard", h.node.Name)
	}
	switch foundID, err := h.FindExpiredRows(ctx, tableUUID, tableVersion, partitionID, now.Unix()); {
	case err != nil || foundID == "":
		return 0, err
	case areMergesStopped:
		return 0, errcode.NewPermanent(errcode.Unfinished, "partition ID %s has expired rows, but SYSTEM STOP MERGES has stopped the TTL", foundID)
	}
	return now.Unix(), nil
}

// FindExpiredRows returns the ID of a partition with a row that has expired at the Unix time nowSeconds, or the empty string.
// Unless partitionID is empty, it examines only that partition.
func (h *Host) FindExpiredRows(ctx context.Context, tableUUID string, tableVersion uint64, partitionID string, nowSeconds int64) (string, error) {
	snapshot, err := h.OpenSnapshot(ctx, tableUUID, part.ReadOptions{WaitForLeader: true, MinimumVersion: tableVersion})
	if err != nil {
		return "", err
	}
	defer snapshot.Release()
	layout, err := h.config.CompileTable(snapshot.Table)
	if err != nil || !layout.HasTTL() {
		return "", err
	}
	hasExpiredRow := func(rows *column.Block) (bool, error) {
		expired, err := layout.SelectExpiredRows(ctx, rows, nowSeconds)
		return len(expired) > 0, err
	}
	var firstError error // A file that cannot be read does not keep the rows of others from expiring.
	for _, partition := range selectPartitions(snapshot, partitionID) {
		for _, file := range partition.Files {
			if mayBeExpired, _ := analyzeExpiry(ctx, layout, nowSeconds, file.GetRanges); !mayBeExpired {
				continue
			}
			isFound, err := findRows(ctx, snapshot.Table, file, layout, hasExpiredRow, func(error) bool { return false })
			if isFound || ctx.Err() != nil {
				return partition.ID, ctx.Err()
			}
			firstError = cmp.Or(firstError, err)
		}
	}
	return "", firstError
}
