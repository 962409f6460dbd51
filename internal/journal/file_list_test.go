package journal

import (
	"io"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// reopenWithFileList writes one key to a table file and one to the write-ahead log, lets change edit the
// MANIFEST, and reports which keys the reopened store has. isApplied is the result of change.
func reopenWithFileList(t *testing.T, change func(data []byte) (changed []byte, isApplied bool)) (hasFlushed, hasLogged, isApplied bool) {
	t.Helper()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	config := Config{FS: vfs.NewMem(), Directory: "journal", Logger: slog.New(slog.DiscardHandler), OnFatalError: func(err error) { t.Error(err) }}
	store, err := Open(config)
	check(err)
	check(store.db.Set([]byte("flushed"), nil, pebble.Sync))
	check(store.Close())
	store, err = Open(config) // It flushes the write-ahead log, and deletes it.
	check(err)
	check(store.db.Set([]byte("logged"), nil, pebble.Sync))
	check(store.Close())

	description, err := pebble.Peek(config.Directory, config.FS)
	check(err)
	file, err := config.FS.Open(description.ManifestFilename)
	check(err)
	data, err := io.ReadAll(file)
	check(err)
	check(file.Close())
	data, isApplied = change(data)
	file, err = config.FS.Create(description.ManifestFilename, vfs.WriteCategoryUnspecified)
	check(err)
	_, err = file.Write(data)
	check(err)
	check(file.Close())

	store, err = Open(config)
	check(err)
	check(scanRange(store.db, nil, nil, func(key, _ []byte) error {
		hasFlushed, hasLogged = hasFlushed || string(key) == "flushed", hasLogged || string(key) == "logged"
		return nil
	}))
	check(store.Close())
	return hasFlushed, hasLogged, isApplied
}

func TestFlippedBitInFileListLosesAllKeysOrNone(t *testing.T) {
	for bit, isApplied := 0, true; isApplied; bit++ {
		var hasFlushed, hasLogged bool
		hasFlushed, hasLogged, isApplied = reopenWithFileList(t, func(data []byte) ([]byte, bool) {
			if bit/8 < len(data) {
				data[bit/8] ^= 1 << (bit % 8)
			}
			return data, bit/8 < len(data)
		})
		if hasFlushed != hasLogged {
			t.Fatalf("bit %d: the flushed key exists: %t, the logged key: %t; expected both or neither", bit, hasFlushed, hasLogged)
		}
	}
}

func TestTornEndOfFileListKeepsKeys(t *testing.T) {
	for _, tail := range [][]byte{nil, {1, 2, 3}, {1, 2, 3, 4, 50, 0, 1, 9, 9, 9}, make([]byte, 100)} {
		hasFlushed, hasLogged, _ := reopenWithFileList(t, func(data []byte) ([]byte, bool) { return append(data, tail...), true })
		if !hasFlushed || !hasLogged {
			t.Errorf("tail %v: the flushed key exists: %t, the logged key: %t; expected both", tail, hasFlushed, hasLogged)
		}
	}
}
