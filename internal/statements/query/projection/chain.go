package projection

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/storage/part"
)

// prefix identifies the stored rows of the first inserts of a partition. rowCount includes their deleted rows.
type prefix struct{ rowCount, digest uint64 }

// position accumulates a prefix. Each field is a sum or a maximum, so it does not depend on how merges have divided the inserts into files.
//
// A drop and a load, or a replay, return an insert with its attempt ID and with other rows, but at a later table version. A forced generation
// returns the rows of a delete, whose version no later one has. Otherwise the deleted rows of an insert only grow.
type position struct {
	rowCount, attemptIDSum, deletedRowCount uint64
	// These are the highest versions of the inserts, and of the deletes that have removed rows. They are 0 while deletedRowCount is.
	insertVersion, deleteVersion uint64
}

func (p position) getPrefix() prefix {
	if p.deletedRowCount == 0 {
		return prefix{p.rowCount, p.attemptIDSum}
	}
	var encoded []byte
	for _, value := range []uint64{p.attemptIDSum, p.deletedRowCount, p.insertVersion, p.deleteVersion} {
		encoded = binary.LittleEndian.AppendUint64(encoded, value)
	}
	return prefix{p.rowCount, xxh3.Hash(encoded)}
}

// addInsert takes an insert without deleted rows.
func (p position) addInsert(insert part.Insert) position {
	p.rowCount, p.attemptIDSum = p.rowCount+insert.RowCount, p.attemptIDSum+insert.AttemptIDSum
	if p.deletedRowCount > 0 {
		p.insertVersion = max(p.insertVersion, insert.TableVersion)
	}
	return p
}

func (p position) addFile(file *part.File, deletes *part.Deletes) (position, error) {
	storedCount, err := deletes.CountStoredRows(file)
	p.rowCount, p.attemptIDSum = p.rowCount+file.RowCount(), p.attemptIDSum+file.GetAttemptIDSum()
	if p.deletedRowCount += file.RowCount() - storedCount; p.deletedRowCount == 0 || err != nil {
		return p, err
	}
	summary, err := file.Summary()
	insertVersion, versionError := file.GetLatestInsertVersion()
	p.insertVersion, p.deleteVersion = max(p.insertVersion, insertVersion), max(p.deleteVersion, summary.LocalDeleteVersion)
	return p, errors.Join(err, versionError)
}

// listPositions returns the position before each of files, and after the last. It ends before a file that can store a deleted row.
func listPositions(files []*part.File, deletes *part.Deletes) []position {
	ends := make([]position, 1, len(files)+1)
	for index, file := range files {
		end, err := ends[index].addFile(file, deletes)
		if isApplied, _ := deletes.IsApplied(file); !isApplied || err != nil { // The scan of the file reports its damage.
			break
		}
		ends = append(ends, end)
	}
	return ends
}

// span is the states of the rows of a partition between two prefixes. A group can be in several of its files.
type span struct {
	start, end prefix
	files      []*part.File // At least one. It is empty and has a row count of 0 if the projection has no group.
	// referenceCount has one for the cache's chain, and one for each reader.
	referenceCount int
	isCorrupt      atomic.Bool   // Readers and builds then ignore this span and all later ones.
	readCount      atomic.Uint64 // The calls of OpenRead that have included it.
}

func (s *span) listFilesWithRows() []*part.File {
	if s.files[0].RowCount() == 0 {
		return nil
	}
	return s.files
}

// chain is adjacent spans from the start of a partition. Its list is immutable.
type chain struct {
	spans        []*span
	lastDivision atomic.Pointer[division]
}

// fileName is the name of one of the fileCount files of a span.
type fileName struct {
	partitionID      string
	start, end       prefix
	index, fileCount int
	rowCount         uint64
	// buildID is random. It keeps a new span from reusing the path of one that a query still reads.
	buildID uint64
}

const fileNameFormat = "%d_%x.%d_%x.%d_%d.%d.%x.states"

func (n fileName) format() string {
	return n.partitionID + "." + fmt.Sprintf(fileNameFormat,
		n.start.rowCount, n.start.digest, n.end.rowCount, n.end.digest, n.index, n.fileCount, n.rowCount, n.buildID)
}

