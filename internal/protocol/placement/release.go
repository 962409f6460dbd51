package placement

import (
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// Release frees those routing IDs with firstByte whose owner stores none of their rows any more. It then raises the
// floor to the shard's last drop. Both only let the index delete records.
func (l *Leader) Release(firstByte byte) error {
	request := replication.List{Epoch: l.Epoch, Start: schema.BlockID{firstByte}, IsAssignments: true}
	err := l.visitPages(l.Shard, request, func(reply replication.Reply) error { return l.releasePage(reply.Page, reply.Position.Index) })
	if err != nil {
		return err
	}
	own, err := l.call(l.Shard, replication.Request{Survey: &replication.Survey{From: l.Shard}})
	if err != nil || own.State.Read.Floor.Version >= own.State.DropVersion {
		return err
	}
	return l.releasePage(&replication.Page{}, own.Position.Index)
}

// releasePage takes the assignments that the home had at index.
func (l *Leader) releasePage(page *replication.Page, index uint64) error {
	assigned := map[int][]schema.BlockID{}
	for offset, owner := range page.Owners {
		assigned[owner] = append(assigned[owner], page.RoutingIDs[offset])
	}
	answers := survey{}
	err := l.completeSurvey(answers, func(shard int) *replication.Survey {
		return &replication.Survey{From: l.Shard, RoutingIDs: assigned[shard]}
	})
	if err != nil {
		return err
	}
	own := answers[l.Shard].State
	change := manifest.PlacementChange{Floor: manifest.Floor{Version: own.DropVersion}}
	loggedVersion := own.Read.Version
	for shard := 1; shard <= l.Shards.Count; shard++ {
		state := answers[shard].State
		loggedVersion = min(loggedVersion, state.Read.Version)
		if len(state.Unused) > 0 {
			change.Assigned = append(change.Assigned, state.Unused...)
			change.Floor = change.Floor.Join(state.GetReleaseFloor())
		}
	}
	// A floor that a shard has not logged would fail its stale reads.
	if change.Floor.Version > loggedVersion || change.Assigned == nil && change.Floor.Subtract(own.Read.Floor).IsZero() {
		return nil
	}
	return l.amend(replication.Amend{Sources: answers.listSources(), Change: change, UnchangedSince: index})
}
