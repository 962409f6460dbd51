package shard

import (
	"context"
	"errors"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

// digestSeedTimeout is below the earliest end of a failover, so a frozen leader delays no insert further.
const digestSeedTimeout = suspectAfter / 2

const releaseProbeTimeout = 3 * time.Second

// DigestSeedMethod reads the index of one replica, without its state machine. It needs cluster format version 4.
var DigestSeedMethod = peer.NewMethod[DigestSeedRequest, DigestSeedResponse]("group.digest_seed")

// DigestSeedRequest names the block ID of a token.
type DigestSeedRequest struct {
	Table   string         `cbor:"1,keyasint"`
	BlockID schema.BlockID `cbor:"2,keyasint"`
}

// DigestSeedResponse has the schema.InsertKeys.DigestSeed of the last record of a block ID.
type DigestSeedResponse struct {
	HasRecord bool   `cbor:"1,keyasint,omitempty"`
	Seed      uint64 `cbor:"2,keyasint,omitempty"`
}

type digestSeedHandler = func(context.Context, *DigestSeedRequest) (*DigestSeedResponse, error)

// FindDigestSeed returns the seed of the last record of id, from this node's replica or else from the leader.
// hasRecord is also false if that replica fails to answer.
func (c *Client) FindDigestSeed(ctx context.Context, group manifest.GroupID, id schema.BlockID) (seed uint64, hasRecord bool) {
	request := &DigestSeedRequest{Table: group.Table, BlockID: id}
	var response *DigestSeedResponse
	if local := c.local.Load(); local != nil && local.node.Shard == group.Shard {
		response, _ = local.findDigestSeed(ctx, request)
	} else if leader, _ := c.findLeader(group, false); leader != "" {
		ctx, cancel := context.WithTimeout(ctx, digestSeedTimeout)
		defer cancel()
		response, _ = DigestSeedMethod.Call(ctx, c.peers, leader, request)
	}
	if response == nil {
		return 0, false
	}
	return response.Seed, response.HasRecord
}

// RunsVersion3 reports whether nodeName answers within releaseProbeTimeout, and lacks DigestSeedMethod, as v0.3 does.
func (c *Client) RunsVersion3(ctx context.Context, nodeName string) bool {
	ctx, cancel := context.WithTimeout(ctx, releaseProbeTimeout)
	defer cancel()
	_, err := DigestSeedMethod.Call(ctx, c.peers, nodeName, &DigestSeedRequest{})
	return errors.Is(err, peer.ErrUnknownMethod)
}
