package catalog

import (
	"context"
	"errors"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/wait"
)

type notifyRequest struct {
	Source  string // A node that has Version.
	Version uint64
}

// handleNotify returns when this node has persisted the version, and has started and removed groups to match it.
func (c *Catalog) handleNotify(ctx context.Context, request *notifyRequest) (*struct{}, error) {
	if c.GetState().Version < request.Version {
		if err := c.fetch(ctx, request.Source, false); err != nil {
			return nil, err
		}
	}
	return &struct{}{}, c.repeatInstallation()
}

// notifyTimeout bounds the time for which a frozen node delays a statement.
const notifyTimeout = time.Second

var errNotAnswered = errors.New("no answer yet")

// notifyNodes makes every reachable node install version, and returns one error for each node. It does not wait
// for a node that failed recently, unless waitForAll is set. Such a node receives the version from its long poll.
func (c *Catalog) notifyNodes(ctx context.Context, version uint64, waitForAll bool) []error {
	nodes := c.config.Topology.ListNodes()
	request := &notifyRequest{Source: c.node.Name, Version: version}
	notify := func(ctx context.Context, nodeName string) error {
		ctx, cancel := context.WithTimeout(ctx, notifyTimeout)
		defer cancel()
		return c.environment.notify(ctx, nodeName, request)
	}
	return wait.RunAll(maximumConcurrentCalls, len(nodes), func(index int) error {
		name := nodes[index].Name
		if waitForAll || !c.environment.IsSuspected(name) {
			return notify(ctx, name)
		}
		// The node may be back already. If so, it answers at once.
		answer := make(chan error, 1)
		go func() { answer <- notify(c.ctx, name) }()
		select {
		case err := <-answer:
			return err
		case <-time.After(notifyTimeout / 10):
			return errNotAnswered
		}
	})
}
