package drill

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/workload"
)

// The generator of shard 1 sends the batch, and each generator verifies one shard.
func TestMergedReportsRequireEachBatchInOneShard(t *testing.T) {
	var absent workload.Checksum
	whole, half := workload.Checksum{RowCount: 10, Hash: 8}, workload.Checksum{RowCount: 5, Hash: 4}
	for _, test := range []struct {
		outcome       Outcome // Empty if the batch is not recorded.
		first, second workload.Checksum
		expected      string
	}{
		{Saved, whole, absent, ""},
		{Saved, absent, whole, ""},
		{Saved, absent, absent, "is lost"},
		{Saved, absent, half, "is lost"},
		{Saved, whole, whole, "is doubled"},
		{Saved, half, half, "is split over shards [1 2]"},
		{Saved, absent, workload.Checksum{RowCount: 10, Hash: 9}, "is altered"},
		{Unknown, absent, absent, ""},
		{Unknown, absent, whole, ""},
		{Unknown, whole, whole, "is doubled"},
		{Refused, absent, whole, "is present"},
		{"", absent, whole, "was never sent to shard 2"},
	} {
		var reports []*Report
		for index, checksum := range []workload.Checksum{test.first, test.second} {
			inventory := Inventory{ClusterShardCount: 2, VerifiedShards: []int{index + 1}}
			if checksum != absent {
				inventory.Stored = []StoredBatch{{Number: 1, Shard: index + 1, Checksum: checksum}}
			}
			reports = append(reports, &Report{Unmatched: inventory})
		}
		if test.outcome == Refused {
			reports[0].Unmatched.Sent = []SentBatch{{Number: 1, Outcome: Refused}}
		} else if test.outcome != "" {
			reports[0].Unmatched.Sent = []SentBatch{{Number: 1, Outcome: test.outcome, Checksum: whole}}
		}
		merged := MergeReports(reports...)
		if merged.Passed != (test.expected == "") || !strings.Contains(strings.Join(merged.Violations, "; "), test.expected) {
			t.Errorf("%+v: violations %q", test, merged.Violations)
		}
	}
}

func TestMergedReportsMustVerifyEachShardOnce(t *testing.T) {
	for _, shards := range [][]int{{1}, {1, 1}, {1, 2, 2}} {
		inventory := Inventory{ClusterShardCount: 2, VerifiedShards: shards, Sent: []SentBatch{{Number: 1, Outcome: Unknown}}}
		merged := MergeReports(&Report{Unmatched: inventory})
		if merged.Passed || !strings.Contains(merged.Violations[0], "each of the 2 shards once") {
			t.Errorf("verified shards %v: violations %q, expected one about the shard list", shards, merged.Violations)
		}
	}
}

func TestCompareReplicasFindsBatchThatOneReplicaLacks(t *testing.T) {
	for index := range 3 {
		complete := map[uint64]workload.Checksum{1: {RowCount: 10, Hash: 8}}
		replicas := []map[uint64]workload.Checksum{complete, complete, complete}
		replicas[index] = nil
		if mismatches := compareReplicas(replicas); len(mismatches) != 1 {
			t.Errorf("replica %d lacks a batch: mismatches %q, expected one", index, mismatches)
		}
	}
}
