package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/fanout"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
)

type notifyRequest struct {
	Source string         `cbor:"1,keyasint"` // A node that has committed Head.
	Head   consensus.Head `cbor:"2,keyasint"`
	// Entry is the entry at Head, unless it is large. A node that has its parent then need not call Source.
	Entry []byte `cbor:"3,keyasint,omitempty"`
}

// handleNotify returns when this node has persisted the entry, and has started and removed groups to match it.
func (c *Catalog) handleNotify(ctx context.Context, request *notifyRequest) (*struct{}, error) {
	if entry, err := consensus.DecodeEntry(request.Entry); err == nil {
		_ = c.install(entry) // If it does not follow this node's copy, the fetch finds out why.
	}
	if err := c.fetchThrough(ctx, request.Source, request.Head); err != nil {
		return nil, err
	}
	return &struct{}{}, c.repeatInstallation()
}

const (
	// notifyTimeout bounds the time for which a frozen node delays a statement.
	notifyTimeout = time.Second
	// maximumNotifiedEntryBytes bounds the entry that a notification carries.
	maximumNotifiedEntryBytes = 64 << 10
)

var errNotAnswered = errors.New("no answer yet")

// notifyNodes makes every reachable node install head, and returns one error for each node. It does not wait
// for a node that failed recently, unless waitForAll is set. Such a node receives the entry from its next poll.
func (c *Catalog) notifyNodes(ctx context.Context, head consensus.Head, waitForAll bool) []error {
	return c.notifySelectedNodes(ctx, c.config.Topology.ListNodes(), head, waitForAll)
}

func (c *Catalog) notifySelectedNodes(ctx context.Context, nodes []topology.Node, head consensus.Head, waitForAll bool) []error {
	request := &notifyRequest{Source: c.node.Name, Head: head}
	if entry, err := c.files.readEntry(c.current.Load(), head); err == nil && len(entry.Data) <= maximumNotifiedEntryBytes {
		request.Entry = entry.Data
	}
	_, errs := c.newNotifyTree(request, waitForAll).CallAll(ctx, nodes)
	return errs
}

func (c *Catalog) newNotifyTree(request *notifyRequest, waitForAll bool) fanout.Tree[struct{}] {
	return fanout.Tree[struct{}]{
		Timeout: notifyTimeout, IsSuspected: c.environment.isSuspected,
		CallNode: func(ctx context.Context, nodeName string) (*struct{}, error) {
			if waitForAll || !c.environment.isSuspected(nodeName) {
				return c.environment.notify(ctx, nodeName, request)
			}
			return &struct{}{}, c.notifySuspectedNode(nodeName, request)
		},
		CallRelay: func(ctx context.Context, relayName string, nodeNames []string) (*[]*struct{}, error) {
			return c.environment.notifyGroup(ctx, relayName, &fanout.Request[notifyRequest]{Nodes: nodeNames, Body: *request})
		},
	}
}

// notifySuspectedNode waits only briefly. The node may be back already, and if so, it answers at once.
func (c *Catalog) notifySuspectedNode(nodeName string, request *notifyRequest) error {
	answer := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(c.ctx, notifyTimeout)
		defer cancel()
		_, err := c.environment.notify(ctx, nodeName, request)
		answer <- err
	}()
	select {
	case err := <-answer:
		return err
	case <-time.After(notifyTimeout / 10):
		return errNotAnswered
	}
}

// handleNotifyGroup relays a notification. The group fetches from this node what the notification lacks: a large entry, or the
// entries before it, which overlapping statements can deliver later. Otherwise all nodes would connect to its source.
func (c *Catalog) handleNotifyGroup(ctx context.Context, request *fanout.Request[notifyRequest]) (*[]*struct{}, error) {
	notification := request.Body
	entry, err := consensus.DecodeEntry(notification.Entry)
	if isSufficient := err == nil && c.current.Load().history.Contains(entry.Parent); !isSufficient && c.fetchThrough(ctx, notification.Source, notification.Head) == nil {
		notification.Source = c.node.Name
	}
	return c.newNotifyTree(&notification, false).CallGroup(ctx, request.Nodes), nil
}

// publish notifies the nodes of head, and waits for two nodes of each of the first shardCount shards: a dropped table
// can acknowledge inserts until they have removed it, and a group can have the version of a forced generation that lacks head.
// It returns the shards for which ctx ended before that.
func (c *Catalog) publish(ctx context.Context, head consensus.Head, shardCount int) (pendingShards []int, cause error) {
	waitForAll := false
	cause = c.retry(ctx, time.Second, func(attemptContext context.Context) (cause error) {
		errs := c.notifyNodes(attemptContext, head, waitForAll)
		var shards []int
		for index := range shardCount {
			if index >= len(errs)/topology.ReplicaCount {
				shards, cause = append(shards, index+1), fmt.Errorf("the cluster file of %s lacks shard %d", c.node.Name, index+1)
				continue
			}
			shardErrors := errs[index*topology.ReplicaCount:][:topology.ReplicaCount]
			if failures := slices.DeleteFunc(shardErrors, func(err error) bool { return err == nil }); len(failures) > 1 {
				shards, cause = append(shards, index+1), failures[0]
			}
		}
		if !waitForAll || ctx.Err() == nil {
			pendingShards = shards
		}
		waitForAll = true
		return cause
	})
	return pendingShards, cause
}
