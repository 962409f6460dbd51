package catalog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/membership"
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
	lengthBytes     = 4
	readBufferBytes = 64 << 10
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

// readLog returns the copy that logFile holds. With manifest.ErrCorrupt, which a crash during an append leaves at the end, it returns
// the copy before that entry. It decodes about maximumCachedEntryBytes at a time.
func (f *files) readLog() (*localCopy, error) {
	local := newEmptyCopy()
	file, err := f.fs.Open(f.getPath(logFile))
	if errors.Is(err, os.ErrNotExist) {
		return local, nil
	} else if err != nil {
		return local, err
	}
	defer file.Close()
	info, err := file.Stat()
	for err == nil && f.logSizeBytes < info.Size() {
		entries, readError := readLogRecords(file, local.history.GetHead(), f.logSizeBytes, info.Size(), maximumCachedEntryBytes)
		next, extendError := local.extend(entries)
		if extendError != nil {
			return local, fmt.Errorf("read %s: %w", f.getPath(logFile), extendError)
		}
		local, err = next, readError
		f.entryCount, f.logSizeBytes = len(local.history), local.getLogSize(len(local.history))
		local.releaseDurableEntries(f.entryCount)
	}
	if err != nil {
		return local, fmt.Errorf("read entry %d of %s: %w", f.entryCount+1, f.getPath(logFile), err)
	}
	return local, nil
}

// ReadNodeRecords returns the added and replaced nodes in the catalog of a stopped node, as far as its log is readable. It changes no file.
func ReadNodeRecords(filesystem vfs.FS, directory string) ([]membership.Record, error) {
	local, err := (&files{fs: filesystem, directory: directory}).readLog()
	if err != nil && !errors.Is(err, manifest.ErrCorrupt) {
		return nil, err
	}
	return local.state.Nodes, nil
}

// readLogRecords returns the successors of parent from offset on, until endOffset, an error, or a total size of at least limitBytes.
func readLogRecords(file io.ReaderAt, parent consensus.Head, offset, endOffset, limitBytes int64) (entries []*consensus.Entry, _ error) {
	reader := bufio.NewReaderSize(io.NewSectionReader(file, offset, endOffset-offset), readBufferBytes)
	for startOffset := offset; offset < endOffset && offset-startOffset < limitBytes; {
		entry, err := readLogRecord(reader, parent, endOffset-offset)
		if err != nil {
			return entries, err
		}
		entries, parent, offset = append(entries, entry), entry.Head, offset+int64(lengthBytes+len(entry.Data))
	}
	return entries, nil
}

func readLogRecord(reader io.Reader, parent consensus.Head, remainingBytes int64) (*consensus.Entry, error) {
	var length uint32
	if remainingBytes >= lengthBytes {
		if err := binary.Read(reader, binary.LittleEndian, &length); err != nil {
			return nil, err
		}
	}
	if lengthBytes+int64(length) > remainingBytes {
		return nil, fmt.Errorf("%w: the entry ends after %d bytes", manifest.ErrCorrupt, remainingBytes)
	}
	data := make([]byte, length)
	if _, err := io.ReadFull(reader, data); err != nil {
		return nil, err
	}
	entry, err := consensus.DecodeEntry(data)
	if err == nil && entry.Parent != parent {
		return nil, fmt.Errorf("%w: the parent is %s, expected %s", manifest.ErrCorrupt, entry.Parent, parent)
	}
	return entry, err
}

// readEntries returns the stored forms of the entries of local after the first skippedCount, until their total size reaches limitBytes.
// It needs no lock: the hashes in local show if an adoption has replaced logFile.
func (f *files) readEntries(local *localCopy, skippedCount int, limitBytes int64) (entries [][]byte, _ error) {
	releasedCount, startOffset := local.countReleasedEntries(), local.getLogSize(skippedCount)
	if skippedCount < releasedCount {
		file, err := f.fs.Open(f.getPath(logFile))
		if err != nil {
			return nil, err
		}
		defer file.Close()
		released, err := readLogRecords(file, local.history[skippedCount].Parent, startOffset, local.getLogSize(releasedCount), limitBytes)
		if err == nil && !local.history.Contains(consensus.History(released).GetHead()) {
			err = fmt.Errorf("%w: it is of another history", manifest.ErrCorrupt)
		}
		if err != nil {
			return nil, fmt.Errorf("read entry %d of %s: %w", skippedCount+len(released)+1, f.getPath(logFile), err)
		}
		for _, entry := range released {
			entries = append(entries, entry.Data)
		}
	}
	for index := skippedCount + len(entries); index < len(local.history) && local.getLogSize(index)-startOffset < limitBytes; index++ {
		entries = append(entries, local.lastEntries[index-releasedCount])
	}
	return entries, nil
}

// readEntry returns the whole entry of local at head.
func (f *files) readEntry(local *localCopy, head consensus.Head) (*consensus.Entry, error) {
	if head.Index == 0 || !local.history.Contains(head) {
		return nil, fmt.Errorf("the catalog of this node lacks entry %s", head)
	}
	entries, err := f.readEntries(local, int(head.Index)-1, 1)
	if err != nil {
		return nil, err
	}
	return consensus.DecodeEntry(entries[0])
}

// extendLog makes local durable, of which the log is a prefix. It overwrites what a failed append has left.
func (f *files) extendLog(local *localCopy) error {
	if len(local.history) == f.entryCount {
		return nil
	}
	content := make([]byte, 0, local.getLogSize(len(local.history))-f.logSizeBytes)
	for _, data := range local.lastEntries[f.entryCount-local.countReleasedEntries():] {
		content = append(binary.LittleEndian.AppendUint32(content, uint32(len(data))), data...)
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
	f.entryCount, f.logSizeBytes = len(local.history), f.logSizeBytes+int64(len(content))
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
