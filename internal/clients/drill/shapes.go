package drill

import (
	"fmt"
	"math/rand/v2"
	"time"

	"lodestone.example/lodestone.git/internal/clients/workload"
)

// The formats of inserts.
const (
	FormatNative = "Native" // In LZ4 frames.
	FormatJSON   = "JSONEachRow"
)

// maxLatePartitions is the number of seconds in the day of a late backlog, each of which is a partition.
const maxLatePartitions = int(dayDuration / time.Second)

func (o Options) validateShape() error {
	switch {
	case o.LatePartitions < 0 || o.LatePartitions > maxLatePartitions:
		return fmt.Errorf("the count of late partitions is %d, expected 0 to %d", o.LatePartitions, maxLatePartitions)
	case min(o.BatchPartitions, o.TableCount) < 1:
		return fmt.Errorf("the partitions of a batch (%d) and the table count (%d) must be at least 1", o.BatchPartitions, o.TableCount)
	case o.Format != FormatNative && o.Format != FormatJSON:
		return fmt.Errorf("format %q is not %s or %s", o.Format, FormatNative, FormatJSON)
	}
	return nil
}

// listTables returns o once for each table that shares the backlog, with its name as Table. The first one is o itself.
func (o Options) listTables() []Options {
	tables := []Options{o}
	for index := 1; index < o.TableCount; index++ {
		tables = append(tables, o)
		tables[index].Table = formatTableName(o.Table, index)
	}
	return tables
}

func formatTableName(firstTable string, tableIndex int) string {
	if tableIndex == 0 {
		return firstTable
	}
	return fmt.Sprintf("%s_%d", firstTable, tableIndex)
}

// buildPartitionKey gives each day a partition, or each second if it is the day of a late backlog.
func (o Options) buildPartitionKey(now time.Time) string {
	if o.LatePartitions == 0 {
		return workload.DailyPartitionKey
	}
	return fmt.Sprintf("if(%[1]s = %s, toUInt32(event_time), %[1]s)", workload.DailyPartitionKey, formatPartitionID(getDay(now, lateDayAge)))
}

// chooseLatePeriod returns the event times of a late batch: adjacent partitions at a random offset.
func (l *load) chooseLatePeriod(random *rand.Rand) (startTime time.Time, duration time.Duration) {
	partitionCount := min(l.options.BatchPartitions, l.options.LatePartitions)
	offset := time.Duration(random.IntN(l.options.LatePartitions-partitionCount+1)) * time.Second
	return getDay(l.startTime, lateDayAge).Add(offset), time.Duration(partitionCount) * time.Second
}

// buildDashboardQuery returns the traffic panel and the campaign report in turn. Both read the rows of the backlog.
func (l *load) buildDashboardQuery(index int, now time.Time) string {
	table, panelEnd, reportStart := l.options.getTable()+"_all", now, getDay(now, 6)
	if l.options.LatePartitions > 0 {
		reportStart = getDay(l.startTime, lateDayAge)
		panelEnd = reportStart.Add(backlogDuration)
	}
	if index%2 == 1 {
		return workload.BuildCampaignQuery(table, reportStart)
	}
	return workload.BuildTrafficQuery(table, panelEnd.Add(-backlogDuration), panelEnd)
}
