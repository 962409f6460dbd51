package drill

import (
	"context"
	"fmt"
	"time"

	"lodestone.example/lodestone.git/internal/clients/workload"
)

// The drill's partitions, in days before today. All are within the table's TTL of 90 days.
const (
	seedDayCount  = 80 // Days 1 to 80 hold the seed.
	droppedDayAge = 83
	lagDayAge     = 85
	dayDuration   = 24 * time.Hour
)

// getDay returns the start of the UTC day that is age days before now.
func getDay(now time.Time, age int) time.Time {
	return now.UTC().Truncate(dayDuration).AddDate(0, 0, -age)
}

func (o Options) buildMergeControl(verb string, day time.Time) string {
	return fmt.Sprintf("SYSTEM %s MERGES %s PARTITION %s", verb, o.getTable(), o.formatPartitionID(day))
}

// SetUp creates the tables, and stops merges in the partitions of the seed: its small parts stand in for
// parts of the maximum size. It runs once for a cluster, on the same UTC day as Seed.
func SetUp(ctx context.Context, target *Target, options Options) error {
	if err := target.validate(options); err != nil {
		return err
	}
	statements := options.listSchemaStatements()
	if options.HasRollup {
		statements = append(statements, workload.BuildAddRollup(options.getTable()))
	}
	run := func(ctx context.Context, statement string) error {
		_, err := target.Shards[0].query(ctx, options.Timeout, statement)
		return err
	}
	for _, statement := range statements {
		if err := run(ctx, statement); err != nil {
			return err
		}
	}
	if options.SeedParts == 0 {
		return nil
	}
	// Each statement waits for the slowest shard, so they overlap. They start at one node, and so do not contend for the catalog.
	const connectionCount = 16
	now := time.Now()
	return runClosedLoop(ctx, connectionCount, seedDayCount, func(ctx context.Context, _, index int) error {
		return run(ctx, options.buildMergeControl("STOP", getDay(now, index+1)))
	})
}

// Seed inserts until each replica of the selected shards has options.SeedParts active parts.
func Seed(ctx context.Context, target *Target, options Options) (*Record, *Report, error) {
	if err := target.validate(options); err != nil {
		return nil, nil, err
	}
	reporter := newReporter(options)
	reporter.addEvent(EventStep, "seeding %d parts of %d rows per replica", options.SeedParts, options.SeedPartRows)
	var writers []*writer
	for _, shard := range target.selectShards(options) {
		writers = append(writers, newWriter(shard, target.balancer, options.getTable(), seedRun, reporter))
	}
	progress := reporter.startProgress("seed", int64(options.SeedParts*len(writers)))
	err := runForEach(ctx, writers, func(ctx context.Context, writer *writer) error {
		if err := seedShard(ctx, writer, progress); err != nil {
			return err
		}
		// The seed stands for 80 days, whose states exist long before the loss.
		return runForEach(ctx, writer.shard.Nodes, func(ctx context.Context, node *Node) error { return node.waitForRollup(ctx, options) })
	})
	record := &Record{Table: options.getTable(), Seed: options.Seed}
	for _, writer := range writers {
		writer.appendBatches(record)
	}
	report := reporter.finish()
	report.Series = nil // The chart shows only the load.
	return record, report, err
}

// seedShard sends inserts that span up to 80 days, so that each makes up to 80 parts. The server can
// combine concurrent inserts into common parts, so it counts the parts and repeats for the remainder.
func seedShard(ctx context.Context, writer *writer, progress func(int64)) error {
	const connectionCount = 4
	options, now := writer.reporter.options, time.Now()
	for round := 0; ; round++ {
		partCount, err := writer.shard.countParts(ctx, options)
		missingCount := options.SeedParts - partCount
		switch {
		case err != nil:
			return err
		case round == 0 && partCount > 0:
			return fmt.Errorf("shard %d of %s already has %d parts; drop the table first", writer.shard.Number, writer.table, partCount)
		case missingCount <= 0:
			return nil
		case round > 2*connectionCount:
			return fmt.Errorf("shard %d has %d parts after %d rounds of inserts; its merges are not stopped",
				writer.shard.Number, partCount, round)
		}
		insertCount := (missingCount + seedDayCount - 1) / seedDayCount
		err = runClosedLoop(ctx, max(connectionCount>>round, 1), insertCount, func(ctx context.Context, worker, index int) error {
			dayCount := min(seedDayCount, missingCount-index*seedDayCount)
			err := writer.insert(ctx, insertion{
				rowCount: dayCount * options.SeedPartRows, nodeIndex: worker,
				startTime: getDay(now, dayCount), duration: time.Duration(dayCount) * dayDuration, hasDayStarts: options.hasLateRows(),
			})
			if round == 0 {
				progress(int64(dayCount))
			}
			return err
		})
		if err != nil {
			return err
		}
	}
}
