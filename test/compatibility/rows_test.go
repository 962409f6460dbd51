package compatibility

import (
	"fmt"
	"strings"

	"lodestone.example/lodestone.git/internal/clients/client"
)

// This file describes the content of the archives. A change to it makes them unverifiable.

const (
	table       = "billing.events"
	createTable = "CREATE TABLE " + table + ` (
		id UInt64, day Date, time DateTime64(3), delta Int32, cost Decimal(18, 4), total Decimal(38, 10), ratio Float64,
		is_billable Bool, kind Enum8('impression' = 1, 'click' = 2), country LowCardinality(String), currency FixedString(3),
		url String, user UUID, address IPv4, address6 IPv6, score Nullable(Int16), tags Array(String),
		counters Map(String, UInt32), size Tuple(UInt16, UInt16), obsolete UInt8 DEFAULT 7, doubled UInt64 MATERIALIZED id * 2
	) ENGINE = ReplicatedMergeTree PARTITION BY toYYYYMM(day) ORDER BY (country, id)`
	suppliedColumns = "id, day, time, delta, cost, total, ratio, is_billable, kind, country, currency, url, user, address, address6, score, tags, counters, size"
	selectRows      = "SELECT *, doubled FROM " + table + " ORDER BY id SETTINGS read_scope = 'replica'"

	rowsPerBatch = 120
	// Every batch has rows in months 1 to monthCount of 2025.
	monthCount = 3
	// The batches below mergedBatchCount are merged, and have lost their rows of droppedMonth.
	mergedBatchCount = 4
	droppedMonth     = 2
	// The batches from firstAlteredBatch were inserted after the column note had replaced the column obsolete.
	firstAlteredBatch = 5
	batchCount        = 7
)

func getMonth(id int) int { return id%monthCount + 1 }

// formatRow returns the values of suppliedColumns, as TabSeparated writes them.
func formatRow(id int) string {
	scattered := uint32(id+1) * 2654435761
	score := `\N`
	if id%4 > 0 {
		score = fmt.Sprint(int16(scattered))
	}
	day := fmt.Sprintf("2025-%02d-%02d", getMonth(id), id%28+1)
	return strings.Join([]string{
		fmt.Sprint(id), day, fmt.Sprintf("%s 12:%02d:00.%03d", day, id%60, id%1000), fmt.Sprint(int32(scattered)),
		fmt.Sprintf("%d.%03d1", id/7, id%1000), fmt.Sprintf("-%d000000000000000.5", id+1), fmt.Sprint(float64(id) / 8),
		fmt.Sprint(id%5 > 0), []string{"impression", "click"}[id/100%2], []string{"DE", "JP", "US", ""}[id%4], "EUR",
		fmt.Sprintf(`https://example.com/é\t%d/%x`, id%20, scattered%4096), fmt.Sprintf("%08x-0000-4000-8000-%012x", scattered, id),
		fmt.Sprintf("10.0.%d.%d", id/256, id%256), fmt.Sprintf("2001:db8::%x", id+1), score,
		[]string{"[]", "['a']", "['b','']"}[id/3%3], fmt.Sprintf("{'views':%d}", id%9), fmt.Sprintf("(%d,250)", id%2*300),
	}, "\t")
}

// buildInsert returns the request for batch. An odd batch has no token, so its content hash identifies it.
func buildInsert(batch int) client.Request {
	columns, suffix := suppliedColumns, "\n"
	if batch >= firstAlteredBatch {
		columns, suffix = columns+", note", "\tsupplied\n"
	}
	request := client.Request{Query: "INSERT INTO " + table + " (" + columns + ") FORMAT TabSeparated"}
	if batch%2 == 0 {
		request.Token = fmt.Sprint("batch-", batch)
	}
	for id := batch * rowsPerBatch; id < (batch+1)*rowsPerBatch; id++ {
		request.Data = append(request.Data, formatRow(id)+suffix...)
	}
	return request
}

// listExpectedRows returns the result of selectRows after the first count batches. The batches below
// reloadedCount have their dropped rows again.
func listExpectedRows(count, reloadedCount int) (rows []string) {
	for id := range count * rowsPerBatch {
		batch, note := id/rowsPerBatch, "supplied"
		if batch < firstAlteredBatch {
			note = fmt.Sprint("row-", id)
		}
		if batch < reloadedCount || batch >= mergedBatchCount || getMonth(id) != droppedMonth {
			rows = append(rows, fmt.Sprintf("%s\t%s\t%d", formatRow(id), note, 2*id))
		}
	}
	return rows
}
