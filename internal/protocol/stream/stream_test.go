package stream

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

func makeRange(name string, from, to uint64) schema.StreamRange {
	return schema.StreamRange{Name: name, OffsetRange: schema.OffsetRange{From: from, To: to}}
}

// A change of either would store the offsets of existing streams again.
func TestStoredFunctionsAreStable(t *testing.T) {
	actual := fmt.Sprintf("%x %d %d %d %d", MakeBlockID(makeRange("clicks-7", 5, 1<<40)),
		selectHome("clicks", 333), selectHome("clicks-7", 333), selectHome("7", 333), selectHome("clicks-99999999999", 333))
	if expected := "50064f5e192e213221c94c9b4da88ef0 62 217 292 62"; actual != expected {
		t.Errorf("%s, expected %s", actual, expected)
	}
}

func applyEntry(state *manifest.Manifest, entry *manifest.Entry) {
	entry.AssignPosition(state.Head, 1)
	state.Apply(entry)
}

func consume(state *manifest.Manifest, ranges ...schema.StreamRange) {
	insert := &manifest.Insert{}
	for _, offsets := range ranges {
		insert.Blocks = append(insert.Blocks, manifest.InsertedBlock{BlockIdentity: manifest.BlockIdentity{Stream: offsets}})
	}
	applyEntry(state, &manifest.Entry{Insert: insert})
}

func TestLimitsApplyToProducersAndSurviveCheckpoint(t *testing.T) {
	state := manifest.New()
	for index := range uint64(MaxStreamCount - 1) {
		consume(state, makeRange(fmt.Sprintf("%0*d", MaxNameBytes, index), 0, 1))
	}
	for index := range uint64(MaxRangeCount) {
		consume(state, makeRange("gaps", 10*index, 10*index+5))
	}
	shard := Shard{State: state.Clone(), Table: &manifest.Table{Shard: 1, Streams: schema.StreamCatalog{HomeShardCount: 1}}}
	for _, chunk := range state.Encode() {
		if len(chunk) > 128<<10 {
			t.Fatalf("a chunk has %d bytes", len(chunk))
		}
	}
	for offsets, expected := range map[schema.StreamRange]manifest.RangeCause{
		makeRange("new", 0, 1): manifest.TooManyStreams, makeRange("gaps", 6, 7): manifest.TooManyGaps, makeRange("gaps", 5, 7): 0,
	} {
		block := manifest.Block{BlockIdentity: manifest.BlockIdentity{Stream: offsets}}
		if actual := shard.Decide(block, manifest.Verdict{}, nil).Range.Cause; actual != expected {
			t.Errorf("%s: cause %d, expected %d", offsets, actual, expected)
		}
		if block.IsFromFile = true; shard.Decide(block, manifest.Verdict{}, nil).Kind != manifest.NewBlock {
			t.Errorf("%s from a file are refused", offsets)
		}
	}
}

// The void hands a file to salvage, which could not write offsets that count as consumed.
func TestVoidDuringInspectionForgetsOffsets(t *testing.T) {
	state := manifest.New()
	state.RebuiltIn = 1
	var batches FileBatches
	batches.Add("s", BatchRecord{OffsetRange: schema.OffsetRange{To: 5}, PartitionCount: 2, Partition: "a"})
	for _, expectedIsLast := range []bool{false, true} {
		change, isLast := batches.PlanAdoption(state, &manifest.Table{}, 1)
		if applyEntry(state, &manifest.Entry{Change: change}); isLast != expectedIsLast {
			t.Fatalf("isLast is %t for %+v", isLast, change)
		}
	}
	if len(state.Clone().PartialBatches["s"]) != 1 || state.Consumed["s"].GetEnd() != 5 {
		t.Fatalf("consumed offsets %v and partial batches %v", state.Consumed, state.PartialBatches)
	}
	if applyEntry(state, &manifest.Entry{Void: []manifest.Void{{}}}); state.Consumed != nil || state.PartialBatches != nil {
		t.Errorf("%v are still consumed, with the partial batches %v", state.Consumed, state.PartialBatches)
	}
}

