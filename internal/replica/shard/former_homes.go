package shard

import (
	"context"
	"errors"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/growth"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/reservation"
)

// ErrIncompleteInFormerHome says that a former home of a token has some of its partitions, and so has to take the others.
var ErrIncompleteInFormerHome = errors.New("a former home of the token lacks some partitions of the insert")

var errAbsentInFormerHome = errors.New("a former home of the token lacks the insert")

// LookUpFormerHomes looks for block in formerShards, which are growth.Homes.Former of table. It writes nothing.
//
// If all lack it, the result is shard 0, and the present home may take the block. Otherwise outcome is that of the insert, or
// ErrIncompleteInFormerHome. After that error, the caller writes to shardNumber only a selection that growth.MayWriteInFormerHome accepts.
func (c *Client) LookUpFormerHomes(ctx context.Context, table *schema.Table, block Block, formerShards []int) (shardNumber int, outcome Outcome) {
	for _, shardNumber := range formerShards {
		var epoch manifest.Epoch
		outcome := c.Insert(ctx, InsertRequest{
			Table: table, Shard: shardNumber, Blocks: []Block{block}, Role: reservation.RetryLookup,
			IsVersionExact: true, // If a drop has removed the rows, the present home must log it before it takes them. See growth.CheckRead.
			Build: func(_ context.Context, selections []Selection) ([]Part, func(), error) {
				if epoch = selections[0].SalvageLookupTicket.Epoch; growth.HasBegun(selections[0]) {
					return nil, nil, ErrIncompleteInFormerHome
				}
				return nil, nil, errAbsentInFormerHome
			},
		})[0]
		if errors.Is(outcome.Err, errAbsentInFormerHome) {
			if outcome.Err = c.confirmEpoch(ctx, manifest.GroupID{Table: table.UUID, Shard: shardNumber}, epoch); outcome.Err == nil {
				continue
			}
		}
		return shardNumber, outcome
	}
	return 0, Outcome{}
}

// confirmEpoch fails unless epoch is still that of the group. A deposed leader does not know the inserts that files have returned since.
func (c *Client) confirmEpoch(ctx context.Context, group manifest.GroupID, epoch manifest.Epoch) error {
	position, err := c.ReadPosition(ctx, group)
	if err == nil && position.Epoch != epoch {
		err = errors.New("its leader has changed")
	}
	if err != nil {
		return errcode.New(errcode.TableIsReadOnly, "shard %d, a former home of the token, cannot confirm that it lacks the insert: %v", group.Shard, err)
	}
	return nil
}
