package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/fanout"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
)

const (
	// reportTimeout bounds the request for a report, and the read of the witness.
	reportTimeout = 2 * time.Second
	// witnessLatencyFactor is twice the number of successive calls in an access to the witness: one for the key, and two each for the
	// running and the next check of the lineage. An insert needs one call, so a fixed timeout would stop DDL long before inserts.
	witnessLatencyFactor = 10
	// stragglerTimeout is how long a fan-out that has enough replies waits for the others.
	stragglerTimeout = 20 * time.Millisecond
)

// gatherReports calls request for each index below count, and returns the successful replies in that order. The calls that
// are late continue, because cancelling one to v0.3 closes its connection.
func (c *Catalog) gatherReports(ctx context.Context, count int, timeout time.Duration,
	request func(ctx context.Context, index int) (*consensus.Report, error), isSufficient func([]consensus.Report) bool,
) (reports []consensus.Report, lastError error) {
	type reply struct {
		index  int
		report *consensus.Report
		err    error
	}
	replies := make(chan reply, count)
	for index := range count {
		go func() {
			ctx, cancel := context.WithTimeout(c.ctx, timeout)
			defer cancel()
			report, err := request(ctx, index)
			replies <- reply{index, report, err}
		}()
	}
	var indexes []int
	var stragglerTimer <-chan time.Time
	for range count {
		select {
		case result := <-replies:
			if result.err != nil {
				lastError = result.err
				continue
			}
			position, _ := slices.BinarySearch(indexes, result.index)
			indexes, reports = slices.Insert(indexes, position, result.index), slices.Insert(reports, position, *result.report)
			if stragglerTimer == nil && isSufficient(reports) {
				stragglerTimer = time.After(stragglerTimeout)
			}
		case <-stragglerTimer:
			return reports, lastError
		case <-ctx.Done():
			return reports, ctx.Err()
		}
	}
	return reports, lastError
}

// listCandidates returns the nodes of the shards that can vote.
func (c *Catalog) listCandidates() []topology.Node {
	var nodes []topology.Node
	for _, shardNumber := range consensus.GetDefaultVoters(c.config.Topology.GetShardCount()) {
		replicas := c.config.Topology.GetReplicas(shardNumber)
		nodes = append(nodes, replicas[:]...)
	}
	return nodes
}

func (c *Catalog) isCandidate() bool { return c.node.Shard <= consensus.MaximumVoterCount }

// quorumTest reports whether an observation need not wait for further reports.
type quorumTest func(consensus.Voters, []consensus.Report) bool

func waitForAllReports(consensus.Voters, []consensus.Report) bool { return false }

// requestReports uses isSufficient only among few nodes, such as the voters. Otherwise it waits for all.
func (c *Catalog) requestReports(ctx context.Context, nodes []topology.Node, isSufficient func([]consensus.Report) bool) (reports []consensus.Report) {
	tree := c.newReportTree()
	if len(nodes) <= fanout.Width {
		reports, _ = c.gatherReports(ctx, len(nodes), reportTimeout, func(ctx context.Context, index int) (*consensus.Report, error) {
			return tree.CallNode(ctx, nodes[index].Name)
		}, isSufficient)
		return reports
	}
	responses, _ := tree.CallAll(ctx, nodes)
	for _, report := range responses {
		if report != nil {
			reports = append(reports, *report)
		}
	}
	return reports
}

func (c *Catalog) newReportTree() fanout.Tree[consensus.Report] {
	return fanout.Tree[consensus.Report]{
		Timeout: reportTimeout, IsSuspected: c.environment.isSuspected,
		CallNode: func(ctx context.Context, nodeName string) (*consensus.Report, error) {
			return c.requestReport(ctx, nodeName)
		},
		CallRelay: func(ctx context.Context, relayName string, nodeNames []string) (*[]*consensus.Report, error) {
			return c.environment.reportGroup(ctx, relayName, &fanout.Request[struct{}]{Nodes: nodeNames})
		},
	}
}

func (c *Catalog) handleReportGroup(ctx context.Context, request *fanout.Request[struct{}]) (*[]*consensus.Report, error) {
	return c.newReportTree().CallGroup(ctx, request.Nodes), nil
}

