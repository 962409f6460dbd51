package replica

import (
	"cmp"
	"context"
	"fmt"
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
	// minimumExpiries holds, for the parts whose rows were read under table, a Unix time before which they do not expire.
	minimumExpiries map[*part.File]int64
}

// listExpiredFiles returns the files of snapshot that have expired at the Unix time nowSeconds. A file that cannot be
// evaluated causes an error, but does not keep the others from expiring.
func (c *expiryChecker) listExpiredFiles(
	ctx context.Context, snapshot *part.Snapshot, layout TableLayout, nowSeconds int64,
) (expired []*part.File, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previousExpiries := c.minimumExpiries
	if c.table != snapshot.Table {
		previousExpiries = nil
	}
	c.table, c.minimumExpiries = snapshot.Table, map[*part.File]int64{}
	for _, partition := range snapshot.Partitions {
		if !mayHaveExpiredRows(partition, layout, nowSeconds) {
			continue
		}
		for _, file := range partition.Files {
			mayBeExpired, isExpired := analyzeExpiry(layout, nowSeconds, file.GetRanges)
			// A part without rows still makes the retries of its inserts duplicates, until its whole partition has expired.
			if rowCount, err := snapshot.Deletes.CountStoredRows(file); err == nil && rowCount == 0 {
				_, isExpired = analyzeExpiry(layout, nowSeconds, func(id schema.ColumnID, _ *column.Type) (part.Ranges, error) { return partition.GetKeyBounds(id) })
				mayBeExpired = false
			}
			if mayBeExpired && !isExpired {
				expiry := previousExpiries[file]
				if expiry <= nowSeconds {
					var readErr error
					expiry, readErr = readExpiry(ctx, snapshot.Table, file, layout, nowSeconds)
					if readErr != nil {
						err = cmp.Or(err, fmt.Errorf("evaluate the TTL of %s: %w", file.Path(), readErr))
						continue
					}
				}
				c.minimumExpiries[file], isExpired = expiry, expiry <= nowSeconds
			}
			if isExpired && len(expired) < maxExpiredParts {
				expired = append(expired, file)
			}
		}
	}
	return expired, err
}

func mayHaveExpiredRows(partition *part.Partition, layout TableLayout, nowSeconds int64) bool {
	mayBeExpired, _ := analyzeExpiry(layout, nowSeconds, func(id schema.ColumnID, t *column.Type) (part.Ranges, error) {
		ranges, err := partition.GetKeyBounds(id)
		if ranges.Minimum == nil { // The exact ranges cost a read of every file's footer.
			ranges = partition.GetRanges(id, t)
		}
		return ranges, err
	})
	return mayBeExpired
}

func analyzeExpiry(layout TableLayout, nowSeconds int64, getRanges func(schema.ColumnID, *column.Type) (part.Ranges, error)) (mayBeExpired, isExpired bool) {
	ids, types := layout.GetTTLColumns(), layout.GetTTLTypes()
	minimums, maximums := make([]column.Vector, len(ids)), make([]column.Vector, len(ids))
	for index, id := range ids {
		if ranges, err := getRanges(id, types[index]); err == nil && ranges.Flags[0] == part.HasValue|part.HasBounds {
			minimums[index], maximums[index] = ranges.Minimum, ranges.Maximum
		}
	}
	return layout.AnalyzeExpiry(minimums, maximums, nowSeconds)
}

// readExpiry returns the expiry of the first granule of file that has not expired at nowSeconds, or nowSeconds if all have.
func readExpiry(ctx context.Context, table *schema.Table, file *part.File, layout TableLayout, nowSeconds int64) (expiry int64, err error) {
	_, err = findGranule(ctx, table, file, layout, func(rows *column.Block) (_ bool, err error) {
		expiry, err = layout.ComputeExpiry(rows)
		return expiry > nowSeconds, err
	})
	return max(expiry, nowSeconds), err
}

// findGranule reports whether the columns of the TTL satisfy matches in some granule of file. It stops at the first.
func findGranule(ctx context.Context, table *schema.Table, file *part.File, layout TableLayout, matches func(*column.Block) (bool, error)) (bool, error) {
	reader := part.NewReader(table, layout)
	segmentCount, err := file.GetSegmentCount()
	if err != nil {
		return false, err
	}
	for segmentIndex := range segmentCount {
		segment, err := file.LoadSegment(segmentIndex)
		if err != nil || ctx.Err() != nil {
			return false, cmp.Or(err, ctx.Err())
		}
		for granule := range segment.GranuleCount() {
			rows := &column.Block{RowCount: segment.GetRowCount(granule)}
			for _, id := range layout.GetTTLColumns() {
				values, err := reader.Read(segment, granule, id)
				if err != nil {
					return false, err
				}
				rows.Vectors = append(rows.Vectors, values)
			}
			if isFound, err := matches(rows); err != nil || isFound {
				return isFound, err
			}
		}
	}
	return false, nil
}

// ExpireParts drops the expired parts of a table, once its shard has logged tableVersion. It fails unless this node leads that shard.
func (h *Host) ExpireParts(ctx context.Context, tableUUID string, tableVersion uint64) error {
	g, err := h.getGroup(tableUUID)
	if err != nil {
		return err
	}
	// The leader examines only the parts that it holds.
	snapshot, err := g.waitForSnapshot(ctx, part.ReadOptions{WaitForLeader: true, MinimumVersion: tableVersion})
	if err != nil {
		return err
	}
	snapshot.Release()
	isLeader := false
	if g.runLocked(func() { _, isLeader = g.machine.GetAgreedTime() }); !isLeader {
		return errcode.New(errcode.TableIsReadOnly, "node %s does not lead its shard", h.node.Name)
	}
	return g.tasks.run(ctx, g.expireParts)
}

// FindExpiry drops the expired parts of a table. If expired rows remain in a partition, or in any if partitionID is empty, it returns
// the Unix time by which they have, and otherwise 0. It fails unless this node leads its shard.
func (h *Host) FindExpiry(ctx context.Context, tableUUID string, tableVersion uint64, partitionID string) (int64, error) {
	g, err := h.getGroup(tableUUID)
	if err == nil {
		err = h.ExpireParts(ctx, tableUUID, tableVersion)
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
	hasExpiredRow := func(rows *column.Block) (bool, error) { return layout.HasExpiredRow(rows, nowSeconds) }
	for _, partition := range selectPartitions(snapshot, partitionID) {
		for _, file := range partition.Files {
			if mayBeExpired, _ := analyzeExpiry(layout, nowSeconds, file.GetRanges); !mayBeExpired {
				continue
			}
			if isFound, err := findGranule(ctx, snapshot.Table, file, layout, hasExpiredRow); err != nil || isFound {
				return partition.ID, err
			}
		}
	}
	return "", nil
}
