package replication

import (
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

type emptyBlockIndex struct{}

func (emptyBlockIndex) FindBlockWrites(schema.BlockID) ([]manifest.BlockWrite, error) {
	return nil, nil
}

// chainEntries gives entries the positions after previous.
func chainEntries(previous manifest.Head, epoch manifest.Epoch, entries ...*manifest.Entry) []*manifest.Entry {
	for _, entry := range entries {
		entry.AssignPosition(previous, epoch)
		previous = entry.Head()
	}
	return entries
}

// createStagedInsert returns an insert of epoch 1, whose content depends only on partitions.
func createStagedInsert(ticketSequence uint64, partitions ...string) (entry *manifest.Entry, staged []inventory.StagedFile) {
	entry = &manifest.Entry{Insert: &manifest.Insert{TicketSequence: ticketSequence}}
	for _, id := range partitions {
		entry.Insert.Parts = append(entry.Insert.Parts, manifest.NewPart{Partition: id, RowCount: 1})
		staged = append(staged, inventory.StagedFile{Ticket: manifest.Ticket{Epoch: 1, Sequence: ticketSequence}, Partition: id, RowCount: 1})
	}
	return entry, staged
}

func TestStagedFileOfReloadIsNotGivenToDroppedInsert(t *testing.T) {
	original, _ := createStagedInsert(1, "a")
	reload, staged := createStagedInsert(2, "a")
	entries := chainEntries(manifest.Head{}, 1, original, &manifest.Entry{Drop: []manifest.Range{{Partition: "a", Min: 1, Max: 1}}}, reload)
	for appliedCount := range len(entries) + 1 {
		for snapshotCount := range min(appliedCount, 2) + 1 {
			journal := &Journal{State: DurableState{Applied: uint64(appliedCount)}, Snapshot: manifest.New(), Entries: entries}
			for _, entry := range entries[:snapshotCount] {
				journal.Snapshot.Apply(entry)
			}
			g := New(Config{Blocks: emptyBlockIndex{}, Limits: DefaultLimits}, Disk{Journal: journal, Staged: staged}, Clock{})
			g.TakeActions()
			g.applyThrough(reload.Position.Index)
			g.TakeActions()
			if served, _ := g.inventory.GetServed("a"); len(served) != 1 {
				t.Errorf("snapshot at %d and applied index %d: served files %v, expected the reloaded one", snapshotCount, appliedCount, served)
			}
		}
	}
}

func TestInterruptedMoveToSalvageIsCompleted(t *testing.T) {
	entry, staged := createStagedInsert(1, "a", "b")
	journal := &Journal{Snapshot: manifest.New(), Entries: chainEntries(manifest.Head{}, 1, entry)}
	g := New(Config{Blocks: emptyBlockIndex{}}, Disk{Journal: journal, Staged: staged[1:], SalvageNames: []string{staged[0].FileName()}}, Clock{})
	g.cutLog(0)
	if files := g.TakeActions().Files; !slices.Equal(files.Salvage, []string{staged[1].FileName()}) {
		t.Errorf("file actions %+v, expected the salvage of the second part", files)
	}
}

func TestUnloggedStagedFileIsKeptAfterAssumedLoss(t *testing.T) {
	_, staged := createStagedInsert(1, "a")
	for _, test := range []struct {
		journal       *Journal
		assumedLost   manifest.ReplicaSet
		unloggedCount int
	}{
		{},
		{assumedLost: 4, unloggedCount: 1},
		{journal: &Journal{Snapshot: manifest.New()}, assumedLost: 4, unloggedCount: 1},
	} {
		g := New(Config{Process: 1, Blocks: emptyBlockIndex{}}, Disk{Journal: test.journal, Staged: staged}, Clock{})
		start := manifest.EpochStart{Processes: [replicaCount]manifest.ProcessID{1, 2, 3}, AssumedLost: test.assumedLost, IsForced: test.assumedLost != 0}
		entries := chainEntries(manifest.Head{}, 2, &manifest.Entry{EpochStart: &start})
		g.startFollowing(1, entries[0].Position, start)
		g.journalEntries(manifest.Position{}, entries)
		g.applyThrough(1)
		if files := g.TakeActions().Files; len(files.Unlogged) != test.unloggedCount {
			t.Errorf("%+v: file actions %+v", test, files)
		}
	}
}

func TestEmptyJournalOfIntactDiskIsSynced(t *testing.T) {
	for _, hasMissedCreation := range []bool{false, true} {
		g := New(Config{}, Disk{HasMissedCreation: hasMissedCreation}, Clock{})
		if !hasMissedCreation {
			g.MarkNew()
		}
		if write := g.TakeActions().Journal; write.State.Recovering || !write.NeedsSync {
			t.Errorf("hasMissedCreation %t: state %+v and NeedsSync %t, expected a synced journal of a voter", hasMissedCreation, write.State, write.NeedsSync)
		}
	}
}

func TestNoBlockIDIsObsoleteDuringSnapshotTransfer(t *testing.T) {
	insert, _ := createStagedInsert(1, "a")
	drop := &manifest.Change{Version: 1, Operations: []manifest.PartitionOperation{{Version: 1, Kind: manifest.DropPartition, Partition: "a"}}}
	entries := chainEntries(manifest.Head{}, 1, insert, &manifest.Entry{Change: drop})
	g := New(Config{}, Disk{Journal: &Journal{State: DurableState{Applied: 2}, Snapshot: manifest.New(), Entries: entries}}, Clock{})
	writes := []manifest.BlockWrite{{Position: insert.Position, Partitions: []string{"a"}}}
	if !g.IsObsolete(writes) {
		t.Error("the record of dropped rows is not obsolete")
	}
	if g.requestSnapshot(&following{}); g.IsObsolete(writes) {
		t.Error("the record is obsolete during a transfer, whose history can have its rows")
	}
}

// The earlier attempt has the same rows, but can have the table version from before a drop.
func TestStagedFileOfEarlierAttemptIsNotServed(t *testing.T) {
	_, staged := createStagedInsert(1, "a")
	repeat, _ := createStagedInsert(2, "a")
	repeat.Insert.Blocks, repeat.Expire = []manifest.InsertedBlock{{Parts: []int{0}}}, 3
	journal := &Journal{Snapshot: manifest.New(), Entries: chainEntries(manifest.Head{}, 1, repeat)}
	g := New(Config{Blocks: emptyBlockIndex{}}, Disk{Journal: journal, Staged: staged}, Clock{})
	g.applyThrough(1)
	if activations := g.TakeActions().Files.Activate; len(activations) > 0 {
		t.Errorf("activations %+v, expected none", activations)
	}
}
