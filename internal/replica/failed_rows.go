package replica

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// This file remembers that the condition of a DELETE, or the default of an added column, has failed for a stored row. Nothing else shows
// that once the file of the row is rewritten.

const (
	// failedRowsFile is in the directory of a table. Format 4 ignores it.
	failedRowsFile = "failed_rows.json"
	// maximumFailedRowRecords is the count of finished deletes that system.mutations lists.
	maximumFailedRowRecords = 100
	// restoredConditionID stands for the deletes that a RESTORE has applied, which precede those of the table.
	restoredConditionID = "restored"
	failedRowsAction    = `See "An expression fails for a row" in docs/runbook.md.`
)

// failedRowRecord describes the first failing row of one expression. It has no message, because that can quote the values of a condition.
type failedRowRecord struct {
	ConditionID string          `json:"condition_id,omitempty"`
	ColumnID    schema.ColumnID `json:"column_id,omitempty"`
	PartitionID string          `json:"partition_id"`
	Code        errcode.Code    `json:"code"`
	UnixTime    int64           `json:"unix_time"`
}

func (r failedRowRecord) describeRow() string {
	return fmt.Sprintf("a row of partition ID %s (code %d, %s)", r.PartitionID, r.Code, r.Code)
}

func (r failedRowRecord) describeKeptRows() string {
	return "the DELETE has kept each row for which its condition fails, such as " + r.describeRow()
}

// failedRowRecords is the content of failedRowsFile.
type failedRowRecords struct {
	writeMutex sync.Mutex
	records    atomic.Pointer[[]failedRowRecord] // Immutable, so that the status waits for no disk.
	isUnsaved  bool                              // Guarded by writeMutex.
}

func (f *failedRowRecords) list() []failedRowRecord {
	if records := f.records.Load(); records != nil {
		return *records
	}
	return nil
}

func (f *failedRowRecords) find(conditionID string, columnID schema.ColumnID) (record failedRowRecord, isFound bool) {
	for _, record := range f.list() {
		if record.ConditionID == conditionID && record.ColumnID == columnID {
			return record, true
		}
	}
	return record, false
}

func (g *group) loadFailedRows() error {
	file, err := g.files.FS.Open(g.files.GetPath(failedRowsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	content, err := io.ReadAll(file)
	var records []failedRowRecord
	if err = errors.Join(err, file.Close()); err == nil {
		err = json.Unmarshal(content, &records)
	}
	g.failedRows.records.Store(&records)
	return err
}

// reportFailedDefault is part.Reader.ReportFailedDefault.
func (g *group) reportFailedDefault(row part.FailedRow) { g.reportFailedRow("", row) }

// reportFailedRow records row, unless its expression has a record. conditionID is empty for a default.
func (g *group) reportFailedRow(conditionID string, row part.FailedRow) {
	f := &g.failedRows
	if _, isKnown := f.find(conditionID, row.ColumnID); isKnown {
		return
	}
	summary, _ := row.File.Summary() // The reader of the row has loaded it.
	record := failedRowRecord{conditionID, row.ColumnID, manifest.TrimCopyPrefix(summary.PartitionID), errcode.Get(row.Cause), time.Now().Unix()}
	f.writeMutex.Lock()
	if _, isKnown := f.find(conditionID, row.ColumnID); !isKnown {
		g.logger.Warn("an expression fails for a stored row, which is kept", "condition_id", conditionID, "column_id", row.ColumnID, "row", record.describeRow())
		records := append(slices.Clone(f.list()), record)
		f.records.Store(new(records[max(len(records)-maximumFailedRowRecords, 0):]))
		f.isUnsaved = true
	}
	f.writeMutex.Unlock()
	g.files.LogFailure("record a row for which an expression fails", g.saveFailedRows()) // A read must not fail for it. The next pass repeats it.
}

func (g *group) saveFailedRows() error {
	f := &g.failedRows
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	if !f.isUnsaved {
		return nil
	}
	content, err := json.Marshal(f.list())
	if err == nil {
		err = durable.WriteFile(g.files.FS, g.files.GetPath(failedRowsFile), content)
	}
	f.isUnsaved = err != nil
	return err
}

// listFailedRows describes the records for the status, under the mutex. The rows that a DELETE has kept lower the health until the next
// DELETE, which is the remedy. Those of a default are a notice for as long as the column exists.
func (g *group) listFailedRows() (listed []shard.WorkFailure) {
	records, catalog := g.failedRows.list(), g.machine.GetTable()
	if records == nil || catalog == nil || g.table == nil {
		return nil
	}
	lastConditionID := restoredConditionID
	for _, d := range catalog.Deletes {
		lastConditionID = cmp.Or(d.ConditionID, lastConditionID)
	}
	for _, record := range records {
		if c := g.table.FindColumnByID(record.ColumnID); record.ConditionID == "" && c != nil {
			listed = append(listed, shard.WorkFailure{IsNotice: true, Action: failedRowsAction, Description: fmt.Sprintf(
				"column %s has the default value of its type in each older row for which its DEFAULT fails, such as %s", c.Name, record.describeRow())})
		} else if record.ConditionID == lastConditionID {
			listed = append(listed, shard.WorkFailure{Action: failedRowsAction, Description: record.describeKeptRows()})
		}
	}
	return listed
}
