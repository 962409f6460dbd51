package catalog

import (
	"context"
	"slices"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// CREATE TABLE ends when a second entry records that its groups have started. A node reports the groups for which it needs
// that record, and the next entry of any statement includes it. See journal/catalog-contention.md.

// maximumReportedGroups bounds a report. Further groups get an entry of their own.
const maximumReportedGroups = 256

// unrecordedStarts holds groups that are known to have started. It is safe for concurrent use.
type unrecordedStarts struct {
	mutex sync.Mutex
	own   []manifest.GroupID        // Of the running calls of recordStartedGroups, with repetitions.
	other map[string]reportedStarts // By node name.
}

type reportedStarts struct {
	head   consensus.Head // Of the reporter.
	groups []manifest.GroupID
}

func (u *unrecordedStarts) addOwn(groups []manifest.GroupID) (remove func()) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.own = append(u.own, groups...)
	return func() {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		for _, group := range groups {
			index := slices.Index(u.own, group)
			u.own = slices.Delete(u.own, index, index+1)
		}
	}
}

func (u *unrecordedStarts) listOwn() []manifest.GroupID {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.Clone(u.own[:min(len(u.own), maximumReportedGroups)])
}

func (u *unrecordedStarts) recordReport(report *consensus.Report) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if len(report.StartedGroups) == 0 {
		delete(u.other, report.Node)
	} else {
		u.other[report.Node] = reportedStarts{report.Position.Head, report.StartedGroups}
	}
}

// listAll returns the groups that the entry after history may record. It omits the reports from another generation, in
// which the same group can have had another start version.
func (u *unrecordedStarts) listAll(history consensus.History) []manifest.GroupID {
	groups := u.listOwn()
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, reported := range u.other {
		if history.Contains(reported.head) && reported.head.Generation == history.GetHead().Generation {
			groups = append(groups, reported.groups...)
		}
	}
	return groups
}

func (c *Catalog) recordStartedGroups(ctx context.Context, groups []manifest.GroupID) error {
	defer c.unrecordedStarts.addOwn(groups)()
	isRecorded := func() bool { return c.GetState().PlanStartedShards(groups) == nil }
	return c.retry(ctx, 200*time.Millisecond, func(ctx context.Context) error {
		if isRecorded() {
			return nil
		}
		t := c.newInternalTransaction(func(state *ddl.State) *ddl.Change { return state.PlanStartedShards(groups) })
		t.takeCompletionTicket(ctx, isRecorded)
		return t.runAndNotify(ctx)
	})
}
