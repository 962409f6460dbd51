package query

import (
	"context"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// singleTable is a catalog with one definition.
type singleTable struct {
	Tables
	definition *schema.Table
}

func (s singleTable) Resolve(context.Context, string, string) (*schema.Table, error) {
	return s.definition, nil
}

// WRONG-934. The replica has logged version 5, whose archive is pending, and the plan has version 6.
func TestStaleReadOfTargetFollowsPlannedArchive(t *testing.T) {
	defineTarget := func(version, pendingVersion uint64) *schema.Table {
		return &schema.Table{UUID: "target", Version: version, Rollups: []schema.Rollup{{SourceUUID: "source", TargetUUID: "target", PendingVersion: pendingVersion}}}
	}
	for name, c := range map[string]struct {
		local                   *schema.Table
		hidesArchive, isRefused bool
	}{
		"finished": {defineTarget(6, 0), false, false}, "pending": {defineTarget(6, 9), true, false}, "unknown": {defineTarget(5, 9), false, true},
	} {
		run := &fragmentRun{
			executor: &Executor{config: Config{Tables: singleTable{definition: c.local}}},
			fragment: &fragment{Source: plan.Source{Table: &plan.Table{UUID: "target", Version: 6}}},
		}
		snapshot := &part.Snapshot{Table: defineTarget(5, 9)}
		result, err := run.applyRollups(t.Context(), snapshot)
		if hidesArchive := err == nil && result != snapshot; hidesArchive != c.hidesArchive || errcode.Is(err, errcode.AllReplicasAreStale) != c.isRefused {
			t.Errorf("%s: the archive is hidden: %t, with the error %v; expected %+v", name, hidesArchive, err, c)
		}
	}
}
