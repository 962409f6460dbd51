package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/config/coordinator"
	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/fanout"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/version"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/kafka"
	"lodestone.example/lodestone.git/internal/statements/restore"
)

const (
	reportTimeout     = 2 * time.Second
	reportConcurrency = 256
	// stampTimeout leaves a node that cannot reach etcd the time to answer within reportTimeout.
	stampTimeout = reportTimeout / 2
	// stalledReportTimeout is how long a node with a stalled disk waits for its replicas. It lies between the two above.
	stalledReportTimeout = reportTimeout * 3 / 4
	// maxRestoreCount is the number of recent restores that a status lists.
	maxRestoreCount = 10
)

// nodeReport is what one node knows about itself.
type nodeReport struct {
	Version        string
	StartTime      time.Time
	IsDraining     bool
	ShardCount     int // That it knows.
	DiskFreeBytes  uint64
	DiskTotalBytes uint64
	Groups         []shard.GroupStatus
	Restores       []shard.RestoreReport
	Kafka          []kafka.Status
	WorkFailures   []shard.WorkFailure // The result of Host.ListNodeWorkFailures. Nodes of format 4 omit and ignore it.
	DuplicateNodes []string            // Those of its shard that run as more than one process.
	AbandonedFiles []string            // The result of Host.ListAbandonedFiles.
	StampError     string              // The result of Host.CheckStamps.
	Error          string              // Replaces the other fields. The collecting node sets it, unless IsBlocked.
	IsBlocked      bool                // Error says that a stalled disk blocks the node's report.
	IsMismatched   bool                // Error is the node's refusal of the handshake.
	LinkError      string              // Set by the collecting node if the report has arrived only through a relay.
	RelayNode      string              // The relay of LinkError.
	UnlinkedNodes  []string            // The other nodes of its shard to which it has no link.
	// FailedLinkNodes are those of UnlinkedNodes for which Host.HasLinkFailed is true.
	FailedLinkNodes []string
	// HasReadRegistry says that a quorum of etcd has answered a read for this report.
	HasReadRegistry bool
	// FormatVersion is the cluster format version of the node, and MaxFormatVersion the highest of its build. 76083bc sends neither.
	FormatVersion, MaxFormatVersion clusterformat.Version
}

var reportMethod = peer.NewMethod[struct{}, nodeReport]("admin.report")

// reportRelayMethod makes the receiver call reportMethod on the named replica of its shard.
var reportRelayMethod = peer.NewMethod[string, nodeReport]("admin.relay_report")

// reportGroupMethod makes the receiver a relay of newReportTree.
var reportGroupMethod = peer.NewMethod[fanout.Request[struct{}], []*nodeReport]("admin.report_group")

func newReportTree(peers *peer.Client) fanout.Tree[nodeReport] {
	return fanout.Tree[nodeReport]{
		Timeout: reportTimeout, IsSuspected: peers.IsSuspected,
		CallNode: func(ctx context.Context, nodeName string) (*nodeReport, error) {
			return reportMethod.Call(ctx, peers, nodeName, nil)
		},
		CallRelay: func(ctx context.Context, relayName string, nodeNames []string) (*[]*nodeReport, error) {
			return reportGroupMethod.Call(ctx, peers, relayName, &fanout.Request[struct{}]{Nodes: nodeNames})
		},
	}
}

func handleReportRelays(server *peer.Server, peers *peer.Client, hasLinkTo func(nodeName string) bool) {
	reportGroupMethod.Handle(server, func(ctx context.Context, request *fanout.Request[struct{}]) (*[]*nodeReport, error) {
		return newReportTree(peers).CallGroup(ctx, request.Nodes), nil
	})
	reportRelayMethod.Handle(server, func(ctx context.Context, nodeName *string) (*nodeReport, error) {
		if !hasLinkTo(*nodeName) { // A frozen node would cost a second reportTimeout.
			return nil, fmt.Errorf("the relay has no link to %s", *nodeName)
		}
		return reportMethod.Call(ctx, peers, *nodeName, nil)
	})
}

