// Package fanout sends one idempotent request to many nodes through a tree of two levels, so that no node needs a
// connection to each of the others.
//
// The nodes form groups of Width. The caller calls the first group itself, and one node of each further group, which
// relays the request. A relay returns only responses. The caller then calls each node that has given none, so every error
// is that of a direct call, and a failed relay, or one of the previous release, costs only time.
package fanout

import (
	"context"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

const (
	// Width is the size of a group. It is about the square root of the largest cluster, and exceeds the catalog's voters.
	Width = 32
	// maxDirectCalls bounds the concurrent handshakes after relays have failed.
	maxDirectCalls = 256
)

// Request asks a relay to send Body to each of Nodes.
type Request[Body any] struct {
	Nodes []string `cbor:"1,keyasint"`
	Body  Body     `cbor:"2,keyasint"`
}

// Tree describes the calls of one request.
type Tree[Response any] struct {
	// Timeout bounds CallNode, and starts with it. A node that does not answer costs up to 2.5 times as much.
	Timeout  time.Duration
	CallNode func(ctx context.Context, nodeName string) (*Response, error)
	// CallRelay makes the node relayName return the result of CallGroup.
	CallRelay func(ctx context.Context, relayName string, nodeNames []string) (*[]*Response, error)
	// IsSuspected selects the nodes that are called directly at once, so that they delay no relay.
	IsSuspected func(nodeName string) bool
}

// CallAll returns a response or an error for each of nodes.
func (t Tree[Response]) CallAll(ctx context.Context, nodes []topology.Node) ([]*Response, []error) {
	names := make([]string, len(nodes))
	var relayed []int
	var groups [][]int // Of indexes in nodes. A group of one needs no relay.
	for index, node := range nodes {
		if names[index] = node.Name; index < Width || t.IsSuspected(node.Name) {
			groups = append(groups, []int{index})
		} else {
			relayed = append(relayed, index)
		}
	}
	groups = slices.AppendSeq(groups, slices.Chunk(relayed, Width))
	responses, errs, slots := make([]*Response, len(nodes)), make([]error, len(nodes)), make(chan struct{}, maxDirectCalls)
	wait.RunAll(len(groups), len(groups), func(groupIndex int) error {
		group := groups[groupIndex]
		groupNames := make([]string, len(group))
		for position, index := range group {
			groupNames[position] = names[index]
		}
		relayedResponses := t.callThroughRelay(ctx, groupNames)
		wait.RunAll(len(group), len(group), func(position int) error {
			index := group[position]
			if responses[index] = relayedResponses[position]; responses[index] == nil {
				slots <- struct{}{}
				defer func() { <-slots }()
				responses[index], errs[index] = t.callWithTimeout(ctx, names[index])
			}
			return nil
		})
		return nil
	})
	return responses, errs
}

// callThroughRelay returns nil for each node that has not answered. The relays that it tries are different replicas.
func (t Tree[Response]) callThroughRelay(ctx context.Context, nodeNames []string) []*Response {
	if len(nodeNames) > topology.ReplicaCount {
		ctx, cancel := context.WithTimeout(ctx, t.Timeout*3/2)
		defer cancel()
		for index := 0; index < topology.ReplicaCount && ctx.Err() == nil; index++ {
			if responses, err := t.CallRelay(ctx, nodeNames[index], nodeNames); err == nil && len(*responses) == len(nodeNames) {
				return *responses
			}
		}
	}
	return make([]*Response, len(nodeNames))
}

// CallGroup is the work of a relay. It returns nil for each node whose call has failed.
func (t Tree[Response]) CallGroup(ctx context.Context, nodeNames []string) *[]*Response {
	responses := make([]*Response, len(nodeNames))
	wait.RunAll(Width, len(nodeNames), func(index int) (err error) {
		responses[index], err = t.callWithTimeout(ctx, nodeNames[index])
		return err
	})
	return &responses
}

func (t Tree[Response]) callWithTimeout(ctx context.Context, nodeName string) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, t.Timeout)
	defer cancel()
	response, err := t.CallNode(ctx, nodeName)
	if err != nil {
		return nil, err
	}
	return response, nil
}
