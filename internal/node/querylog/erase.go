package querylog

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/durable"
)

// Rewrite applies change to each record, and durably replaces the files in which it reports a change. No file keeps the earlier
// form of such a record: one that cannot be replaced, as on a full disk, is removed, and so is each line that cannot be parsed.
func (l *Log) Rewrite(change func(*Record) (isChanged bool)) error {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	_ = l.flush() // A record that was not written is lost.
	for _, name := range seriesNames {
		for _, suffix := range []string{previousSuffix, currentSuffix} {
			path := filepath.Join(l.directory, name+suffix)
			if err := rewriteFile(path, change); err != nil && !errors.Is(err, fs.ErrNotExist) {
				if err := errors.Join(os.Remove(path), durable.SyncDirectory(vfs.Default, l.directory)); err != nil {
					return err
				}
			}
			if err := os.RemoveAll(path + ".tmp"); err != nil { // A failure or a crash has left it, with the values of other tables.
				return err
			}
		}
	}
	return nil
}

func rewriteFile(path string, change func(*Record) bool) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var output bytes.Buffer
	encoder, isChanged := json.NewEncoder(&output), false
	encoder.SetEscapeHTML(false)
	for line := range bytes.Lines(content) {
		var record Record
		switch {
		case json.Unmarshal(line, &record) != nil:
			isChanged = isChanged || len(line) > 1
		case change(&record):
			isChanged, err = true, errors.Join(err, encoder.Encode(record))
		default:
			output.Write(line)
		}
	}
	if err != nil || !isChanged {
		return err
	}
	return durable.WriteFile(vfs.Default, path, output.Bytes())
}
