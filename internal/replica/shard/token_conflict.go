package shard

import (
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

// TokenConflictMethod asks one replica, which needs no quorum for that, whether its history refuses a block. It needs cluster format version 5.
var TokenConflictMethod = peer.NewMethod[TokenConflictRequest, bool]("group.token_conflict")

// TokenConflictRequest has the block of an insert with a token.
type TokenConflictRequest struct {
	Table string
	Block Block
}

// HasTokenConflict reports whether one of the replicas nodeNames, before ctx ends, has the token of request with other values. A replica can be
// behind, so neither result is final.
func (c *Client) HasTokenConflict(ctx context.Context, nodeNames []string, request *TokenConflictRequest) bool {
	hasConflict := make([]bool, len(nodeNames))
	wait.RunAll(len(nodeNames)+1, len(nodeNames), func(index int) error {
		response, err := TokenConflictMethod.Call(ctx, c.peers, nodeNames[index], request)
		hasConflict[index] = err == nil && *response
		return nil
	})
	return slices.Contains(hasConflict, true)
}