func parseFileName(text string) (n fileName, isValid bool) {
	var numbers string
	n.partitionID, numbers, _ = strings.Cut(text, ".")
	_, err := fmt.Sscanf(numbers, fileNameFormat,
		&n.start.rowCount, &n.start.digest, &n.end.rowCount, &n.end.digest, &n.index, &n.fileCount, &n.rowCount, &n.buildID)
	return n, err == nil && n.format() == text && n.start.rowCount < n.end.rowCount && n.index >= 0 && n.index < n.fileCount
}

func (s *Store) newFile(directory string, n fileName) *part.File {
	return s.config.PartCache.NewIdentifiedFile(s.config.FS.PathJoin(directory, n.format()), n.rowCount, n.partitionID, n.buildID)
}

// loadChains returns the longest complete spans in directory, and deletes the other files, which a crash has left.
func (s *Store) loadChains(directory string) (map[string]*chain, error) {
	texts, err := s.config.FS.List(directory)
	if err != nil {
		return nil, err
	}
	filesBySpan := map[fileName]map[int]*part.File{}
	for _, text := range texts {
		if name, isValid := parseFileName(text); isValid {
			key := name
			if key.index, key.rowCount = 0, 0; filesBySpan[key] == nil {
				filesBySpan[key] = map[int]*part.File{}
			}
			filesBySpan[key][name.index] = s.newFile(directory, name)
		}
	}
	longestByStart := map[fileName]*span{}
	for name, files := range filesBySpan {
		key := fileName{partitionID: name.partitionID, start: name.start}
		if longest := longestByStart[key]; len(files) == name.fileCount && (longest == nil || longest.end.rowCount < name.end.rowCount) {
			longestByStart[key] = &span{start: name.start, end: name.end, files: slices.Collect(maps.Values(files)), referenceCount: 1}
		}
	}
	chains, isKept := map[string]*chain{}, map[string]bool{}
	for key, next := range longestByStart {
		if key.start != (prefix{}) {
			continue
		}
		loaded := &chain{}
		for chains[key.partitionID] = loaded; next != nil; next = longestByStart[fileName{partitionID: key.partitionID, start: next.end}] {
			loaded.spans = append(loaded.spans, next)
			for _, file := range next.files {
				isKept[file.Path()] = true
			}
		}
	}
	for _, text := range texts {
		if path := s.config.FS.PathJoin(directory, text); !isKept[path] {
			err = errors.Join(err, s.config.FS.RemoveAll(path))
		}
	}
	return chains, err
}

func (s *Store) listPartitions(c *cache) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(c.chains))
}

// acquireChain returns the chain of a partition, which can be empty. The caller passes its spans to releaseSpans.
func (s *Store) acquireChain(c *cache, partitionID string) *chain {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := c.chains[partitionID]
	if current == nil {
		return &chain{}
	}
	for _, acquired := range current.spans {
		acquired.referenceCount++
	}
	return current
}

// replaceChain makes spans the chain of a partition. It needs buildSlot.
func (s *Store) replaceChain(c *cache, partitionID string, spans []*span) {
	s.mutex.Lock()
	var previous []*span
	if current := c.chains[partitionID]; current != nil {
		previous = current.spans
	}
	if delete(c.chains, partitionID); len(spans) > 0 {
		c.chains[partitionID] = &chain{spans: spans}
	}
	for _, added := range spans {
		added.referenceCount++
	}
	s.mutex.Unlock()
	s.releaseSpans(previous)
}

// releaseSpans deletes the files of those spans that lose their last reference.
func (s *Store) releaseSpans(spans []*span) {
	var unused []*part.File
	s.mutex.Lock()
	for _, released := range spans {
		if released.referenceCount--; released.referenceCount == 0 {
			unused = append(unused, released.files...)
		}
	}
	s.mutex.Unlock()
	for _, file := range unused {
		if err := errors.Join(file.Close(), s.removeFile(file.Path())); err != nil {
			s.config.Logger.Warn("remove the states of a projection", "error", err)
		}
	}
}