// collectReports returns an observation without the witness. It installs the entries that the reporters have committed.
func (c *Catalog) collectReports(ctx context.Context, nodes []topology.Node, hasQuorum quorumTest) (consensus.Observation, error) {
	earlier, startTime := c.current.Load().history, time.Now()
	reports := c.requestReports(ctx, nodes, func(reports []consensus.Report) bool {
		isDiverged := func(report consensus.Report) bool { return earlier.Excludes(report.Position) }
		isSufficient := c.hasOwnReport(reports) && hasQuorum(earlier.GetVoters(), slices.DeleteFunc(slices.Clone(reports), isDiverged))
		if isSufficient {
			c.reportDuration.Store(int64(time.Since(startTime)))
		}
		return isSufficient
	})
	o := consensus.Observation{Topology: c.config.Topology, Observer: c.node.Name}
	o.IsManual = c.config.ManualRestore
	if err := ctx.Err(); err != nil {
		return o, err
	}
	isDiverged := map[string]bool{}
	for _, report := range slices.SortedStableFunc(slices.Values(reports), compareNewestFirst) {
		if report.Position.Head.Index <= uint64(len(c.current.Load().history)) {
			continue
		}
		err := c.fetch(ctx, report.Node)
		isDiverged[report.Node] = errors.Is(err, consensus.ErrDiverged)
		if err != nil && !isDiverged[report.Node] {
			return o, err
		}
	}
	o.History = c.current.Load().history
	for _, report := range reports {
		if isDiverged[report.Node] || o.History.Excludes(report.Position) {
			o.Diverged = append(o.Diverged, report)
			c.recordComparison(report.Node, consensus.ErrDiverged)
		} else {
			o.Reports = append(o.Reports, report)
		}
	}
	return o, nil
}

func compareNewestFirst(a, b consensus.Report) int {
	first, second := a.Position.Head, b.Position.Head
	return cmp.Or(cmp.Compare(second.Generation, first.Generation), cmp.Compare(second.Index, first.Index))
}

// hasOwnReport holds without one on a node that cannot vote.
func (c *Catalog) hasOwnReport(reports []consensus.Report) bool {
	return !c.isCandidate() || slices.ContainsFunc(reports, func(report consensus.Report) bool { return report.Node == c.node.Name })
}

// observe collects the reports and then reads the witness, which thus vouches for every process that has reported.
func (c *Catalog) observe(ctx context.Context, nodes []topology.Node, hasQuorum quorumTest) (consensus.Observation, error) {
	for {
		earlierHead := c.current.Load().history.GetHead()
		o, err := c.collectReports(ctx, nodes, hasQuorum)
		if err != nil {
			return o, err
		}
		o.Witness = c.readWitness(ctx)
		if entry := o.FindCommittedEntry(); entry != nil && c.install(entry) == nil {
			continue
		}
		decision := consensus.Decide(o)
		state := decision.Witness
		if errors.Is(decision.Err, consensus.ErrUnknownVote) {
			// A round that began after the reports explains that. If so, the nodes have its promises by now.
			later, err := c.collectReports(ctx, nodes, hasQuorum)
			if later.Witness = o.Witness; err == nil && !errors.Is(consensus.Decide(later).Err, consensus.ErrUnknownVote) {
				continue
			}
		}
		if state == consensus.WitnessAhead {
			// Concurrent DDL can explain that. If so, the nodes have the entries by now.
			if later, err := c.collectReports(ctx, nodes, hasQuorum); err == nil && later.History.GetHead() != earlierHead {
				continue
			}
		}
		if state != consensus.WitnessUnavailable {
			c.isContradictedByWitness.Store(state == consensus.WitnessAhead || state == consensus.WitnessDiverged)
		}
		return o, nil
	}
}

// MayBeBehindWitness reports whether the witness names an entry that this node's copy lacks, or cannot be read. It needs no peer.
func (c *Catalog) MayBeBehindWitness(ctx context.Context) bool {
	witness := consensus.DecodeWitness(c.config.Registry.ReadWitness(ctx, c.config.Topology.ClusterID))
	return witness.Err != nil || witness.NamesEntryAfter(c.current.Load().history)
}

func (c *Catalog) readWitness(ctx context.Context) consensus.Witness {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout+c.getWitnessDelay())
	defer cancel()
	return consensus.DecodeWitness(c.config.Registry.ReadWitness(ctx, c.config.Topology.ClusterID))
}

// getWitnessDelay returns the time that an access to the witness adds to its timeout. It is 0 while etcd does not answer.
func (c *Catalog) getWitnessDelay() time.Duration {
	return witnessLatencyFactor * c.config.Registry.GetRecentLatency()
}
