package placement

import (
	"fmt"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// Audit runs replication.AuditTask. It logs again the assignments that the shard has lost and others rely on, and
// learns of the cuts that its history lacks. Without a fork that takes one request to each shard.
func (l *Leader) Audit() error {
	if l.audited == nil {
		l.audited = survey{}
	}
	request := &replication.Survey{From: l.Shard, Fence: l.Epoch}
	if err := l.completeSurvey(l.audited, func(int) *replication.Survey { return request }); err != nil {
		return err
	}
	answers := l.audited
	l.audited = nil // A later failure can be due to an answer that is outdated.

	var floor manifest.Floor
	for shard := 1; shard <= l.Shards.Count; shard++ {
		floor = floor.Join(answers[shard].State.Read.GetFloorWithOwnCuts())
	}
	history := answers[l.Shard].State.History
	for shard := 1; shard <= l.Shards.Count; shard++ {
		if grant := answers[shard].State.Grant; history != nil && (grant.Index == 0 || history.HasGrant(grant)) {
			continue
		}
		if version := answers[l.Shard].State.Read.Version; shard > l.Shards.HomeCount && answers[shard].State.Read.Version < version {
			// The DDL that it lacks can be a manifest.Change.IsRejoin.
			return fmt.Errorf("shard %d: it has not logged table version %d yet", shard, version)
		}
		if err := l.adoptAssignments(answers[shard], floor, history); err != nil {
			return err
		}
		// The lost assignments of rows that the shard has removed stay lost, also if it did that after its first answer.
		later, err := l.call(shard, replication.Request{Survey: request})
		if err != nil {
			return err
		}
		floor = floor.Join(later.State.GetReleaseFloor())
	}
	return l.amend(replication.Amend{Sources: answers.listSources(), Change: manifest.PlacementChange{Floor: floor, EndsAudit: true}})
}

// adoptAssignments logs the assignments that history lacks of the rows of the shard that gave answer.
func (l *Leader) adoptAssignments(answer replication.Reply, floor manifest.Floor, history *replication.History) error {
	owner := answer.State.Read.Shard
	if floor.ListMissingCuts(owner, answer.State.Read.Cuts) != nil {
		// Its rows can belong to others. Unless it has logged the cuts since, the floor makes it claim them instead of listing them.
		if _, err := l.call(owner, replication.Request{Amend: &replication.Amend{Change: manifest.PlacementChange{Floor: floor}}}); err != nil {
			return err
		}
	}
	request := replication.List{Epoch: answer.Position.Epoch, Home: l.Shard, History: history}
	return l.visitPages(owner, request, func(reply replication.Reply) error {
		return l.amend(replication.Amend{Change: manifest.PlacementChange{Owner: owner, Assigned: reply.Page.RoutingIDs}})
	})
}