// A history from part files can have consumed a batch of which it has only some partitions.
func TestRebuiltHistorySupersedesNoFile(t *testing.T) {
	shard := Shard{State: manifest.New(), Table: &manifest.Table{Shard: 1, Streams: schema.StreamCatalog{HomeShardCount: 1}}}
	consume(shard.State, makeRange("s", 0, 10))
	block := manifest.Block{BlockIdentity: manifest.BlockIdentity{Stream: makeRange("s", 2, 5)}}
	block.IsFromFile, block.PartitionCount = true, 2
	for rebuiltIn, expected := range []manifest.RangeCause{manifest.SupersededRange, manifest.OverlappingRange} {
		shard.State.RebuiltIn = manifest.Epoch(rebuiltIn)
		if actual := shard.Decide(block, manifest.Verdict{}, nil).Range.Cause; actual != expected {
			t.Errorf("RebuiltIn %d: cause %d, expected %d", rebuiltIn, actual, expected)
		}
	}
}

func TestPartialBatchIsGapOfItsOwn(t *testing.T) {
	shard := Shard{State: manifest.New(), Table: &manifest.Table{Shard: 1, Streams: schema.StreamCatalog{HomeShardCount: 1}}}
	partial := manifest.BlockIdentity{Stream: makeRange("s", 10, 20), PartitionCount: 2, PartitionSetHash: 7}
	consume(shard.State, makeRange("s", 0, 5), makeRange("s", 20, 30))
	applyEntry(shard.State, &manifest.Entry{Insert: &manifest.Insert{
		Parts: []manifest.NewPart{{Partition: "a"}}, Blocks: []manifest.InsertedBlock{{BlockIdentity: partial, Parts: []int{0}, IsPartial: true}},
	}})
	shard.State = shard.State.Clone()
	progress := GetProgress(shard.Table.Streams, "s", map[int]*Snapshot{1: shard.TakeSnapshot(Selector{}, nil)})
	if actual := fmt.Sprint(progress.ListGaps(), progress.FindGap(15)); actual != "[[5, 10) [10, 20)] [10, 20)" {
		t.Errorf("gaps %s", actual)
	}
	otherPartitions, fromFile := manifest.Block{BlockIdentity: partial}, manifest.Block{BlockIdentity: manifest.BlockIdentity{Stream: makeRange("s", 12, 25)}}
	otherPartitions.PartitionSetHash, fromFile.IsFromFile, fromFile.PartitionCount = 8, true, 1
	for name, test := range map[string]struct {
		block    manifest.Block
		byID     manifest.VerdictKind
		expected manifest.RangeCause
	}{
		"the same batch":   {manifest.Block{BlockIdentity: partial}, manifest.PartialBlock, 0},
		"other values":     {manifest.Block{BlockIdentity: partial}, manifest.ConflictBlock, manifest.PartialRange},
		"other partitions": {otherPartitions, manifest.NewBlock, manifest.PartialRange},
		"another file":     {fromFile, manifest.NewBlock, manifest.OverlappingRange},
	} {
		if actual := shard.Decide(test.block, manifest.Verdict{Kind: test.byID}, nil).Range.Cause; actual != test.expected {
			t.Errorf("%s: cause %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestTagFollowsHighestOffsetAndMove(t *testing.T) {
	state, table := manifest.New(), &schema.Table{ShardCount: 2}
	newest, older := makeRange("s", 10, 20), makeRange("s", 0, 10)
	newest.Tag, older.Tag = 7, 6
	consume(state, newest, older)
	home := FindShard(table, "s", 0)
	snapshot := Shard{State: state.Clone(), Table: &manifest.Table{}}.TakeSnapshot(Selector{}, nil)
	for offset, expected := range map[uint64][2]uint64{10: {20, 7}, 20: {20, 7}, 21: {0, 0}} {
		if end, tag := NewView(table, home, snapshot).FindTag("s", offset); end != expected[0] || uint64(tag) != expected[1] {
			t.Errorf("offset %d: end %d and tag %d, expected %v", offset, end, tag, expected)
		}
	}
	table.Streams, snapshot.Version = Apply(table.GetStreamCatalog(), 2, []Operation{{Kind: Release, Name: "s", Shard: 3 - home}}), 2
	table.Streams = Apply(table.Streams, 3, Evidence{Table: &manifest.Table{Streams: table.Streams}, Snapshots: map[int]*Snapshot{home: snapshot}}.PlanBinds())
	view := NewView(table, 3-home, &Snapshot{})
	end, tag := view.FindTag("s", 20)
	if gaps := view.ListGaps("s"); !slices.Equal(gaps, []schema.OffsetRange{{From: 20, To: Unbounded}}) || end != 20 || tag != 7 {
		t.Errorf("the new shard has the gaps %v, and tag %d at offset %d", gaps, tag, end)
	}
}

// The stream has had [100, 120) in shard 1 and [120, 130) in shard 2, and a forced restore of shard 1 has kept only survivingOffsets.
func TestMovedStreamShowsLostStart(t *testing.T) {
	for name, test := range map[string]struct {
		formatVersion    clusterformat.Version
		survivingOffsets schema.OffsetSet
		expectedGap      schema.OffsetRange
	}{
		"all lost":                {clusterformat.Version5, nil, schema.OffsetRange{From: 100, To: 120}},
		"first batch lost":        {clusterformat.Version5, schema.OffsetSet{{From: 110, To: 120}}, schema.OffsetRange{From: 100, To: 110}},
		"none lost":               {clusterformat.Version5, schema.OffsetSet{{From: 100, To: 120}}, schema.OffsetRange{From: 130, To: Unbounded}},
		"all lost, move of v0.4":  {clusterformat.Version4, nil, schema.OffsetRange{From: 0, To: 120}},
		"none lost, move of v0.4": {clusterformat.Version4, schema.OffsetSet{{From: 100, To: 120}}, schema.OffsetRange{From: 130, To: Unbounded}},
	} {
		makeSnapshot := func(consumed schema.OffsetSet) *Snapshot {
			return &Snapshot{Version: 10, Consumed: map[string]schema.OffsetSet{"s": consumed}}
		}
		snapshots := map[int]*Snapshot{1: makeSnapshot(schema.OffsetSet{{From: 100, To: 120}}), 2: makeSnapshot(schema.OffsetSet{{From: 120, To: 130}}), 3: {}}
		catalog := schema.StreamCatalog{HomeShardCount: 1}
		for _, targetShard := range []int{2, 3} {
			catalog = Apply(catalog, 2, []Operation{{Kind: Release, Name: "s", Shard: targetShard}})
			catalog = Apply(catalog, 3, Evidence{Table: &manifest.Table{Streams: catalog}, Snapshots: snapshots, FormatVersion: test.formatVersion}.PlanBinds())
			snapshots[1] = makeSnapshot(test.survivingOffsets)
			restored := Apply(schema.StreamCatalog{HomeShardCount: 1}, 1, ListPlacementOperations(catalog))
			for _, judged := range []schema.StreamCatalog{catalog, restored} {
				if gap := GetProgress(judged, "s", snapshots).GetNextGap(); gap != test.expectedGap {
					t.Errorf("%s, in shard %d: next gap %s, expected %s", name, targetShard, gap, test.expectedGap)
				}
			}
		}
	}
}

// A forced history of shard 1 has returned offsets up to 30, after a move at 10, from which shard 2 has consumed up to 20.
func TestResumeReportsDoubledOffsets(t *testing.T) {
	table := &manifest.Table{Shard: 1, Streams: schema.StreamCatalog{HomeShardCount: 1}}
	table.Streams = Apply(table.Streams, 0, []Operation{{Kind: Bind, Name: "s", Shard: 2, Offsets: schema.OffsetRange{From: 10}}})
	shard := Shard{State: manifest.New(), Table: table}
	consume(shard.State, makeRange("s", 0, 30))
	if misplaced := shard.ListMisplaced(); !slices.Equal(misplaced, []schema.StreamRange{makeRange("s", 10, 30)}) {
		t.Fatalf("misplaced offsets: %v", misplaced)
	}
	operations, err := Evidence{Table: table, Snapshots: map[int]*Snapshot{
		1: shard.TakeSnapshot(Selector{}, nil), 2: {Consumed: map[string]schema.OffsetSet{"s": {{From: 10, To: 20}}}},
	}}.PlanResume(2)
	table.Streams = Apply(table.Streams, 1, operations)
	expected := schema.StreamPlacement{
		Segments: []schema.StreamSegment{{Shard: 1}, {From: 10, Shard: 2}, {From: 20, Shard: 1}, {From: 30, Shard: 2}}, Doubled: schema.OffsetSet{{From: 10, To: 20}},
		Unresolved: schema.OffsetSet{{From: 10, To: 20}},
	}
	if difference := cmp.Diff(expected, table.Streams.Placements["s"]); err != nil || difference != "" || shard.ListMisplaced() != nil {
		t.Errorf("error %v, misplaced offsets %v, placement (-expected +actual):\n%s", err, shard.ListMisplaced(), difference)
	}
}

func TestPlanMoves(t *testing.T) {
	makeLoad := func(offsetsPerSecond float64, lags ...uint64) Load {
		load := Load{OffsetsPerSecond: offsetsPerSecond, Lags: map[string]uint64{}}
		for index, lag := range lags {
			load.Lags[fmt.Sprint(index)] = lag
		}
		return load
	}
	for name, test := range map[string]struct {
		source   Load
		targets  map[int]Load
		expected []Move
	}{
		"short lag":       {source: makeLoad(100, 1000, 1000), targets: map[int]Load{2: {}}},
		"all lag":         {source: makeLoad(100, 9000, 9000), targets: map[int]Load{2: makeLoad(100, 6000, 6000)}},
		"one hot stream":  {source: makeLoad(100, 90_000), targets: map[int]Load{2: makeLoad(10)}},
		"idle target":     {source: makeLoad(100, 9000, 8000, 1000), targets: map[int]Load{2: {}}, expected: []Move{{"0", 2}}},
		"slow source":     {source: makeLoad(10, 9000, 8000), targets: map[int]Load{2: makeLoad(1000, 50)}, expected: []Move{{"0", 2}, {"1", 2}}},
		"several targets": {source: makeLoad(100, 9000, 9000, 9000), targets: map[int]Load{2: {}, 3: {}, 4: makeLoad(1, 9000)}, expected: []Move{{"0", 2}, {"1", 3}}},
	} {
		if actual := PlanMoves(test.source, test.targets); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestLoadOmitsStoppedProducers(t *testing.T) {
	earlier := &Snapshot{Consumed: map[string]schema.OffsetSet{"running": {{To: 10}}, "stopped": {{To: 10}}}}
	later := &Snapshot{
		Consumed: map[string]schema.OffsetSet{"running": {{To: 60}}, "stopped": {{To: 10}}}, SourceEndOffsets: map[string]uint64{"running": 100, "stopped": 1000},
	}
	actual := MeasureLoad(schema.StreamCatalog{HomeShardCount: 1}, 1, earlier, later, 5*time.Second)
	if difference := cmp.Diff(Load{OffsetsPerSecond: 10, Lags: map[string]uint64{"running": 40}}, actual); difference != "" {
		t.Error(difference)
	}
}

// Without the tag, a Kafka partition could not tell whether its log was truncated, and would pause.
func TestAdoptionKeepsTagOfLastBatch(t *testing.T) {
	state := manifest.New()
	var batches FileBatches
	batches.Add("s", BatchRecord{OffsetRange: schema.OffsetRange{From: 5, To: 9}, Tag: 3, PartitionCount: 1})
	batches.Add("s", BatchRecord{OffsetRange: schema.OffsetRange{To: 5}, Tag: 2, PartitionCount: 1})
	change, _ := batches.PlanAdoption(state, &manifest.Table{}, 1000)
	if applyEntry(state, &manifest.Entry{Change: change}); state.EndTags["s"] != 3 {
		t.Errorf("tag %d, expected 3", state.EndTags["s"])
	}
}
