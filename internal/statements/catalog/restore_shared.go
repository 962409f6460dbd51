package catalog

import (
	"context"
	"errors"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

const (
	// sharedRestoreTimeout bounds one run, with its relays.
	sharedRestoreTimeout = (2 + maxRestoreRelays) * restoreTimeout
	// maxRestoreVoterCount is the number of voters that a node tries. Each is in another shard.
	maxRestoreVoterCount = 3
)

// sharedRestoreMethod makes a voter run a restore without flags, which it shares among its callers.
var sharedRestoreMethod = peer.NewMethod[struct{}, shard.RestoreResponse]("catalog.shared_restore")

// RestoreForShard is RestoreWithRelay without flags, for a command that restores only this node's shard. All nodes can receive
// that command at once. So only voters run rounds, one at a time, and any other node calls one voter and its own shard.
func (c *Catalog) RestoreForShard(ctx context.Context) (report *shard.RestoreReport, err error) {
	if c.isCandidate() {
		report, err = c.restores.waitForRun(ctx)
	} else if report, err = c.restoreThroughVoter(ctx); errors.Is(err, peer.ErrUnknownMethod) { // The voter runs the previous release.
		return c.RestoreWithRelay(ctx, shard.RestoreOptions{NotifiedShard: c.node.Shard})
	}
	if report == nil {
		return &shard.RestoreReport{Group: ReportGroup, Time: time.Now()}, errcode.New(errcode.TableIsReadOnly, "the catalog was not restored: %w", err)
	}
	return report, err
}

func (c *Catalog) serveRestores() {
	c.restores.serveRuns(func() (*shard.RestoreReport, error) {
		ctx, cancel := context.WithTimeout(c.ctx, sharedRestoreTimeout)
		defer cancel()
		return c.RestoreWithRelay(ctx, shard.RestoreOptions{NotifiedShard: c.node.Shard})
	})
}

func (c *Catalog) handleSharedRestore(ctx context.Context, _ *struct{}) (*shard.RestoreResponse, error) {
	report, err := c.restores.waitForRun(ctx)
	if report == nil {
		return nil, err
	}
	return newRestoreResponse(report, err), nil
}

// restoreThroughVoter returns no report if no voter has answered.
func (c *Catalog) restoreThroughVoter(ctx context.Context) (_ *shard.RestoreReport, err error) {
	var response *shard.RestoreResponse
	for attemptCount := 0; response == nil; attemptCount++ {
		if attemptCount == maxRestoreVoterCount || errors.Is(err, peer.ErrUnknownMethod) {
			return nil, err
		}
		err = c.callVoter(ctx, 2*restoreTimeout, func(ctx context.Context, nodeName string) (err error) {
			response, err = c.environment.shareRestore(ctx, nodeName, &struct{}{})
			return err
		})
	}
	if response.Code != 0 {
		return response.Report, errcode.New(response.Code, "%s", response.Message)
	}
	// The restore of a table fails on a node that does not know it yet.
	if _, err := c.confirmWithRetries(ctx); err != nil {
		return response.Report, errcode.New(errcode.TableIsReadOnly, "the catalog was restored, but this node cannot confirm it: %w", err)
	}
	replicas := c.config.Topology.GetReplicas(c.node.Shard)
	c.notifySelectedNodes(ctx, replicas[:], c.current.Load().history.GetHead(), false)
	return response.Report, nil
}
