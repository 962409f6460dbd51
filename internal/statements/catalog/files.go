package catalog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
	"lodestone.example/lodestone.git/internal/statements/catalog/migration"
)

// The files of the catalog in a data directory. docs/catalog.md describes them.
const (
	logFile  = "catalog.log"
	voteFile = "catalog.vote"
	// confirmedFile holds the head of a copy that some process on this disk has confirmed.
	confirmedFile = "catalog.confirmed"
	// lengthBytes is the size of the length before each entry of logFile.
	lengthBytes = 4
)

// files reads and writes the files of the catalog.
type files struct {
	fs        vfs.FS
	directory string
	// The number of durable entries in logFile, and their size. Catalog.installMutex guards both.
	entryCount   int
	logSizeBytes int64
}

func (f *files) getPath(name string) string { return f.fs.PathJoin(f.directory, name) }

// readFile returns nothing if the file does not exist.
func (f *files) readFile(name string) ([]byte, error) {
	file, err := f.fs.Open(f.getPath(name))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}

// readValue leaves value unchanged if the file does not exist.
func (f *files) readValue(name string, value any) error {
	content, err := f.readFile(name)
	if err == nil && content != nil {
		err = manifest.DecodeValue(content, value)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", f.getPath(name), err)
	}
	return nil
}

func (f *files) writeVote(record consensus.Record) error {
	return durable.WriteFile(f.fs, f.getPath(voteFile), manifest.EncodeValue(record))
}

// readLog returns the entries before the first error. A crash during an append leaves manifest.ErrCorrupt at the end.
func (f *files) readLog() (history consensus.History, err error) {
	content, err := f.readFile(logFile)
	for err == nil && f.logSizeBytes < int64(len(content)) {
		var entry *consensus.Entry
		entry, err = decodeLogRecord(content[f.logSizeBytes:], history.GetHead())
		if err == nil {
			history = append(history, entry)
			f.entryCount, f.logSizeBytes = len(history), f.logSizeBytes+int64(lengthBytes+len(entry.Data))
		}
	}
	if err != nil {
		return history, fmt.Errorf("read entry %d of %s: %w", len(history)+1, f.getPath(logFile), err)
	}
	return history, nil
}

func decodeLogRecord(content []byte, parent consensus.Head) (*consensus.Entry, error) {
	if len(content) < lengthBytes || int64(binary.LittleEndian.Uint32(content)) > int64(len(content)-lengthBytes) {
		return nil, fmt.Errorf("%w: the entry ends after %d bytes", manifest.ErrCorrupt, len(content))
	}
	entry, err := consensus.DecodeEntry(content[lengthBytes:][:binary.LittleEndian.Uint32(content)])
	if err == nil && entry.Parent != parent {
		return nil, fmt.Errorf("%w: the parent is %s, expected %s", manifest.ErrCorrupt, entry.Parent, parent)
	}
	return entry, err
}

// extendLog makes history durable, of which the log is a prefix. It overwrites what a failed append has left.
func (f *files) extendLog(history consensus.History) error {
	if len(history) == f.entryCount {
		return nil
	}
	var content []byte
	for _, entry := range history[f.entryCount:] {
		content = append(binary.LittleEndian.AppendUint32(content, uint32(len(entry.Data))), entry.Data...)
	}
	file, err := f.fs.OpenReadWrite(f.getPath(logFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, f.logSizeBytes)
	err = errors.Join(err, file.Sync(), file.Close())
	if err == nil && f.entryCount == 0 {
		err = durable.SyncDirectory(f.fs, f.directory)
	}
	if err != nil {
		return fmt.Errorf("append to %s: %w", f.getPath(logFile), err)
	}
	f.entryCount, f.logSizeBytes = len(history), f.logSizeBytes+int64(len(content))
	return nil
}

// syncFiles makes durable what a process that was killed has written, and this one has read.
func (f *files) syncFiles() error {
	if f.entryCount > 0 {
		file, err := f.fs.OpenReadWrite(f.getPath(logFile), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(f.fs, f.directory)
}

// quarantineCopy renames the files that hold the node's copy, which is then empty.
func (f *files) quarantineCopy(position consensus.Position) error {
	suffix := fmt.Sprintf(".abandoned-%.16s", manifest.HashBytes(manifest.EncodeValue(position)))
	for _, name := range []string{migration.FileName, logFile} {
		if err := f.fs.Rename(f.getPath(name), f.getPath(name+suffix)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	// The first append to the new log syncs the directory.
	f.entryCount, f.logSizeBytes = 0, 0
	return nil
}
