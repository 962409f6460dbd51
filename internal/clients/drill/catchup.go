package drill

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// baseline is what a replica had before the restore.
type baseline struct {
	partitions   []partSummary // In the order of listRecentDays. Nil if the replica did not answer.
	fetchedBytes int64
}

const lagDayIndex = 1 // In listRecentDays.

// listRecentDays returns the partitions that are written while a replica is down.
func (l *load) listRecentDays() []time.Time {
	return []time.Time{l.options.getPartitionStart(l.startTime), lagDayIndex: getDay(l.startTime, lagDayAge)}
}

func (s *shardLoad) readBaseline(ctx context.Context, index int) error {
	var result baseline
	node := s.Nodes[index]
	for _, day := range s.load.listRecentDays() {
		summary, err := node.summarizeParts(ctx, s.load.options, day, 0)
		if err != nil {
			return err
		}
		result.partitions = append(result.partitions, summary)
	}
	var err error
	result.fetchedBytes, err = node.readFetchedBytes(ctx, s.load.options)
	s.baselines[index] = result
	return err
}

func (n *Node) readFetchedBytes(ctx context.Context, options Options) (int64, error) {
	var fetchedBytes int64
	err := n.scanRow(ctx, options.Timeout, "SELECT fetched_bytes "+selectTable("replicas", options), &fetchedBytes)
	return fetchedBytes, err
}

// readBaselines reads the replicas that are up, and measures what the others lack. A replica that is down
// keeps the baseline from before the drill killed it.
func (s *shardLoad) readBaselines(ctx context.Context) error {
	err := runForEach(ctx, s.Nodes, func(ctx context.Context, node *Node) error {
		pingContext, cancel := context.WithTimeout(ctx, sampleInterval)
		defer cancel()
		if isUp := node.Client.Ping(pingContext) == nil; !isUp {
			return nil
		}
		return s.readBaseline(ctx, slices.Index(s.Nodes, node))
	})
	if err != nil {
		return err
	}
	if err := s.readStartUsage(ctx); err != nil {
		return err
	}
	return s.measureLack(ctx)
}

func (s *shardLoad) readStartUsage(ctx context.Context) error {
	s.startUsage, _ = s.meters.measure(ctx)
	return ctx.Err()
}

// canMeasureLack reports whether every replica has a baseline, and one has missed at least half of lagRows. Otherwise
// the baselines differ only by the inserts in flight, which say nothing about what the restore must fetch.
func canMeasureLack(baselines []baseline, lagRows int) bool {
	var rowCounts []int64
	for _, baseline := range baselines {
		if baseline.partitions == nil {
			return false
		}
		rowCounts = append(rowCounts, baseline.partitions[lagDayIndex].rowCount)
	}
	return lagRows > 0 && 2*(slices.Max(rowCounts)-slices.Min(rowCounts)) >= int64(lagRows)
}

// measureLack compares each replica with the one that has the most rows. It prices the missing rows at the
// size of that replica's parts after the last block of the other, so a fetch of old rows inside a merged
// part counts as excess.
func (s *shardLoad) measureLack(ctx context.Context) error {
	if !canMeasureLack(s.baselines, s.load.options.LagRows) {
		return nil
	}
	for dayIndex, day := range s.load.listRecentDays() {
		var largest partSummary
		var largestNode *Node
		for index, baseline := range s.baselines {
			if baseline.partitions[dayIndex].rowCount > largest.rowCount {
				largest, largestNode = baseline.partitions[dayIndex], s.Nodes[index]
			}
		}
		for _, baseline := range s.baselines {
			if baseline.partitions[dayIndex].rowCount >= largest.rowCount {
				continue
			}
			held := baseline.partitions[dayIndex]
			later, err := largestNode.summarizeParts(ctx, s.load.options, day, held.maxBlockNumber)
			if err != nil {
				return fmt.Errorf("measure the rows that shard %d lacks: %w", s.Number, err)
			}
			if later.rowCount == 0 {
				later = largest
			}
			lackedRows := largest.rowCount - held.rowCount
			s.result.LackedRows += lackedRows
			s.result.LackedBytes += int64(float64(lackedRows) * float64(later.sizeBytes) / float64(later.rowCount))
		}
	}
	return nil
}

// measureRestore waits until the replicas are in sync, and records what that cost.
func (s *shardLoad) measureRestore(ctx context.Context) error {
	if err := s.waitForSync(ctx, s.load.options); err != nil {
		return err
	}
	s.result.RestoreSeconds = time.Since(s.clockStart).Seconds()
	for index, node := range s.Nodes {
		fetchedBytes, err := node.readFetchedBytes(ctx, s.load.options)
		if err != nil {
			return err
		}
		if before := s.baselines[index].fetchedBytes; fetchedBytes >= before {
			fetchedBytes -= before // A smaller value is that of a new process.
		}
		s.result.FetchedBytes += fetchedBytes
	}
	usage, _ := s.meters.measure(ctx)
	s.result.RegistryTransactions = int64(usage.RegistryTransactions - s.startUsage.RegistryTransactions)
	s.result.RegistryBytes = int64(usage.RegistryBytes - s.startUsage.RegistryBytes)
	return nil
}
