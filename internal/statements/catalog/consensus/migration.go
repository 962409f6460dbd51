package consensus

import (
	"slices"
)

// FindMigrationSource returns the report of the newest catalog of format 1. It is empty if there is none, or o has a history.
func (o Observation) FindMigrationSource() (newest Report) {
	for _, report := range o.Reports {
		if len(o.History) == 0 && report.Position.LegacyVersion > newest.Position.LegacyVersion {
			newest = report
		}
	}
	return newest
}

// isMigration reports whether the first entry must hold a catalog of format 1.
func (o Observation) isMigration() bool { return o.FindMigrationSource().Position.LegacyVersion > 0 }

// provesNewestLegacyCopy reports whether no absent node has an entry, or a committed catalog of format 1 that is newer than
// all reported ones. Format 1 persisted each statement on two nodes of shard 1, and of every other shard of its table.
func (o Observation) provesNewestLegacyCopy(voters Voters) bool {
	var shardsWithQuorum []int
	copyCounts := map[int]int{}
	for _, report := range o.Reports {
		if report.Position.LegacyVersion == 0 {
			continue
		}
		if copyCounts[report.Shard]++; copyCounts[report.Shard] == shardQuorum {
			shardsWithQuorum = append(shardsWithQuorum, report.Shard)
		}
	}
	complete := voters.filter(func(shard int) bool { return o.provesNoEntry(shard) || slices.Contains(shardsWithQuorum, shard) })
	return voters.isReadQuorum(complete) && len(shardsWithQuorum) > 0 && complete[0] == 1
}