func (h *Handler) handleReport(ctx context.Context, _ *struct{}) (*nodeReport, error) {
	return waitForReport(func() *nodeReport { return h.buildFullReport(ctx) }, h.config.Host.IsDiskStalled), nil
}

// waitForReport returns the result of buildReport, unless a stalled disk blocks it: a replica can wait for the disk under its mutex.
func waitForReport(buildReport func() *nodeReport, isDiskStalled func() bool) *nodeReport {
	reports := make(chan *nodeReport, 1)
	go func() { reports <- buildReport() }()
	select {
	case report := <-reports:
		return report
	case <-time.After(stalledReportTimeout):
	}
	if isDiskStalled() {
		return &nodeReport{Error: "is running, but its stalled disk blocks its replicas", IsBlocked: true}
	}
	return <-reports
}

func (h *Handler) buildFullReport(ctx context.Context) *nodeReport {
	stampContext, cancel := context.WithTimeout(ctx, stampTimeout)
	defer cancel()
	report := h.buildNodeReport(ctx)
	if err := h.config.Host.CheckStamps(stampContext, report.Groups); err != nil {
		report.StampError = err.Error()
	}
	report.HasReadRegistry = report.StampError == "" && slices.ContainsFunc(report.Groups, func(group shard.GroupStatus) bool { return group.IsLeader })
	self, _ := h.config.Topology.FindNode(h.config.NodeName)
	for _, node := range h.config.Topology.GetReplicas(self.Shard) {
		if node.Name != self.Name && !h.config.Host.HasLinkTo(node.Name) {
			report.UnlinkedNodes = append(report.UnlinkedNodes, node.Name)
		}
		if node.Name != self.Name && h.config.Host.HasLinkFailed(node.Replica) {
			report.FailedLinkNodes = append(report.FailedLinkNodes, node.Name)
		}
	}
	if catalog := h.config.Catalog; catalog.IsReady() {
		report.AbandonedFiles = h.config.Host.ListAbandonedFiles(func(tableUUID string) bool {
			state := catalog.GetState()
			return state.HasGroup(tableUUID, self.Shard) || state.IsDropped(tableUUID)
		})
	}
	return report
}

// buildNodeReport does not call etcd.
func (h *Handler) buildNodeReport(ctx context.Context) *nodeReport {
	report := &nodeReport{
		Version:        version.GetBuild(),
		StartTime:      h.startTime,
		IsDraining:     h.isDraining.Load(),
		ShardCount:     h.config.Topology.GetShardCount(),
		Groups:         h.config.Host.GetStatus(ctx, shard.StatusRequest{}),
		Restores:       keepNewestRestores(h.config.Host.ListRestores()),
		Kafka:          h.config.ListKafkaStatuses(),
		WorkFailures:   h.config.Host.ListNodeWorkFailures(),
		DuplicateNodes: h.config.Host.ListDuplicateNodes(),
		FormatVersion:  h.config.Host.GetFormatVersion(), MaxFormatVersion: clusterformat.Current,
	}
	h.config.Host.CheckStorage(report.Groups)
	if usage, err := h.config.Host.GetDiskUsage(); err == nil {
		report.DiskFreeBytes, report.DiskTotalBytes = usage.AvailBytes, usage.TotalBytes
	}
	return report
}

func keepNewestRestores(restores []shard.RestoreReport) []shard.RestoreReport {
	sorted := slices.SortedFunc(slices.Values(restores), func(a, b shard.RestoreReport) int { return b.Time.Compare(a.Time) })
	return sorted[:min(len(sorted), maxRestoreCount)]
}

// getStatus returns a status whose collection began after the call. Concurrent calls share one.
func (h *Handler) getStatus(ctx context.Context) *ClusterStatus {
	requestTime := time.Now()
	h.statusMutex.Lock()
	defer h.statusMutex.Unlock()
	if h.status == nil || h.status.Time.Before(requestTime) {
		h.status = h.collectStatus(ctx)
	}
	return h.status
}

