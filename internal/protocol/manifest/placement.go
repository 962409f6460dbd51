package manifest

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// ShardLayout says which shards a table has. Shards are numbered from 1.
type ShardLayout struct {
	Count int `cbor:"1,keyasint"`
	// HomeCount is the Count at the table's creation. Later shards store rows, and are the home of no routing ID.
	HomeCount int `cbor:"2,keyasint"`
}

// GetShardLayout returns the layout of table.
func GetShardLayout(table *schema.Table) ShardLayout {
	return ShardLayout{Count: table.ShardCount, HomeCount: table.GetHomeCount()}
}

// GetHome returns the shard that remembers the owner of routingID. Its result must never change.
func (l ShardLayout) GetHome(routingID schema.BlockID) int {
	return int(binary.LittleEndian.Uint64(routingID[:])%uint64(max(l.HomeCount, 1))) + 1
}

// GetRoutingID returns the routing ID of an insert that shard stores under id, or zero if the insert belongs to that
// shard whatever its home says. Format version 1 stored neither routing IDs nor a PartitionSetHash, and sent
// each insert to the home of its block ID.
func (l ShardLayout) GetRoutingID(shard int, id schema.BlockID, identity BlockIdentity) schema.BlockID {
	if !identity.IsRouted() && identity.PartitionSetHash == 0 && l.GetHome(id) == shard {
		return id
	}
	return identity.RoutingID
}

// ShardPosition is a position in the log of a shard.
type ShardPosition struct {
	_        struct{} `cbor:",toarray"`
	Shard    int
	Position Position
}

// Placement is what a shard knows of the table's other shards. docs/placement.md states the rules.
// Its slices are replaced, not modified.
type Placement struct {
	Shards ShardLayout `cbor:"1,keyasint,omitzero"`
	Floor  Floor       `cbor:"2,keyasint,omitzero"`
	// Cuts holds, in order, each fork and void of this shard that the history contains or has been repaired for.
	Cuts []Position `cbor:"3,keyasint,omitempty"`
	// Grants holds the highest position of each home at which it has assigned rows of this history.
	Grants []ShardPosition `cbor:"4,keyasint,omitempty"`
	// DropVersion is the table version of the last drop.
	DropVersion uint64 `cbor:"5,keyasint,omitempty"`
	// NeedsAudit holds from an uncertain epoch start, which can have lost assignments, until an audit has ended.
	NeedsAudit bool `cbor:"6,keyasint,omitempty"`
	// UnclaimedFrom, unless it is 0, is the index from which a repair has to claim the stored inserts although no cut is
	// missing. It is 1 in a history from part files, and after Change.IsRejoin. See also EpochStart.UnconfirmedFrom.
	UnclaimedFrom uint64 `cbor:"7,keyasint,omitempty"`
	// RelistedAt is an index after which the log has the assignment of every stored insert.
	RelistedAt uint64 `cbor:"8,keyasint,omitempty"`
	RepairedAt uint64 `cbor:"9,keyasint,omitempty"` // The index at which the last repair ended.
	HasRevoked bool   `cbor:"10,keyasint,omitempty"`
}

// PlacementChange is the effect of an entry on Placement and on the assignments.
type PlacementChange struct {
	// Assigned holds routing IDs of this home that belong to Owner from now on. Owner 0 releases them.
	Assigned []schema.BlockID `cbor:"1,keyasint,omitempty"`
	Owner    int              `cbor:"2,keyasint,omitempty"`
	// Floor, Cuts and Grants are added to those of Placement.
	Floor      Floor           `cbor:"3,keyasint,omitzero"`
	Cuts       []Position      `cbor:"4,keyasint,omitempty"`
	Grants     []ShardPosition `cbor:"5,keyasint,omitempty"`
	EndsAudit  bool            `cbor:"6,keyasint,omitempty"`
	EndsRepair bool            `cbor:"7,keyasint,omitempty"`
	RelistedAt uint64          `cbor:"8,keyasint,omitempty"`
	// IsRevocation marks the void of parts with rows that belong to another shard.
	IsRevocation bool `cbor:"9,keyasint,omitempty"`
}

// GetGrant returns the element of Grants for home, or zero.
func (p *Placement) GetGrant(home int) Position {
	if index, found := slices.BinarySearchFunc(p.Grants, home, compareShard); found {
		return p.Grants[index].Position
	}
	return Position{}
}

func compareShard(position ShardPosition, shard int) int { return position.Shard - shard }

func (p *Placement) addGrants(grants []ShardPosition) {
	if len(grants) > 0 {
		p.Grants = slices.Clone(p.Grants)
	}
	for _, grant := range grants {
		index, found := slices.BinarySearchFunc(p.Grants, grant.Shard, compareShard)
		if !found {
			p.Grants = slices.Insert(p.Grants, index, grant)
		} else if grant.Position.Compare(p.Grants[index].Position) > 0 {
			p.Grants[index] = grant
		}
	}
}

func (p *Placement) addCuts(cuts ...Position) {
	if len(cuts) > 0 {
		p.Cuts = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(p.Cuts, cuts)), Position.Compare))
	}
}

// NeedsRepair reports whether the history, which is that of shard, can have rows that another shard has taken over.
func (p *Placement) NeedsRepair(shard int) bool { return p.NeedsClaim(shard, math.MaxUint64) }

// NeedsClaim is NeedsRepair for the rows of the entry at index.
func (p *Placement) NeedsClaim(shard int, index uint64) bool {
	return p.UnclaimedFrom != 0 && index >= p.UnclaimedFrom || len(p.Floor.ListMissingCuts(shard, p.Cuts)) > 0
}

func (m *Manifest) applyPlacement(entry *Entry) {
	p := &m.Placement
	if start := entry.EpochStart; start != nil {
		p.NeedsAudit = p.NeedsAudit || start.IsUncertain
		p.UnclaimedFrom = min(cmp.Or(p.UnclaimedFrom, start.UnconfirmedFrom), cmp.Or(start.UnconfirmedFrom, p.UnclaimedFrom))
		if start.IsFork || entry.Position.Epoch == m.RebuiltIn {
			p.addCuts(entry.Position)
		}
	}
	if entry.Void != nil && entry.version1 == nil {
		p.addCuts(entry.Position)
	}
	if entry.Insert != nil {
		p.addGrants(entry.Insert.ListGrants(p.Shards))
	}
	change := entry.Placement
	if change == nil {
		return
	}
	p.Floor = p.Floor.Join(change.Floor)
	p.addCuts(change.Cuts...)
	p.addGrants(change.Grants)
	p.NeedsAudit = p.NeedsAudit && !change.EndsAudit
	p.RelistedAt = max(p.RelistedAt, change.RelistedAt)
	p.HasRevoked = p.HasRevoked || change.IsRevocation
	if change.EndsRepair {
		p.UnclaimedFrom, p.RepairedAt = 0, m.Index()
	}
}

// ListGrants returns the grants under which the blocks are stored.
func (i *Insert) ListGrants(shards ShardLayout) (grants []ShardPosition) {
	for _, block := range i.Blocks {
		if block.Grant.Index != 0 {
			grants = append(grants, ShardPosition{Shard: shards.GetHome(block.RoutingID), Position: block.Grant})
		}
	}
	return grants
}
