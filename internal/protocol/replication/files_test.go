package replication

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

func TestOnlyCertainEpochsProveThatInsertWasNotSaved(t *testing.T) {
	g := New(Config{}, Disk{}, Clock{})
	g.log.entries = []*manifest.Entry{
		{Position: manifest.Position{Epoch: 2}, EpochStart: &manifest.EpochStart{IsUncertain: true}},
		{Position: manifest.Position{Epoch: 3}, EpochStart: &manifest.EpochStart{}},
	}
	for epoch, expected := range map[manifest.Epoch]bool{1: true, 2: false} {
		if actual := g.MayHaveCommitted(manifest.Ticket{Epoch: epoch}); actual != expected {
			t.Errorf("MayHaveCommitted for epoch %s is %t, expected %t", epoch, actual, expected)
		}
	}
	g.log = entryLog{base: g.log.entries[1].Head()}
	if !g.MayHaveCommitted(manifest.Ticket{Epoch: 2}) {
		t.Error("a log that begins after the ticket's epoch counts as proof")
	}
}

func TestOnlySuccessorOfTicketEpochDecidesWhetherInsertWasSaved(t *testing.T) {
	g := New(Config{}, Disk{}, Clock{})
	for _, epoch := range []manifest.Epoch{1, 2, 3, 5} {
		g.log.entries = append(g.log.entries, &manifest.Entry{
			Position: manifest.Position{Epoch: epoch}, EpochStart: &manifest.EpochStart{IsUncertain: epoch == 3},
		})
	}
	// Epochs 4 and 6 belong to another branch.
	for epoch, expected := range map[manifest.Epoch]bool{1: false, 2: true, 3: false, 4: true, 5: false, 6: true} {
		if actual := g.MayHaveCommitted(manifest.Ticket{Epoch: epoch}); actual != expected {
			t.Errorf("MayHaveCommitted for epoch %s is %t, expected %t", epoch, actual, expected)
		}
	}
}

// Epoch 2 began with all committed entries. It is correct that the insert still counts as unsaved after a snapshot.
func TestExpectedFailureSnapshotRemovesProofThatInsertWasNotSaved(t *testing.T) {
	g := New(Config{}, Disk{}, Clock{})
	for _, epoch := range []manifest.Epoch{1, 2} {
		g.log.entries = append(g.log.entries, &manifest.Entry{Position: manifest.Position{Epoch: epoch}, EpochStart: &manifest.EpochStart{}})
	}
	ticket := manifest.Ticket{Epoch: 1}
	if g.MayHaveCommitted(ticket) {
		t.Fatal("MayHaveCommitted is true with the whole log, expected false")
	}
	g.log = entryLog{base: g.log.entries[1].Head()}
	if !g.MayHaveCommitted(ticket) {
		t.Error("MayHaveCommitted is false after the snapshot, expected the true of the known issue")
	}
}

// Replica 2 was assumed lost at index 10. It has returned, journaled that entry, and stopped.
func TestReplicaThatHasOnlyJournaledLossKeepsMark(t *testing.T) {
	head := manifest.Position{Epoch: 2, Index: 12}
	for applied, expected := range map[manifest.Position]bool{{Epoch: 1, Index: 9}: true, head: false} {
		g := New(Config{FormatVersion: func() clusterformat.Version { return clusterformat.Current }}, Disk{}, Clock{})
		g.manifest.Head.Position, g.manifest.ForcedIn, g.manifest.Epochs = head, 2, []manifest.Position{{Epoch: 1, Index: 1}, {Epoch: 2, Index: 10}}
		g.leadership = &leadership{}
		for replica, position := range []manifest.Position{head, head, applied} {
			g.leadership.followers[replica].recordReport(&Report{Process: 1, Match: head.Index, Applied: position}, 0)
		}
		var reply Reply
		if g.addCompleteness(&reply); reply.MayLackRows != expected || reply.Salvage != NoSalvage {
			t.Errorf("applied %s: MayLackRows %t and stage %d, expected %t and no salvage", applied, reply.MayLackRows, reply.Salvage, expected)
		}
	}
}
