package stream

import (
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// A handover takes two entries of the catalog. Release stops the open segment from growing. Once its shard has logged that,
// the end of the consumed offsets is fixed, and Bind opens a segment there in another shard. No shard's log records
// what another stores, and a fork of either shard only leaves a gap in its own segments.

// OperationKind says what an Operation does. Its text is stored.
type OperationKind string

// The kinds.
const (
	Release OperationKind = "release" // Begins the handover of the open segment to Shard.
	Bind    OperationKind = "bind"    // Ends it: Shard has the offsets from Offsets.From.
	Skip    OperationKind = "skip"    // Closes the offsets below Offsets.To to producers.
	Assign  OperationKind = "assign"  // Gives Offsets to Shard, which has consumed them.
	Double  OperationKind = "double"  // Records that two shards have consumed Offsets.
	Resume  OperationKind = "resume"  // Ends the pauses of all streams.
	Begin   OperationKind = "begin"   // Records Offsets.From as the FirstOffset. It needs clusterformat.Version5.
	Claim   OperationKind = "claim"   // Sets the Owner of a stream. It needs clusterformat.Version5.
)

// IsKnown reports whether this release can apply an operation of the kind.
func (k OperationKind) IsKnown() bool {
	return slices.Contains([]OperationKind{Release, Bind, Skip, Assign, Double, Resume, Begin, Claim}, k)
}

// Operation is one change of a schema.StreamCatalog.
type Operation struct {
	Kind    OperationKind      `json:"kind"`
	Name    string             `json:"name,omitempty"`
	Shard   int                `json:"shard,omitempty"`
	Offsets schema.OffsetRange `json:"offsets,omitzero"`
	Tag     uint32             `json:"tag,omitempty"`   // The StartTag of a Bind.
	Owner   string             `json:"owner,omitempty"` // See schema.StreamCatalog.Owners.
}

// Apply returns catalog after operations, which have the table version version.
func Apply(catalog schema.StreamCatalog, version uint64, operations []Operation) schema.StreamCatalog {
	placements := make(map[string]schema.StreamPlacement, len(catalog.Placements))
	maps.Copy(placements, catalog.Placements)
	catalog.Placements = placements
	if slices.ContainsFunc(operations, func(operation Operation) bool { return operation.Kind == Claim }) {
		owners := make(map[string]string, len(catalog.Owners))
		maps.Copy(owners, catalog.Owners)
		catalog.Owners = owners
	}
	for _, operation := range operations {
		placement := GetPlacement(catalog, operation.Name)
		switch operation.Kind {
		case Release:
			placement.ReleaseVersion, placement.TargetShard, catalog.LastMoveVersion = version, operation.Shard, version
		case Bind:
			placement.Segments = placement.assignOffsets(schema.OffsetRange{From: operation.Offsets.From, To: Unbounded}, operation.Shard)
			placement.ReleaseVersion, placement.TargetShard, placement.StartTag = 0, 0, operation.Tag
		case Skip:
			placement.SkippedTo = max(placement.SkippedTo, operation.Offsets.To)
			placement.Unresolved = placement.Unresolved.Subtract(schema.OffsetSet{operation.Offsets})
		case Assign:
			placement.Segments, placement.StartTag = placement.assignOffsets(operation.Offsets, operation.Shard), 0
		case Double:
			placement.Doubled, placement.Unresolved = placement.Doubled.Add(operation.Offsets), placement.Unresolved.Add(operation.Offsets)
		case Begin:
			placement.FirstOffset = &operation.Offsets.From
		case Claim:
			catalog.Owners[operation.Name] = operation.Owner
			continue
		case Resume:
			catalog.ResumedVersion, catalog.NeedsRepair = version, false
			continue
		}
		placements[operation.Name] = schema.StreamPlacement(placement)
	}
	return catalog
}

// Evidence is a table of a confirmed catalog, and confirmed snapshots of some of its shards. They can have been read in any order.
type Evidence struct {
	Table     *manifest.Table // Of any shard.
	Snapshots map[int]*Snapshot
	// FormatVersion is that of the cluster.
	FormatVersion clusterformat.Version
}

// planBegin returns the operation that records the first offset of consumed, or nil if that tells nothing new about the start of the stream.
// consumed has the offsets of the shard of the open segment, or of all shards.
func (e Evidence) planBegin(name string, consumed schema.OffsetSet) []Operation {
	placement := GetPlacement(e.Table.Streams, name)
	if e.FormatVersion < clusterformat.Version5 || len(consumed) == 0 {
		return nil
	}
	if placement.findSegment(consumed[0].From) > 0 || placement.FirstOffset != nil && *placement.FirstOffset <= consumed[0].From {
		return nil
	}
	return []Operation{{Kind: Begin, Name: name, Offsets: schema.OffsetRange{From: consumed[0].From}}}
}

// findSnapshot returns that of shard if it has logged version of the table's generation, or nil.
func (e Evidence) findSnapshot(shard int, version uint64) *Snapshot {
	if snapshot := e.Snapshots[shard]; snapshot != nil && snapshot.Version >= version && snapshot.GenerationID == e.Table.GetGenerationID() {
		return snapshot
	}
	return nil
}

func newUnreadShardError(shard int) error {
	return errcode.New(errcode.TableIsReadOnly, "shard %d has not confirmed its streams under the present catalog", shard)
}

// PlanRelease returns the operations that begin to move the open segment of a stream to targetShard, or nil if it is there or on its way.
func (e Evidence) PlanRelease(name string, targetShard int) ([]Operation, error) {
	placement := GetPlacement(e.Table.Streams, name)
	sourceShard := placement.GetOpenSegment().Shard
	switch {
	case placement.IsReleased() && placement.TargetShard != targetShard:
		return nil, errcode.New(errcode.TableIsReadOnly, "stream %q is still moving to shard %d", name, placement.TargetShard)
	case placement.IsReleased() || sourceShard == targetShard:
		return nil, nil
	}
	for _, shard := range []int{sourceShard, targetShard} {
		switch snapshot := e.findSnapshot(shard, 0); {
		case snapshot == nil:
			return nil, newUnreadShardError(shard)
		case snapshot.Pause != manifest.NotPaused || e.Table.Streams.NeedsRepair:
			return nil, errcode.New(errcode.TableIsReadOnly, "stream %q cannot move while the streams of shard %d are paused: `lodestone status` says what to run", name, shard)
		case snapshot.MayLackRows && shard == sourceShard: // Salvage could no longer return the offsets after the last consumed one.
			return nil, errcode.New(errcode.TableIsReadOnly, "stream %q cannot leave shard %d while salvage is pending there, or a replica has not rejoined since a forced restore", name, shard)
		}
	}
	return []Operation{{Kind: Release, Name: name, Shard: targetShard}}, nil
}

// PlanSkip returns the operations that close the offsets of a stream below end to producers, or nil if they are closed and resolved.
func (e Evidence) PlanSkip(name string, end uint64) ([]Operation, error) {
	placement := GetPlacement(e.Table.Streams, name)
	if end <= placement.SkippedTo && (len(placement.Unresolved) == 0 || end <= placement.Unresolved[0].From) {
		return nil, nil
	}
	skipped := schema.StreamRange{Name: name, OffsetRange: schema.OffsetRange{To: end}}
	return []Operation{{Kind: Skip, Name: name, Offsets: skipped.OffsetRange}}, CheckRange(skipped)
}

// ListReleased returns the streams whose handover has begun, sorted.
func ListReleased(catalog schema.StreamCatalog) (names []string) {
	for name, placement := range catalog.Placements {
		if Placement(placement).IsReleased() {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// PlanBinds returns the operations that end each handover whose shard has logged the release. The snapshots must have all streams.
func (e Evidence) PlanBinds() (operations []Operation) {
	for _, name := range ListReleased(e.Table.Streams) {
		placement := GetPlacement(e.Table.Streams, name)
		// A paused shard can have forgotten offsets, which the next shard would accept.
		snapshot := e.findSnapshot(placement.GetOpenSegment().Shard, placement.ReleaseVersion)
		if snapshot != nil && snapshot.Pause == manifest.NotPaused && !e.Table.Streams.NeedsRepair && !snapshot.NeedsLossRecord {
			end := placement.getWritableRange(len(placement.Segments)-1, snapshot.Consumed[name]).To
			operations = append(operations, Operation{
				Kind: Bind, Name: name, Shard: placement.TargetShard, Offsets: schema.OffsetRange{From: end}, Tag: snapshot.getTag(placement, name, end),
			})
			operations = append(operations, e.planBegin(name, snapshot.Consumed[name])...)
		}
	}
	return operations
}

// PlanResume returns the operations that end the pauses. They give each shard the offsets that it has consumed, which a lost
// handover has assigned to another. That needs a snapshot of all streams in each of shardCount shards.
func (e Evidence) PlanResume(shardCount int) ([]Operation, error) {
	var operations []Operation
	for shard := 1; shard <= shardCount; shard++ {
		if e.findSnapshot(shard, e.Table.Version) != nil {
			continue
		}
		if e.Table.Streams.NeedsRepair {
			return nil, newUnreadShardError(shard)
		}
		return []Operation{{Kind: Resume}}, nil
	}
	for _, name := range ListNames(e.Table.Streams, e.Snapshots) {
		placement := GetPlacement(e.Table.Streams, name)
		var settled schema.OffsetSet // The offsets that are consumed in the shard to which they are assigned.
		misplaced := make([]schema.OffsetSet, shardCount+1)
		for shard := 1; shard <= shardCount; shard++ {
			consumed := e.Snapshots[shard].Consumed[name]
			misplaced[shard] = consumed.Subtract(placement.getAssignedOffsets(shard))
			settled = settled.Add(consumed.Subtract(misplaced[shard])...)
		}
		for shard, offsets := range misplaced {
			unsettled := offsets.Subtract(settled)
			for _, assigned := range unsettled {
				operations = append(operations, Operation{Kind: Assign, Name: name, Shard: shard, Offsets: assigned})
			}
			for _, doubled := range offsets.Subtract(unsettled).Subtract(placement.Doubled) {
				operations = append(operations, Operation{Kind: Double, Name: name, Offsets: doubled})
			}
			settled = settled.Add(unsettled...)
		}
		if slices.ContainsFunc(misplaced, func(offsets schema.OffsetSet) bool { return len(offsets) > 0 }) {
			operations = append(operations, e.planBegin(name, settled)...)
		}
	}
	return append(operations, Operation{Kind: Resume}), nil
}
