package drill

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"lodestone.example/lodestone.git/internal/clients/workload"
)

// With late rows the table has hourly partitions. The first hour of each past day takes the place of its daily partition,
// and the late rows fall into the other hours.

const maxLateHours = 100_000

func (o Options) hasLateRows() bool { return o.LateFraction > 0 }

// listSchemaStatements returns the statements that create the table. Its TTL spares the oldest late row.
func (o Options) listSchemaStatements() []string {
	create := workload.BuildCreateEvents(o.Table)
	if o.hasLateRows() {
		create = workload.BuildCreateHourlyEvents(o.Table, max(workload.EventTTLDays, o.LateHours/workload.LateHoursPerDay+3))
	}
	// Each batch has its own token. The statement ends with its settings.
	return []string{workload.CreateDatabase, create + ", insert_queue = 1", workload.BuildCreateDistributed(o.Table)}
}

// getPartitionStart returns the first time of the partition that has eventTime.
func (o Options) getPartitionStart(eventTime time.Time) time.Time {
	if o.hasLateRows() {
		return eventTime.UTC().Truncate(time.Hour)
	}
	return getDay(eventTime, 0)
}

// formatPartitionID returns the ID of the partition that begins at start.
func (o Options) formatPartitionID(start time.Time) string {
	if o.hasLateRows() {
		return strconv.FormatInt(start.Unix(), 10)
	}
	return start.UTC().Format("20060102")
}

// countLateParts returns the active parts in all partitions of the late rows, and the most in one.
func (n *Node) countLateParts(ctx context.Context, options Options, startTime time.Time) (partCount, largestCount int64, err error) {
	statement := fmt.Sprintf("SELECT sum(parts), max(parts) FROM (SELECT count() AS parts %s AND active "+
		"AND toInt64(partition_id) %% 86400 != 0 AND toInt64(partition_id) < %d GROUP BY partition_id)",
		selectTable("parts", options), getDay(startTime, 0).Unix())
	err = n.scanRow(ctx, options.Timeout, statement, &partCount, &largestCount)
	return partCount, largestCount, err
}

// assignZipfShares returns the indexes below count that each of workerCount workers has. The share of the nth worker is
// proportional to 1/n, and is spread evenly.
func assignZipfShares(workerCount, count int) [][]int {
	shares := make([][]int, workerCount)
	for index := range count {
		next := 0
		for worker, share := range shares {
			if (len(share)+1)*(worker+1) < (len(shares[next])+1)*(next+1) {
				next = worker
			}
		}
		shares[next] = append(shares[next], index)
	}
	return shares
}

// runZipfShares is runFixedShares with the shares of assignZipfShares.
func runZipfShares(ctx context.Context, workerCount, count int, action func(ctx context.Context, worker, index int) error) error {
	shares := assignZipfShares(workerCount, count)
	return runFixedShares(ctx, workerCount, workerCount, func(ctx context.Context, worker, _ int) error {
		for _, index := range shares[worker] {
			if err := action(ctx, worker, index); err != nil {
				return err
			}
		}
		return nil
	})
}