func (h *Handler) collectStatus(ctx context.Context) *ClusterStatus {
	startTime, observed := time.Now(), h.observeCluster(ctx)
	observed.relayedCatalogProblems = fetchCatalogProblems(ctx, h.config.PeerClient, observed)
	status := evaluateCluster(observed)
	status.Time, status.Node = startTime, h.config.NodeName
	status.FormatVersion = getLowestFormatVersion(observed.reports)
	status.IsFinalized = status.FormatVersion == clusterformat.Current
	return status
}

func (h *Handler) observeCluster(ctx context.Context) observation {
	observed := observation{topology: h.config.Topology.Clone(), restoreMode: h.config.RestoreMode, mayHaveOlderInserts: h.config.Host.MayHaveOlderInserts()}
	var group errgroup.Group
	group.Go(func() error {
		observed.coordinators = h.config.CheckCoordinators(ctx, coordinator.CommandHashes)
		return nil
	})
	observed.tables, observed.reports = observeTables(h.listTables,
		func() { observed.catalog = h.config.Catalog.CheckHealth(ctx) },
		func() map[string]*nodeReport {
			return collectReports(ctx, h.config.PeerClient, observed.topology, h.config.NodeName)
		})
	_ = group.Wait() // A failure is part of the status.
	return observed
}

// observeTables returns the tables that are known after checkCatalog, which fetches the DDL that this node lacks.
// The reports are from a time at which those tables were known, so that a new table does not appear to lack its replicas.
func observeTables(listTables func() []tableIdentity, checkCatalog func(), fetchReports func() map[string]*nodeReport) ([]tableIdentity, map[string]*nodeReport) {
	earlierTables := listTables()
	var catalogCheck sync.WaitGroup
	catalogCheck.Go(checkCatalog)
	reports := fetchReports()
	catalogCheck.Wait()
	tables := listTables()
	if !slices.Equal(tables, earlierTables) {
		reports = fetchReports()
	}
	return tables, reports
}

// collectReports returns a report for each node of cluster, by name. peers is the client of the node collectorName.
func collectReports(ctx context.Context, peers *peer.Client, cluster *topology.Topology, collectorName string) map[string]*nodeReport {
	nodes, reports := cluster.ListNodes(), map[string]*nodeReport{}
	responses, errs := newReportTree(peers).CallAll(ctx, nodes)
	for index, node := range nodes {
		if reports[node.Name] = responses[index]; errs[index] != nil {
			reports[node.Name] = &nodeReport{Error: errs[index].Error(), IsMismatched: errors.Is(errs[index], peer.ErrRefused)}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	wait.RunAll(reportConcurrency, len(nodes), func(index int) error {
		node := nodes[index]
		if errs[index] == nil || reports[node.Name].IsMismatched {
			return nil
		}
		for relayIndex, relay := range nodes {
			if relay.Shard != node.Shard || errs[relayIndex] != nil || relay.Name == collectorName {
				continue
			}
			if report, err := reportRelayMethod.Call(ctx, peers, relay.Name, &node.Name); err == nil {
				report.LinkError = fmt.Sprintf("the link from %s to %s fails, but %s reaches it: %v", collectorName, node.Name, relay.Name, errs[index])
				report.RelayNode = relay.Name
				*reports[node.Name] = *report
				break
			}
		}
		return nil
	})
	return reports
}

// CatalogName stands for the catalog wherever a table is named.
const CatalogName = restore.CatalogName

// tableIdentity is a stored table.
type tableIdentity struct {
	uuid, name string
	shardCount int
}

// listTables returns the tables that this node knows.
func (h *Handler) listTables() []tableIdentity {
	var tables []tableIdentity
	state := h.config.Catalog.GetState()
	for _, table := range state.ListStoredTables() {
		tables = append(tables, tableIdentity{table.UUID, state.FormatDisplayName(table), table.ShardCount})
	}
	return tables
}
