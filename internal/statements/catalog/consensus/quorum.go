package consensus

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/topology"
)

const (
	// MaximumVoterCount is the number of shards, from the first, that can vote.
	MaximumVoterCount = 5
	// shardQuorum is the number of nodes that speak for their shard.
	shardQuorum = topology.ReplicaCount/2 + 1
)

// Voters lists voting shards in ascending order.
type Voters []int

// GetDefaultVoters returns the voters of a cluster with shardCount shards.
func GetDefaultVoters(shardCount int) Voters {
	voters := make(Voters, min(shardCount, MaximumVoterCount))
	for index := range voters {
		voters[index] = index + 1
	}
	return voters
}

// tally counts the reports of one shard.
type tally struct {
	reportCount, caughtUpCount, verifiedCount int
	isolatedCount                             int // Of the verified ones.
}

func countReports(reports []Report, shard int, trustedProcesses ...uint64) (t tally) {
	for _, report := range reports {
		if report.Shard != shard {
			continue
		}
		t.reportCount++
		if report.Acceptor.Record.HasCaughtUp {
			t.caughtUpCount++
		}
		if report.Acceptor.IsVerified || slices.Contains(trustedProcesses, report.Acceptor.ProcessID) {
			t.verifiedCount++
			if report.IsIsolated {
				t.isolatedCount++
			}
		}
	}
	return t
}

func (v Voters) filter(isIncluded func(shard int) bool) (included Voters) {
	for _, shard := range v {
		if isIncluded(shard) {
			included = append(included, shard)
		}
	}
	return included
}

// Any two write quorums intersect, and a read quorum intersects every write quorum.
func (v Voters) isWriteQuorum(shards Voters) bool { return len(shards) > len(v)/2 }
func (v Voters) isReadQuorum(shards Voters) bool  { return len(shards) >= (len(v)+1)/2 }

// ListAnswering returns the voters of which two nodes are among reports.
func (v Voters) ListAnswering(reports []Report) Voters {
	return v.filter(func(shard int) bool { return countReports(reports, shard).reportCount >= shardQuorum })
}

func (v Voters) listVerified(reports []Report) Voters {
	return v.filter(func(shard int) bool { return countReports(reports, shard).verifiedCount >= shardQuorum })
}

// HasVerifiedReadQuorum reports whether the verified processes among reports know of every committed entry.
func (v Voters) HasVerifiedReadQuorum(reports []Report) bool {
	return len(v) > 0 && v.isReadQuorum(v.listVerified(reports))
}

// HasVerifiedWriteQuorum reports whether the verified processes among reports can commit an entry.
func (v Voters) HasVerifiedWriteQuorum(reports []Report) bool {
	return v.isWriteQuorum(v.listVerified(reports))
}
