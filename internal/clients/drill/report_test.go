package drill

import (
	"slices"
	"testing"
)

func TestMergedReportNeedsEveryLoadedShardVerified(t *testing.T) {
	first, second, verified := Options{FirstShard: 1, LastShard: 1}, Options{FirstShard: 2, LastShard: 3}, Verified{ReplicaCount: 3}
	reports := []*Report{{Options: first}, {Options: second}, {Options: first, Verified: verified}}
	if merged := MergeReports(reports...); merged.Passed || !slices.Equal(merged.Violations, []string{"no verify report covers shards [2 3]"}) {
		t.Errorf("violations %q, expected one for shards 2 and 3", merged.Violations)
	}
	if merged := MergeReports(append(reports, &Report{Options: second, Verified: verified})...); !merged.Passed {
		t.Errorf("violations %q with every shard verified", merged.Violations)
	}
}
