package querylog

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func listRecords(t *testing.T, log *Log) (records []*Record) {
	require.NoError(t, log.Visit(func(record *Record) error { records = append(records, record); return nil }))
	return records
}

func TestFilesKeepNewestRecordsWithinBound(t *testing.T) {
	const fileBytes, insertCount = 1000, 500
	directory := t.TempDir()
	log := New(directory, fileBytes)
	log.Add(Record{Kind: "Select", Text: "query"})
	for index := range insertCount {
		if log.Add(Record{Kind: InsertKind, WrittenRows: uint64(index)}); index%7 == 0 && index < 400 {
			listRecords(t, log)
		}
	}
	records := listRecords(t, log)
	if len(records) < 10 || records[0].Text != "query" || records[len(records)-1].WrittenRows != insertCount-1 {
		t.Errorf("%d records, expected the query and the last inserts", len(records))
	}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		if info, err := entry.Info(); err != nil || info.Size() > fileBytes || len(entries) != 3 {
			t.Errorf("file %v of %d, error %v, expected 3 of at most %d bytes", info, len(entries), err, fileBytes)
		}
	}
}

func TestCutLineHidesNoLaterRecord(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "queries.jsonl"), []byte(`{"text":"first"}`+"\n"+`{"te`), 0o600))
	log := New(directory, DefaultFileBytes)
	log.Add(Record{Text: "second"})
	if records := listRecords(t, log); len(records) != 2 || records[1].Text != "second" {
		t.Errorf("records %v, expected the first and the second", records)
	}
}

func TestPendingRecordsAreBounded(t *testing.T) {
	log, text := New(t.TempDir(), DefaultFileBytes), strings.Repeat("x", 1<<20)
	keptCount := 0
	for keptCount < 1000 && log.Add(Record{Text: text}) {
		keptCount++
	}
	if records := listRecords(t, log); keptCount > maximumPendingBytes/maximumTextBytes || len(records) != keptCount || len(records[0].Text) != maximumTextBytes {
		t.Errorf("kept %d records and read %d, expected at most %d with shortened texts", keptCount, len(records), maximumPendingBytes/maximumTextBytes)
	}
}
