package manifest

import (
	"cmp"
	"slices"
)

// Floor describes the snapshots of other shards that can be in one result with a shard's rows. An earlier one can
// have rows that it has lost since, and that this shard has stored again.
type Floor struct {
	// Version is at least that of every drop which preceded such a move.
	Version uint64 `cbor:"1,keyasint,omitempty"`
	// Cuts holds, in order, every fork and void that preceded such a move. It is replaced, not modified.
	Cuts []ShardPosition `cbor:"2,keyasint,omitempty"`
}

func compareCuts(a, b ShardPosition) int {
	return cmp.Or(cmp.Compare(a.Shard, b.Shard), a.Position.Compare(b.Position))
}

// IsZero reports whether every snapshot reaches the floor.
func (f Floor) IsZero() bool { return f.Version == 0 && len(f.Cuts) == 0 }

// Subtract returns what f requires beyond other.
func (f Floor) Subtract(other Floor) (remainder Floor) {
	if f.Version > other.Version {
		remainder.Version = f.Version
	}
	for _, cut := range f.Cuts {
		if _, found := slices.BinarySearchFunc(other.Cuts, cut, compareCuts); !found {
			remainder.Cuts = append(remainder.Cuts, cut)
		}
	}
	return remainder
}

// Join returns the floor that requires what either does.
func (f Floor) Join(other Floor) Floor {
	f.Version = max(f.Version, other.Version)
	if added := other.Subtract(f).Cuts; added != nil {
		f.Cuts = slices.SortedFunc(slices.Values(append(added, f.Cuts...)), compareCuts)
	}
	return f
}

// ListMissingCuts returns the cuts of shard that the floor has, and the sorted known lacks.
func (f Floor) ListMissingCuts(shard int, known []Position) (missing []Position) {
	for _, cut := range f.Cuts {
		if _, found := slices.BinarySearchFunc(known, cut.Position, Position.Compare); cut.Shard == shard && !found {
			missing = append(missing, cut.Position)
		}
	}
	return missing
}

// ReadState is what decides whether the snapshots of several shards can be in one result.
type ReadState struct {
	Shard       int        `cbor:"1,keyasint"`
	Version     uint64     `cbor:"2,keyasint"`
	Cuts        []Position `cbor:"3,keyasint,omitempty"`
	IsUnclaimed bool       `cbor:"4,keyasint,omitempty"`
	Floor       Floor      `cbor:"5,keyasint,omitzero"`
}

// GetReadState returns the state of a snapshot of the manifest, which is that of shard.
func (m *Manifest) GetReadState(shard int) ReadState {
	p := &m.Placement
	return ReadState{Shard: shard, Version: m.Version, Cuts: p.Cuts, IsUnclaimed: p.UnclaimedFrom != 0, Floor: p.Floor}
}

// GetFloorWithOwnCuts returns the floor that a shard needs before it stores rows which this one has lost.
func (s ReadState) GetFloorWithOwnCuts() Floor {
	var own Floor
	for _, cut := range s.Cuts {
		own.Cuts = append(own.Cuts, ShardPosition{Shard: s.Shard, Position: cut})
	}
	return s.Floor.Join(own)
}

// IsBelow reports whether the snapshot can have rows that another shard, which has floor, has too.
func (s ReadState) IsBelow(floor Floor) bool {
	return s.Version < floor.Version || s.IsUnclaimed || len(floor.ListMissingCuts(s.Shard, s.Cuts)) > 0
}
