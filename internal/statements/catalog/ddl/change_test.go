package ddl

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// testGroup logs changes in a real manifest.
type testGroup struct {
	manifest *manifest.Manifest
	applied  []*manifest.Change
}

func (g *testGroup) submit(change *manifest.Change) bool {
	entry, version := &manifest.Entry{Change: change}, g.manifest.Version
	entry.AssignPosition(g.manifest.Head, 1)
	if g.manifest.Apply(entry); g.manifest.Version == version {
		return false
	}
	g.applied = append(g.applied, change)
	return true
}

// Any node can plan from any past catalog and any past version of a group, and its change can arrive late or
// twice. Each group must still log every committed operation once, in order.
func TestGroupsLogEachOperationOnceInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newTestCatalog(t, "CREATE TABLE t (a UInt32) PARTITION BY a ORDER BY a")
		uuid, history := c.state.ListStoredTables()[0].UUID, []*State{c.state}
		groups := make([]*testGroup, testShardCount)
		for index := range groups {
			groups[index] = &testGroup{manifest: manifest.New()}
		}
		expectedPartitions := []string{""}
		commit := func(change *manifest.Change) bool {
			if change == nil || change.PreviousVersion != c.state.Version {
				return false
			}
			c.apply(t, change)
			history = append(history, c.state)
			return true
		}
		drawState := func(t *rapid.T) *State {
			return history[max(0, len(history)-1-rapid.IntRange(0, 3).Draw(t, "age"))]
		}
		var inFlight []func()
		t.Repeat(map[string]func(*rapid.T){
			"drop partition": func(t *rapid.T) {
				partition := fmt.Sprint(c.uuidCount)
				entry, err := c.plan(t, drawState(t), "ALTER TABLE t DROP PARTITION "+partition)
				if err != nil {
					t.Fatalf("plan: %v", err)
				}
				isCommitted := commit(entry.Change)
				if contains, isKnown := c.state.Contains(entry.Change); !isKnown || contains != isCommitted {
					t.Fatalf("Contains = %t, %t, but the entry was committed: %t", contains, isKnown, isCommitted)
				}
				if isCommitted {
					expectedPartitions = append(expectedPartitions, partition)
				}
			},
			"plan group change": func(t *rapid.T) {
				group := rapid.SampledFrom(groups).Draw(t, "group")
				if change := drawState(t).PlanGroupChange(uuid, rapid.Uint64Range(0, group.manifest.Version).Draw(t, "version")); change != nil {
					inFlight = append(inFlight, func() { group.submit(change) })
				}
			},
			"deliver": func(t *rapid.T) {
				if len(inFlight) > 0 {
					inFlight[rapid.IntRange(0, len(inFlight)-1).Draw(t, "message")]()
				}
			},
			"prune": func(t *rapid.T) {
				versions := []uint64{groups[0].manifest.Version, groups[1].manifest.Version}
				commit(drawState(t).PlanPruning(map[string][]uint64{uuid: versions}, "pruning"))
			},
		})
		for _, group := range groups {
			for change := c.state.PlanGroupChange(uuid, group.manifest.Version); change != nil; change = c.state.PlanGroupChange(uuid, group.manifest.Version) {
				group.submit(change)
			}
			var partitions []string
			for _, change := range group.applied {
				partitions = append(partitions, change.Operations[0].Partition)
			}
			if !slices.Equal(partitions, expectedPartitions) {
				t.Fatalf("the group dropped the partitions %q, expected %q", partitions, expectedPartitions)
			}
		}
		commit(c.state.PlanPruning(map[string][]uint64{uuid: {groups[0].manifest.Version, groups[1].manifest.Version}}, "last"))
		if table := c.state.FindTableByUUID(uuid); c.state.ListPendingTables() != nil || table.UnstartedShards != nil {
			t.Fatalf("records after pruning: %s", c.state.Records)
		}
	})
}

func TestAdoptionOfLargeCatalogIsAtomicForReaders(t *testing.T) {
	c := newTestCatalog(t)
	for index := range 10 {
		text := fmt.Sprintf("CREATE TABLE t%d (a UInt8) ORDER BY a COMMENT '%s'", index, strings.Repeat("c", 100_000))
		if err := c.execute(t, text); err != nil {
			t.Fatal(err)
		}
	}
	group := &testGroup{manifest: manifest.New()}
	group.submit(newChange(0, 1, Records{versionKey: encodeRecord(1), databasePrefix + "dropped": encodeRecord(Database{Name: "dropped"})}))
	adopted := &State{}
	for adopted.Version == 0 {
		change := PlanAdoption(group.manifest.Version, group.manifest.Records, c.state)
		if sizeBytes := measureRecords(change.Puts); !group.submit(change) || sizeBytes > 1<<20 || change.Version <= c.state.Version {
			t.Fatalf("change to version %d with %d bytes", change.Version, sizeBytes)
		}
		var err error
		if adopted, err = Decode(group.manifest.Records, nil); err != nil {
			t.Fatal(err)
		}
	}
	expected := ApplyUpdate(c.state.Records, Records{versionKey: encodeRecord(group.manifest.Version)})
	if len(group.applied) < 3 || !cmp.Equal(adopted.Records, expected) {
		t.Errorf("%d changes gave %d records, expected several changes and %d records", len(group.applied), len(adopted.Records), len(expected))
	}
}
