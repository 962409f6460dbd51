// Package insertid computes what a shard knows an insert by: the hashes of its input and values, and the identity of a token.
//
// Every result is stored, so none may change. The implementation can: Input hashes the bytes and Hasher the values, and a
// token needs nothing else. Package contentid builds the identity of an insert without a token from the same hashes.
package insertid

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/growth"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/reservation"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// Identity is what a shard knows an insert by. journal/insert-identity.md explains why an insert can have several.
type Identity struct {
	BlockID     schema.BlockID
	ContentHash schema.ContentHash
	AliasID     schema.BlockID  // Zero, or see manifest.BlockIdentity.HasAlias.
	Window      manifest.Window // Zero for a permanent identity.
	RoutingID   schema.BlockID  // Selects the shard.
	IsToken     bool            // RoutingID is that of a token, whose home can be an added shard.
	ChosenShard int             // If not 0, it replaces RoutingID.
	Keys        schema.InsertKeys
	TokenID     schema.BlockID // See manifest.Block.
	// IsTokenLookup, IsPositional, Stream, SourceEndOffset and FollowsStart are those of manifest.Block.
	IsTokenLookup   bool
	IsPositional    bool
	Stream          schema.StreamRange
	SourceEndOffset uint64
	FollowsStart    bool
	// PrecedesFence says that only an insert from before the shard's fence can have this identity. See window.IsFenceInWindow.
	PrecedesFence bool
	// BeforeFenceVersion is that of manifest.Block.
	BeforeFenceVersion uint64
	// IsDerived says that the hashes are those of an insert into a Null table, and the rows those of a view.
	IsDerived bool
	// Refusal, if not nil, marks an identity whose rows can belong to this insert or to another. It is the outcome if the shard
	// has such rows. Nothing is written under it.
	Refusal error
}

// NewRandomIdentity returns the identity of an insert that no other can repeat.
func NewRandomIdentity() Identity {
	var blockID schema.BlockID
	_, _ = rand.Read(blockID[:]) // Documented never to fail.
	return Identity{BlockID: blockID, RoutingID: blockID}
}

// Request offers an insert to a shard under one identity.
type Request struct {
	Identity
	Table        *schema.Table
	Shard        int
	PartitionIDs []string
	// FormerShards is growth.Homes.Former if Shard is the present home of a token. IsInFormerHome says that Shard is one of those.
	FormerShards   []int
	IsInFormerHome bool
	// Generation is the one under which an attempt has written the rows.
	Generation     uint32
	StatementID    schema.BlockID // See manifest.Block.
	AssignmentHash uint32         // See Assignment.ComputeHash.
	// SalvageLookupTicket, if not nil, is one that the shard had reported before the lookups in other shards.
	SalvageLookupTicket *manifest.Ticket
}

// GetGroup returns the group that decides r.
func (r *Request) GetGroup() manifest.GroupID {
	return manifest.GroupID{Table: r.Table.UUID, Shard: r.Shard}
}

// GetBlock returns r as the leader receives it.
func (r *Request) GetBlock() shard.Block {
	return shard.Block{ID: r.BlockID, Window: r.Window, IsPositional: r.IsPositional, ExtendsFence: r.PrecedesFence, BlockIdentity: manifest.BlockIdentity{
		ContentHash: cmp.Or(schema.ContentHash(r.AliasID), r.ContentHash), HasAlias: r.AliasID != schema.BlockID{}, Generation: r.Generation,
		PartitionCount: uint32(len(r.PartitionIDs)), PartitionSetHash: cmp.Or(r.AssignmentHash, manifest.HashPartitionSet(r.PartitionIDs)),
		HasAssignmentHash: r.AssignmentHash != 0, Keys: r.Keys, Stream: r.Stream,
	}, StatementID: r.StatementID, TokenID: r.TokenID, IsTokenLookup: r.IsTokenLookup, SourceEndOffset: r.SourceEndOffset, FollowsStart: r.FollowsStart,
		BeforeFenceVersion: r.BeforeFenceVersion}
}

// HasOutdatedLookups takes the shard.Selection.SalvageLookupTicket of the shard of r.
func (r *Request) HasOutdatedLookups(salvageLookupTicket manifest.Ticket) bool {
	return r.SalvageLookupTicket != nil && *r.SalvageLookupTicket != salvageLookupTicket
}

// Shards is the part of *shard.Client that a lookup uses.
type Shards interface {
	Insert(ctx context.Context, request shard.InsertRequest) []shard.Outcome
}

// The outcomes of a lookup that finds fewer than all rows.
var (
	ErrAbsent  = errors.New("the shard has no rows of the block ID")
	ErrPartial = errors.New("the shard lacks some partitions of the block ID")
)

// LookUp writes nothing. Its outcome is a duplicate, a refusal, or ErrAbsent or ErrPartial with the shard's selection.
func (r *Request) LookUp(ctx context.Context, shards Shards) (result shard.Outcome, selection *shard.Selection) {
	for _, shardNumber := range r.FormerShards {
		if result, selection = r.lookUpInShard(ctx, shards, shardNumber); !errors.Is(result.Err, ErrAbsent) {
			return result, selection
		}
	}
	return r.lookUpInShard(ctx, shards, r.Shard)
}

func (r *Request) lookUpInShard(ctx context.Context, shards Shards, shardNumber int) (result shard.Outcome, selection *shard.Selection) {
	request := shard.InsertRequest{Table: r.Table, Shard: shardNumber, Blocks: []shard.Block{r.GetBlock()}}
	if r.SalvageLookupTicket != nil {
		request.Role = reservation.RetryLookup
	}
	request.Build = func(_ context.Context, selections []shard.Selection) ([]shard.Part, func(), error) {
		if selection = &selections[0]; growth.HasBegun(*selection) {
			return nil, nil, ErrPartial
		}
		return nil, nil, ErrAbsent
	}
	result = shards.Insert(ctx, request)[0]
	return result, selection
}

// HasRows reports whether a lookup with the outcome err has found rows of its identity.
func HasRows(err error) bool {
	return slices.ContainsFunc([]error{nil, ErrPartial, shard.ErrDetached, shard.ErrMovedPartitions}, func(cause error) bool { return errors.Is(err, cause) })
}
