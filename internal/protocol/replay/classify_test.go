package replay

import (
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// classifyCase is an insert into the partitions a and b at table version 2, which the group lacks.
type classifyCase struct {
	Candidate
	History
}

func newClassifyCase() *classifyCase {
	c := &classifyCase{History: History{Table: &manifest.Table{Version: 2}}}
	c.Block.PartitionCount, c.Block.PartitionSetHash = 2, manifest.HashPartitionSet([]string{"a", "b"})
	for _, partition := range []string{"a", "b"} {
		c.Shares = append(c.Shares, Share{Insert{Block: c.Block, TableVersion: 2}, &File{Partition: partition, ScannedVersion: 2}})
	}
	return c
}

func (c *classifyCase) addOperation(kind manifest.Operation, partition string) {
	c.Table.Version++
	c.Table.Operations = append(c.Table.Operations, manifest.PartitionOperation{Version: c.Table.Version, Kind: kind, Partition: partition})
}

func (c *classifyCase) removeShareB() { c.Shares = c.Shares[:1] }

func (c *classifyCase) markStaged() {
	for _, share := range c.Shares {
		share.File.Evidence = OnlyStaged
	}
}

func (c *classifyCase) saveShareB() {
	c.Verdict = manifest.Verdict{Kind: manifest.PartialBlock, SavedPartitions: []string{"b"}}
}

func TestClassifyInsert(t *testing.T) {
	const drop, detach, attach = manifest.DropPartition, manifest.DetachPartition, manifest.AttachPartition
	write, skip := Decision{Action: Write}, Decision{Action: Skip}
	for name, test := range map[string]struct {
		change                     func(c *classifyCase)
		expected, expectedApproved Decision
	}{
		"committed and whole":      {func(*classifyCase) {}, write, write},
		"drop of another":          {func(c *classifyCase) { c.addOperation(drop, "c") }, write, write},
		"attached again":           {func(c *classifyCase) { c.addOperation(detach, "a"); c.addOperation(attach, "a") }, write, write},
		"sibling in the table":     {func(c *classifyCase) { c.removeShareB(); c.saveShareB() }, write, write},
		"sibling dropped":          {func(c *classifyCase) { c.removeShareB(); c.addOperation(drop, "c"); c.addOperation(drop, "b") }, write, write},
		"sibling lost":             {func(c *classifyCase) { c.removeShareB(); c.addOperation(drop, "c") }, Decision{Hold, Incomplete}, write},
		"only staged":              {(*classifyCase).markStaged, Decision{Hold, Unlogged}, write},
		"staged and logged shares": {func(c *classifyCase) { c.Shares[0].File.Evidence = OnlyStaged }, Decision{Hold, Incomplete}, write},
		"staged rest of an insert": {func(c *classifyCase) { c.Shares[0].File.Evidence = OnlyStaged; c.saveShareB() }, write, write},
		"staged retry after a drop": {func(c *classifyCase) {
			c.Shares[0].File.Evidence, c.Table.Operations = OnlyStaged, []manifest.PartitionOperation{{Version: 2, Kind: drop, Partition: "a"}}
			c.saveShareB()
		}, Decision{Hold, Unlogged}, write},
		"never acknowledged": {func(c *classifyCase) { c.Shares[0].File.Evidence = NeverAcknowledged; c.saveShareB() }, Decision{Hold, Unlogged}, write},
		"detached":           {func(c *classifyCase) { c.addOperation(detach, "b") }, Decision{Hold, Detached}, Decision{Hold, Detached}},
		"drop while detached": {func(c *classifyCase) {
			c.addOperation(detach, "a")
			c.addOperation(drop, "")
			c.addOperation(attach, "a")
			c.removeShareB()
		}, Decision{Hold, Retried}, write},
		"drop under a varying key": {func(c *classifyCase) { c.CanKeyVary = true; c.addOperation(drop, "c") }, Decision{Hold, Retried}, write},
		"varying key without drop": {func(c *classifyCase) { c.CanKeyVary = true }, write, write},
		"TTL replaced since":       {func(c *classifyCase) { c.Table.TTLReplacedAt = 3 }, Decision{Hold, Expired}, write},
		"TTL replaced before":      {func(c *classifyCase) { c.Table.TTLReplacedAt = 2 }, write, write},
		"operations forgotten":     {func(c *classifyCase) { c.Table.OperationsAfter = 3 }, Decision{Hold, Undated}, write},
		"discarded before":         {func(c *classifyCase) { c.WasDiscarded = func(Share) bool { return true } }, Decision{Hold, Reappeared}, write},
		"before an erased delete":  {func(c *classifyCase) { c.Shares[1].File.LacksDelete = true }, Decision{Hold, Deleted}, write},
		"held before":              {func(c *classifyCase) { c.Shares[1].File.HoldReason = Detached }, Decision{Hold, Detached}, write},
		"duplicate despite doubts": {func(c *classifyCase) {
			c.Verdict.Kind, c.Verdict.DetachedPartition = manifest.DuplicateBlock, "a"
			c.addOperation(detach, "a")
		}, skip, skip},
		"visible retry of a detached share": {func(c *classifyCase) {
			c.Verdict.Kind = manifest.DuplicateBlock
			c.addOperation(detach, "a")
		}, Decision{Hold, Detached}, Decision{Hold, Detached}},
		"equal insert": {func(c *classifyCase) { c.Verdict.Kind, c.HasOtherAttempt = manifest.DuplicateBlock, true }, Decision{Hold, Equal}, Decision{Hold, Equal}},
		"reused token": {func(c *classifyCase) { c.Verdict.Kind = manifest.ConflictBlock }, Decision{Hold, Conflict}, Decision{Hold, Conflict}},
		"moved retry":  {func(c *classifyCase) { c.Verdict.Kind = manifest.MovedBlock }, Decision{Hold, Conflict}, Decision{Hold, Conflict}},
	} {
		c := newClassifyCase()
		test.change(c)
		if actual := ClassifyInsert(c.Candidate, c.History); actual != test.expected {
			t.Errorf("%s: decision %v, expected %v", name, actual, test.expected)
		}
		c.IsApproved = true
		if actual := ClassifyInsert(c.Candidate, c.History); actual != test.expectedApproved {
			t.Errorf("%s, approved: decision %v, expected %v", name, actual, test.expectedApproved)
		}
	}
}

// The operator who approves a replay for one reason must see the others that it overrides.
func TestListReasons(t *testing.T) {
	markStaged := (*classifyCase).markStaged
	for expected, change := range map[ReasonList]func(c *classifyCase){
		"unlogged":                    markStaged,
		"incomplete":                  (*classifyCase).removeShareB,
		"unlogged,incomplete":         func(c *classifyCase) { markStaged(c); c.removeShareB() },
		"unlogged,expired,incomplete": func(c *classifyCase) { markStaged(c); c.removeShareB(); c.Table.TTLReplacedAt = 3 },
		"incomplete,reappeared":       func(c *classifyCase) { c.removeShareB(); c.Shares[0].File.HoldReason = Reappeared },
		"conflict":                    func(c *classifyCase) { markStaged(c); c.Verdict.Kind = manifest.ConflictBlock },
	} {
		c := newClassifyCase()
		change(c)
		actual := ListReasons(c.Candidate, c.History, ClassifyInsert(c.Candidate, c.History).Reason)
		if actual != expected {
			t.Errorf("reasons %q, expected %q", actual, expected)
		}
		if isSelected := ReasonList("unlogged").Includes(actual); isSelected != (expected == "unlogged") {
			t.Errorf("--reason unlogged selects %q: %t", actual, isSelected)
		}
	}
}

// An operator can discard an insert that is listed as unlogged, and with it a share that was acknowledged.
func TestLoggedShareProvesThatInsertWasNotRefused(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(c *classifyCase)
		expected ReasonList
	}{
		"same version":             {func(*classifyCase) {}, "incomplete"},
		"staged share has expired": {func(c *classifyCase) { c.Verdict.ExpiredPartitions = []string{"a"} }, "incomplete"},
		"retry after a drop of another partition": {func(c *classifyCase) {
			c.addOperation(manifest.DropPartition, "c")
			c.Shares[0].TableVersion, c.Shares[0].File.ScannedVersion = 3, 3
		}, "incomplete"},
		"retry after a drop of its partition": {func(c *classifyCase) {
			c.addOperation(manifest.DropPartition, "a")
			c.Shares[0].TableVersion, c.Shares[0].File.ScannedVersion = 3, 3
		}, "incomplete,retried"},
	} {
		c := newClassifyCase()
		c.Shares[0].File.Evidence, c.Shares[0].File.HoldReason, c.Shares[1].File.HoldReason = OnlyStaged, Unlogged, Incomplete
		test.change(c)
		if actual := ListReasons(c.Candidate, c.History, ClassifyInsert(c.Candidate, c.History).Reason); actual != test.expected {
			t.Errorf("%s: reasons %q, expected %q", name, actual, test.expected)
		}
	}
}

// A review derives the evidence of all inserts of a file from its name.
func TestLoggedFileIsNotStoredAsUnlogged(t *testing.T) {
	if actual := (&File{Evidence: Logged}).ChooseStoredReason(Unlogged, manifest.New()); actual != Incomplete {
		t.Errorf("reason %q, expected %q", actual, Incomplete)
	}
}

// After ATTACH PARTITION, a file with the name of the other reason would be listed as a saved insert.
func TestStagedFileIsStoredAsUnlogged(t *testing.T) {
	if actual := (&File{Evidence: OnlyStaged}).ChooseStoredReason(Detached, manifest.New()); actual != Unlogged {
		t.Errorf("reason %q, expected %q", actual, Unlogged)
	}
}
