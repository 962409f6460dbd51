package replica

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// outsideFile is a part file that no delete rewrites: one of a backup, or one that the replica has set aside.
type outsideFile struct {
	path           string
	appliedVersion uint64
	canReturn      bool // A salvage or a load can write its rows to the table.
}

// outsideFiles caches the applied versions of those files, by path.
type outsideFiles struct {
	mutex    sync.Mutex
	versions map[string]uint64
}

// listOutsideFiles takes a file that it cannot read to precede every delete. A damaged one still has values, but keeps no condition.
func (g *group) listOutsideFiles() (files []outsideFile, err error) {
	cache := &g.deletes.outsideFiles
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	stored, err := g.backups.ListStoredFiles()
	versions := make(map[string]uint64, len(stored))
	for _, file := range stored {
		version, isCached := cache.versions[file.Path]
		var readError error
		if !isCached {
			handle := g.files.CreateHandle(file.Path, file.Identity)
			version, readError = handle.GetAppliedVersion(math.MaxUint64)
			g.files.LogFailure("close a part", handle.Close())
		}
		if readError == nil {
			versions[file.Path] = version
		}
		if !errors.Is(readError, fs.ErrNotExist) {
			files = append(files, outsideFile{path: file.Path, appliedVersion: version, canReturn: file.CanReturn && !part.IsDamagedContent(readError)})
		}
	}
	cache.versions = versions
	return files, err
}

// findRetainedVersion returns the retainedVersion of deletion.IsConditionNeeded, up to limit. It is 0 after an error.
func (g *group) findRetainedVersion(limit uint64) (uint64, error) {
	files, err := g.listOutsideFiles()
	if err != nil {
		return 0, err
	}
	for _, file := range files {
		if file.canReturn {
			limit = min(limit, file.appliedVersion)
		}
	}
	return limit, nil
}

// DeleteStatus is the progress of one delete on this node.
type DeleteStatus struct {
	schema.Delete
	IsFinished bool
	// ReadCondition returns the file of an unfinished DELETE, or nil. Those of all deletes together can exceed the memory.
	ReadCondition func() []byte
	PartNames     []string // Of the parts to which it is not applied yet.
	// OlderFileCount counts the files of backups, and those that are set aside, which can have its rows. OlderPath is one of them.
	OlderFileCount int
	OlderPath      string
	Failure        string // Of the last pass while it is unfinished, or about the rows or the condition that remain.
	FailureTime    time.Time
}

// ListDeletes describes deletes, of which those up to finishedVersion are finished.
func (h *Host) ListDeletes(tableUUID string, deletes []schema.Delete, finishedVersion uint64) (statuses []DeleteStatus) {
	g := h.findGroup(tableUUID)
	if g == nil || len(deletes) == 0 {
		return nil
	}
	var outdated []outdatedFile
	var listError error
	if lastVersion := deletes[len(deletes)-1].GetRequiredVersion(); lastVersion > finishedVersion {
		outdated, listError = g.listOutdatedFiles(lastVersion)
	}
	outside, outsideError := g.listOutsideFiles()
	slices.SortFunc(outside, func(a, b outsideFile) int { return cmp.Compare(a.appliedVersion, b.appliedVersion) })
	lastFailure := cmp.Or(g.deletes.lastFailure.Load(), &failure{})
	unlistedTime, conditionError := g.findUnlistedCondition()
	if err := cmp.Or(listError, outsideError, conditionError); err != nil {
		lastFailure = new(failure{}.record(err))
	}
	for _, d := range deletes {
		status := DeleteStatus{Delete: d, IsFinished: d.Version <= finishedVersion}
		status.ReadCondition = func() (content []byte) {
			if d.Version > finishedVersion {
				content, _ = g.conditions.files.Read(d.ConditionID) // The command then lacks its text.
			}
			return content
		}
		if status.OlderFileCount = sort.Search(len(outside), func(index int) bool { return outside[index].appliedVersion >= d.GetRequiredVersion() }); status.OlderFileCount > 0 {
			status.OlderPath = outside[0].path
		}
		if !status.IsFinished {
			status.Failure, status.FailureTime = lastFailure.message, lastFailure.time
			for _, file := range outdated {
				if file.appliedVersion < d.GetRequiredVersion() {
					status.PartNames = append(status.PartNames, file.PartName())
				}
			}
		}
		if record, hasKeptRows := g.failedRows.find(d.ConditionID, 0); hasKeptRows && status.Failure == "" {
			status.Failure, status.FailureTime = record.describeKeptRows(), time.Unix(record.UnixTime, 0)
		}
		// The condition of an earlier attempt can arrive after d was planned, as at a node that was paused.
		hasOtherCondition := !unlistedTime.IsZero() && (unlistedTime.Unix() <= d.UnixTime || time.Since(unlistedTime) > runningStatementAge)
		if status.IsFinished && d.Expiry == nil && status.Failure == "" && hasOtherCondition {
			status.FailureTime, status.Failure = unlistedTime, "this node has the condition of another DELETE that has not taken effect, until "+
				unlistedTime.Add(ConditionLifetime).UTC().Format(time.DateTime)+" UTC"
		}
		statuses = append(statuses, status)
	}
	return statuses
}
