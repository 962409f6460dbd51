package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
)

const (
	// startTimeout bounds each of the two attempts of a starting node to fetch the DDL that it has missed.
	startTimeout = 500 * time.Millisecond
	// followInterval is the mean time between two polls, by which a node learns of entries whose notification it has missed.
	followInterval = time.Second
	// maximumFetchBytes bounds the entries of one response, apart from the last.
	maximumFetchBytes = 4 << 20
)

type fetchRequest struct {
	Node     string             `cbor:"1,keyasint"`
	Position consensus.Position `cbor:"2,keyasint"`
	// WithLegacy asks for the catalog of format 1.
	WithLegacy bool `cbor:"3,keyasint,omitempty"`
}

type fetchResponse struct {
	Position   consensus.Position `cbor:"1,keyasint"`
	IsDiverged bool               `cbor:"2,keyasint,omitempty"`
	Entries    [][]byte           `cbor:"3,keyasint,omitempty"` // The first of those after the request's position.
	Legacy     []byte             `cbor:"4,keyasint,omitempty"` // An encoded ddl.Change.
}

func (c *Catalog) handleFetch(_ context.Context, request *fetchRequest) (*fetchResponse, error) {
	local := c.current.Load()
	response := &fetchResponse{Position: local.getPosition(), IsDiverged: local.history.Excludes(request.Position)}
	if response.IsDiverged {
		c.recordComparison(request.Node, consensus.ErrDiverged)
		return response, nil
	}
	if request.WithLegacy && local.legacy.Change != nil {
		response.Legacy = local.legacy.Change.Encode()
	}
	var err error
	if response.Entries, err = c.files.readEntries(local, int(min(request.Position.Head.Index, uint64(len(local.history)))), maximumFetchBytes); err != nil {
		c.config.Logger.Error("cannot send the catalog to another node; a restart of this node fetches damaged entries again", "other_node", request.Node, "error", err)
		return nil, err
	}
	return response, nil
}

// fetchEntries returns the next entries that a node has after local, and whether they are its last.
func (c *Catalog) fetchEntries(ctx context.Context, nodeName string, local *localCopy) (entries []*consensus.Entry, isLast bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := c.environment.fetch(ctx, nodeName, &fetchRequest{Node: c.node.Name, Position: local.getPosition()})
	if err != nil {
		return nil, false, err
	}
	if response.IsDiverged || local.history.Excludes(response.Position) {
		if own, other := local.history.GetHead(), response.Position.Head; other.Origin == own.Origin && other.Generation > own.Generation {
			c.laterGeneration.Store(other.Generation)
		}
		return nil, false, fmt.Errorf("%w: %s is at entry %s, and %s at %s",
			consensus.ErrDiverged, c.node.Name, local.history.GetHead(), nodeName, response.Position.Head)
	}
	for _, data := range response.Entries {
		entry, err := consensus.DecodeEntry(data)
		if err != nil {
			return nil, false, fmt.Errorf("fetch from %s: %w", nodeName, err)
		}
		entries = append(entries, entry)
	}
	return entries, uint64(len(local.history)+len(entries)) >= response.Position.Head.Index, nil
}

// fetch installs the entries that another node has committed.
func (c *Catalog) fetch(ctx context.Context, nodeName string) error {
	for {
		entries, isLast, err := c.fetchEntries(ctx, nodeName, c.current.Load())
		if len(entries) > 0 {
			err = c.install(entries...)
		}
		if errors.Is(err, manifest.ErrUnknownVersion) && c.formatError.Swap(&err) == nil {
			c.config.Logger.Error("this node cannot follow the catalog until it is upgraded", "error", err)
		}
		if err != nil || isLast {
			c.recordComparison(nodeName, err)
			return err
		}
	}
}

// fetchThrough makes this node's copy contain head, which the named node has committed.
func (c *Catalog) fetchThrough(ctx context.Context, nodeName string, head consensus.Head) error {
	if c.current.Load().history.Contains(head) {
		return nil
	}
	if err := c.fetch(ctx, nodeName); err != nil {
		return err
	}
	if !c.current.Load().history.Contains(head) {
		return fmt.Errorf("%s no longer has catalog entry %s", nodeName, head)
	}
	return nil
}

