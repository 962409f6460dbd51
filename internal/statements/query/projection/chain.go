package projection

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"lodestone.example/lodestone.git/internal/storage/part"
)

// prefix identifies the first inserts of a partition by the sums of their rows and attempt IDs.
type prefix struct{ rowCount, digest uint64 }

func (p prefix) add(rowCount, digest uint64) prefix {
	return prefix{p.rowCount + rowCount, p.digest + digest}
}

// listPrefixes returns the prefix before each of files, and after the last. It ends before a file that can store a deleted row.
// The deleted rows of an insert only grow, so their count identifies them.
func listPrefixes(files []*part.File, deletes *part.Deletes) []prefix {
	const deletedRowFactor = 0x9e3779b97f4a7c15
	ends := make([]prefix, 1, len(files)+1)
	for index, file := range files {
		storedCount, err := deletes.CountStoredRows(file)
		if isApplied, _ := deletes.IsApplied(file); !isApplied || err != nil { // The scan of the file reports its damage.
			break
		}
		ends = append(ends, ends[index].add(file.RowCount(), file.GetAttemptIDSum()+(file.RowCount()-storedCount)*deletedRowFactor))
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
		if err := errors.Join(file.Close(), s.config.FS.Remove(file.Path())); err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.config.Logger.Warn("remove the states of a projection", "error", err)
		}
	}
}
