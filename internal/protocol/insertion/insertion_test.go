package insertion_test

import (
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/insertion"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/protocol/reservation"
)

func TestOnlyUnknownCommitFencesLaterAttempts(t *testing.T) {
	const plannedVersion, reservedVersion = 3, 5
	for outcome, expected := range map[replication.Outcome]reservation.Request{
		replication.Outdated: {TableVersion: plannedVersion},
		replication.Unknown:  {TableVersion: reservedVersion, IsVersionExact: true},
	} {
		decisions := insertion.New([]manifest.Block{{}}, plannedVersion, false)
		grant := replication.Reply{Version: reservedVersion, Verdicts: []manifest.Verdict{{Kind: manifest.NewBlock}}}
		decisions.CreateCommit(grant, []insertion.Part{{Blocks: []int{0}}})
		decisions.HandleCommitReply(replication.Reply{Outcome: outcome})
		if actual := decisions.Reserve(); actual.TableVersion != expected.TableVersion || actual.IsVersionExact != expected.IsVersionExact {
			t.Errorf("reservation after outcome %d: %+v, expected %+v", outcome, actual, expected)
		}
	}
}
