package catalog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

const (
	// confirmTimeout bounds the wait of a statement that can do without a confirmed catalog.
	confirmTimeout = 500 * time.Millisecond
	// failoverTimeout bounds the wait of a lookup that needs a confirmed catalog. It spans a leader change.
	failoverTimeout = 3 * time.Second
	// callTimeout bounds one call to another node, apart from the wait of a long poll.
	callTimeout = 5 * time.Second
	// pollTimeout is the longest wait of a long poll.
	pollTimeout = 10 * time.Second
	// maximumConcurrentCalls bounds a fan-out to all nodes or all shards.
	maximumConcurrentCalls = 256
)

// retry calls attempt until it succeeds, or until ctx ends. It returns the last error that ctx did not cause.
func (c *Catalog) retry(ctx context.Context, maximumDelay time.Duration, attempt func(context.Context) error) error {
	var lastError error
	for delay := 5 * time.Millisecond; ; delay = min(2*delay, maximumDelay) {
		attemptContext, cancel := context.WithTimeout(ctx, callTimeout)
		err := attempt(attemptContext)
		cancel()
		if err == nil {
			return nil
		}
		if lastError == nil || ctx.Err() == nil {
			lastError = err
		}
		if !wait.Sleep(ctx, delay/2+c.environment.generateJitter(delay)) {
			return lastError
		}
	}
}

var errNotAdopted = errcode.New(errcode.TableIsReadOnly, "the catalog group is starting")

// confirm returns a catalog that contains every entry that was final when the call began, and installs it.
func (c *Catalog) confirm(ctx context.Context) (*ddl.State, error) {
	local := c.GetState()
	records, err := c.config.Shards.ReadRecords(ctx, manifest.CatalogGroup, local.Version)
	if err != nil {
		return nil, err
	}
	state := local
	if records.Version != local.Version {
		if state, err = ddl.Decode(records.Values, local); err != nil {
			return nil, err
		}
	}
	if state.Version == 0 && c.isCatalogReplica() || state.Version != 0 && state.Version < local.Version {
		if err := c.adopt(ctx, records); err != nil {
			return nil, err
		}
		return c.confirm(ctx)
	}
	if state.Version == 0 {
		return nil, errNotAdopted
	}
	c.install(state, true)
	return state, nil
}

func (c *Catalog) confirmWithRetries(ctx context.Context) (state *ddl.State, err error) {
	ctx, cancel := context.WithTimeout(ctx, failoverTimeout)
	defer cancel()
	err = c.retry(ctx, 100*time.Millisecond, func(ctx context.Context) error {
		state, err = c.confirm(ctx)
		return err
	})
	return state, err
}

// adopt submits the next change that fills the catalog group, which holds records, from the newest copy among the
// nodes. It needs two nodes of each shard: two nodes of at least one shard persisted any DDL that succeeded.
func (c *Catalog) adopt(ctx context.Context, records shard.Records) error {
	if shards := listShardsWithoutQuorum(c.fetchFromAllNodes(ctx)); shards != nil {
		return errcode.New(errcode.TableIsReadOnly, "the catalog group is empty, and waits for the catalog copies of %s", formatShards(shards))
	}
	newest := c.GetState()
	if newest.Version > 0 {
		c.config.Logger.Warn("refilling the catalog group from the copies of the nodes", "group_version", records.Version, "version", newest.Version)
	}
	_, err := c.config.Shards.ApplyChange(ctx, manifest.CatalogGroup, *ddl.PlanAdoption(records.Version, records.Values, newest))
	return err
}

// fetchFromAllNodes installs the newest copy among the nodes, and returns one error for each node.
func (c *Catalog) fetchFromAllNodes(ctx context.Context) []error {
	nodes := c.config.Topology.ListNodes()
	ctx, cancel := context.WithTimeout(ctx, callTimeout/2)
	defer cancel()
	return wait.RunAll(maximumConcurrentCalls, len(nodes), func(index int) error { return c.fetch(ctx, nodes[index].Name, false) })
}

// BroadcastLatestCatalog gives every reachable node the newest copy among them, without the catalog group. It precedes a
// restore that can lose entries, so that no node confirms the older catalog or inserts under its table versions.
func (c *Catalog) BroadcastLatestCatalog(ctx context.Context) {
	c.fetchFromAllNodes(ctx)
	c.notifyNodes(ctx, c.GetState().Version, true)
}

// listShardsWithoutQuorum takes one error for each node, in the order of the topology, and returns the shards in
// which fewer than two nodes succeeded.
func listShardsWithoutQuorum(nodeErrors []error) []int {
	var shards []int
	for index, errs := range slices.Collect(slices.Chunk(nodeErrors, topology.ReplicaCount)) {
		if failures := slices.DeleteFunc(slices.Clone(errs), func(err error) bool { return err == nil }); len(failures) > 1 {
			shards = append(shards, index+1)
		}
	}
	return shards
}