// stoppedFailureCount is how many calls in a row must fail before a diverged node counts as stopped.
const stoppedFailureCount = 3

// recordComparison takes the result of comparing another node's copy with this node's.
func (c *Catalog) recordComparison(nodeName string, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	failureCount, wasDiverged := c.divergedNodes[nodeName]
	switch {
	case errors.Is(err, consensus.ErrDiverged):
		c.divergedNodes[nodeName] = 0
		if !wasDiverged {
			c.config.Logger.Error("the catalog of another node has diverged from this node's; DDL and TTL are blocked", "other_node", nodeName)
		}
	case err != nil && wasDiverged && failureCount+1 < stoppedFailureCount:
		c.divergedNodes[nodeName]++
	default:
		delete(c.divergedNodes, nodeName)
	}
}

func (c *Catalog) listDivergedNodes() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Sorted(maps.Keys(c.divergedNodes))
}

// voterStep leads to a voter of the next shard. It has no common divisor with the number of candidates.
const voterStep = 4

// callVoter calls the voter that this node uses, and moves on to one in the next shard after a failure.
func (c *Catalog) callVoter(ctx context.Context, timeout time.Duration, request func(ctx context.Context, nodeName string) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	candidates, index := c.listCandidates(), c.voterIndex.Load()
	err := request(ctx, candidates[index%int64(len(candidates))].Name)
	if err != nil {
		c.voterIndex.CompareAndSwap(index, index+voterStep)
	}
	return err
}

// confirmAtStart fetches the DDL that this node has missed, and then confirms its copy as soon as that is possible.
func (c *Catalog) confirmAtStart() {
	ctx, cancel := context.WithTimeout(c.ctx, startTimeout)
	defer cancel()
	if _, err := c.confirm(ctx); err != nil {
		c.FetchFromShardPeers()
	}
	close(c.hasCaughtUp)
	// The adoption of another history takes the confirmation back.
	for isActive := true; isActive; isActive = c.sleepWithJitter(c.ctx, followInterval) {
		_ = c.retry(c.ctx, c.scaleDelay(100*time.Millisecond), c.confirmOnce) // It fails only when the catalog closes.
	}
}

// confirmOnce confirms the copy, unless this process has done so.
func (c *Catalog) confirmOnce(ctx context.Context) error {
	if c.firstConfirmed.Load() != nil {
		return nil
	}
	_, err := c.confirm(ctx)
	return err
}

func (c *Catalog) listShardPeers() (names []string) {
	for _, node := range c.config.Topology.GetReplicas(c.node.Shard) {
		if node != c.node {
			names = append(names, node.Name)
		}
	}
	return names
}

func (c *Catalog) fetchFromNodes(timeout time.Duration, names []string) {
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	wait.RunAll(maximumConcurrentCalls, len(names), func(index int) error { return c.fetch(ctx, names[index]) })
}

// FetchFromShardPeers makes one attempt to fetch the entries that the other nodes of this shard have.
func (c *Catalog) FetchFromShardPeers() { c.fetchFromNodes(startTimeout, c.listShardPeers()) }

// followPeers polls a node of this shard, a voter, and the diverged nodes, which are forgotten once they have adopted or stopped.
func (c *Catalog) followPeers() {
	peers := c.listShardPeers()
	for pollIndex := 0; c.sleepWithJitter(c.ctx, followInterval); pollIndex++ {
		_ = c.repeatInstallation() // applyEffects has logged the failure.
		if !c.isCandidate() && pollIndex%len(peers) == 0 {
			_ = c.callVoter(c.ctx, reportTimeout, c.fetch) // The next poll goes to another voter.
		}
		names := append(c.listDivergedNodes(), peers[pollIndex%len(peers)])
		slices.Sort(names)
		c.fetchFromNodes(reportTimeout, slices.Compact(names))
	}
}