func formatShards(shards []int) string {
	text := "shard"
	if len(shards) > 1 {
		text += "s"
	}
	for index, number := range shards {
		if index > 0 {
			text += ","
		}
		text += fmt.Sprint(" ", number)
	}
	return text
}

// confirmAtStart fetches the DDL that this node missed, and then confirms its copy as soon as that is possible.
func (c *Catalog) confirmAtStart() {
	c.fetchFromOwnShard()
	ctx, cancel := context.WithTimeout(c.ctx, confirmTimeout)
	defer cancel()
	_, _ = c.confirm(ctx) // On failure the copy stays as it is.
	close(c.hasCaughtUp)
	// The delay grows with the cluster, so that a waiting cluster sends a bounded number of requests each second.
	maximumDelay := 100*time.Millisecond + time.Duration(len(c.config.Topology.Shards))*3*time.Millisecond
	_ = c.retry(c.ctx, maximumDelay, func(ctx context.Context) error { // It fails only when the catalog closes.
		if c.isConfirmed.Load() {
			return nil
		}
		_, err := c.confirm(ctx)
		return err
	})
}

// fetchFromOwnShard fetches from the other replicas of this shard, which works without shard 1.
func (c *Catalog) fetchFromOwnShard() {
	ctx, cancel := context.WithTimeout(c.ctx, confirmTimeout)
	defer cancel()
	replicas := c.config.Topology.GetReplicas(c.node.Shard)
	wait.RunAll(maximumConcurrentCalls, len(replicas), func(index int) error { return c.fetch(ctx, replicas[index].Name, false) })
}

// pollForChanges keeps a long poll open. It changes the replica after each poll, because one can be cut off.
func (c *Catalog) pollForChanges() {
	sources := c.config.Topology.GetReplicas(manifest.CatalogGroup.Shard)
	for pollIndex := c.node.Shard + c.node.Replica; c.ctx.Err() == nil; pollIndex++ {
		ctx, cancel := context.WithTimeout(c.ctx, pollTimeout+callTimeout)
		err := c.fetch(ctx, sources[pollIndex%len(sources)].Name, true)
		cancel()
		if err != nil && wait.Sleep(c.ctx, time.Second/4+c.environment.generateJitter(time.Second/2)) && pollIndex%len(sources) == 0 {
			c.fetchFromOwnShard()
		}
	}
}

// watchCatalogGroup installs each version that becomes final in this node's replica of the catalog group.
func (c *Catalog) watchCatalogGroup() {
	for {
		records, changed, err := c.config.Host.GetRecords(manifest.CatalogUUID)
		if err == nil && records.Version > c.GetState().Version {
			if err := c.installRecords(records.Values); err != nil {
				c.config.Logger.Error("cannot decode the catalog", "version", records.Version, "error", err)
			}
		}
		var retryTimer <-chan time.Time
		if err != nil {
			retryTimer = time.After(time.Second)
		}
		select {
		case <-changed:
		case <-retryTimer:
		case <-c.ctx.Done():
			return
		}
	}
}

type fetchRequest struct {
	Version uint64 // Of the caller's copy. 0 asks for all records.
	Wait    bool   // Answer when there is a newer version, or after pollTimeout.
}

func (c *Catalog) handleFetch(ctx context.Context, request *fetchRequest) (*delta, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	for {
		local := c.current.Load()
		if local.state.Version > request.Version {
			result := local.makeDelta(request.Version)
			return &result, nil
		}
		if !request.Wait {
			return &delta{}, nil
		}
		select {
		case <-local.replaced:
		case <-ctx.Done():
			return &delta{Version: local.state.Version}, nil
		case <-c.ctx.Done():
			return nil, errcode.New(errcode.NetworkError, "node %s is shutting down", c.node.Name)
		}
	}
}

// fetch installs the copy of another node if that is newer.
func (c *Catalog) fetch(ctx context.Context, nodeName string, isLongPoll bool) error {
	base := c.GetState()
	for _, request := range []fetchRequest{{Version: base.Version, Wait: isLongPoll}, {}} {
		response, err := c.environment.fetch(ctx, nodeName, &request)
		if err == nil && request.Wait && response.Version < base.Version {
			// The source has been behind for a whole poll, so the catalog group may have adopted a copy without this one.
			_, err = c.confirm(ctx)
			return err
		}
		if err != nil || response.Version <= c.GetState().Version {
			return err
		}
		if records, ok := response.apply(base.Records); ok {
			return c.installRecords(records)
		}
	}
	return errcode.New(errcode.ChecksumDoesntMatch, "the catalog of node %s does not match its digest", nodeName)
}
