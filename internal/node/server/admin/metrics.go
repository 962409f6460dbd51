package admin

import (
	"context"
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/version"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog"
)

// groupGauge is a gauge with one value for each group of the node.
type groupGauge struct {
	description *prometheus.Desc
	getValue    func(shard.GroupStatus) float64
}

func newGroupGauge(name, help string, getValue func(shard.GroupStatus) float64) groupGauge {
	return groupGauge{prometheus.NewDesc("lodestone_replica_"+name, help, []string{"table", "shard"}, nil), getValue}
}

func convertFlag(flag bool) float64 {
	if flag {
		return 1
	}
	return 0
}

var (
	readOnlyGauge = newGroupGauge("read_only", "1 if the replica refuses inserts.", func(s shard.GroupStatus) float64 { return convertFlag(refusesInserts(s)) })
	groupGauges   = []groupGauge{
		readOnlyGauge,
		newGroupGauge("can_log_inserts", "1 if the replica leads its group and refuses no partition.", func(s shard.GroupStatus) float64 { return convertFlag(canLogInserts(s)) }),
		newGroupGauge("can_store_inserts", "1 if the disk of the replica takes new parts.", func(s shard.GroupStatus) float64 { return convertFlag(canStoreInserts(s)) }),
		newGroupGauge("leader", "1 if the replica leads its group.", func(s shard.GroupStatus) float64 { return convertFlag(s.IsLeader) }),
		newGroupGauge("in_sync", "1 if the replica is verified, current and holds every part.", func(s shard.GroupStatus) float64 { return convertFlag(getReplicaState(s) == StateInSync) }),
		newGroupGauge("delay_seconds", "How long the replica has not been in sync.", func(s shard.GroupStatus) float64 { return s.Delay.Seconds() }),
		newGroupGauge("rows", "Rows in active parts.", func(s shard.GroupStatus) float64 { return float64(s.HeldRowCount) }),
		newGroupGauge("size_bytes", "Size of the active parts.", func(s shard.GroupStatus) float64 { return float64(s.SizeBytes - min(s.SizeBytes, s.MissingBytes)) }),
		newGroupGauge("parts", "Active parts.", func(s shard.GroupStatus) float64 { return float64(s.PartCount) }),
		newGroupGauge("max_parts_in_partition", "Active parts in the partition that has the most.", func(s shard.GroupStatus) float64 { return float64(s.MaxPartsInPartition) }),
		newGroupGauge("unmerged_parts", "Inserted parts that merges can still remove, in all partitions.", func(s shard.GroupStatus) float64 { return float64(s.UnmergedPartCount) }),
		newGroupGauge("missing_parts", "Expected parts that the replica lacks.", func(s shard.GroupStatus) float64 { return float64(s.MissingPartCount) }),
		newGroupGauge("pending_merges", "Logged merges that the replica has not finished.", func(s shard.GroupStatus) float64 { return float64(s.PendingMergeCount) }),
		newGroupGauge("merge_failing", "1 if a pending merge has failed repeatedly.", func(s shard.GroupStatus) float64 { return convertFlag(s.MergeError != "") }),
		newGroupGauge("work_failing", "1 if other background work, such as a delete or an expiry, keeps failing.", func(s shard.GroupStatus) float64 { return convertFlag(hasFailingWork(s)) }),
		newGroupGauge("queued_rows", "Rows that wait in this shard for another.", func(s shard.GroupStatus) float64 { return float64(getQueuedTotal(s).RowCount) }),
		newGroupGauge("queued_parts", "Parts of those rows.", func(s shard.GroupStatus) float64 { return float64(getQueuedTotal(s).PartCount) }),
		newGroupGauge("queued_bytes", "Size of those parts.", func(s shard.GroupStatus) float64 { return float64(getQueuedTotal(s).SizeBytes) }),
		newGroupGauge("queue_age_seconds", "How long the oldest queued insert has waited.", func(s shard.GroupStatus) float64 { return getQueuedTotal(s).Age.Seconds() }),
		newGroupGauge("rejected_rows", "Queued rows whose token their home has with other values.", func(s shard.GroupStatus) float64 { return float64(s.Rejected.RowCount) }),
		newGroupGauge("salvage_pending", "Parts of a forked history that wait to be replayed.", func(s shard.GroupStatus) float64 { return float64(s.SalvageCount) }),
		newGroupGauge("salvage_held", "Files with inserts that wait for `lodestone salvage`.", func(s shard.GroupStatus) float64 { return float64(s.UnresolvedSalvageCount) }),
	}
	nodeWorkDescription        = prometheus.NewDesc("lodestone_node_work_failing", "1 if background work that belongs to no replica keeps failing.", nil, nil)
	diskFreeDescription        = prometheus.NewDesc("lodestone_disk_free_bytes", "Free space on the file system of the data directory.", nil, nil)
	diskTotalDescription       = prometheus.NewDesc("lodestone_disk_total_bytes", "Size of the file system of the data directory.", nil, nil)
	lastRestoreDescription     = prometheus.NewDesc("lodestone_last_restore_timestamp_seconds", "When this node last republished a registry.", nil, nil)
	shardCountDescription      = prometheus.NewDesc("lodestone_cluster_shards", "Shards in the cluster file.", nil, nil)
	shardDescription           = prometheus.NewDesc("lodestone_node_shard", "The number of the shard of this node.", nil, nil)
	buildDescription           = prometheus.NewDesc("lodestone_build_info", "Always 1.", []string{"version", "node"}, nil)
	formatVersionDescription   = prometheus.NewDesc("lodestone_cluster_format_version", "The cluster format version that this node writes.", nil, nil)
	peerConnectionsDescription = prometheus.NewDesc("lodestone_peer_connections_total", "Connections that this node has accepted from nodes.", nil, nil)
	peerCallsDescription       = prometheus.NewDesc("lodestone_peer_calls_total", "Calls that this node has received from nodes.", nil, nil)

	failingCoordinatorsDescription = prometheus.NewDesc("lodestone_failing_coordinators", "Coordinators that this node cannot reach, or that have an error or other data.", nil, nil)
	etcdUnavailableDescription     = prometheus.NewDesc("lodestone_etcd_unavailable", "1 if this node reaches no coordinator that has a quorum.", nil, nil)
)

// groupCollector reads the state of the node at each scrape.
type groupCollector struct{ handler *Handler }

// Describe sends nothing, which makes the collector unchecked: its series come and go with the tables.
func (groupCollector) Describe(chan<- *prometheus.Desc) {}

func (c groupCollector) Collect(metrics chan<- prometheus.Metric) {
	sendGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		// A table name that is not UTF-8 cannot be a label.
		if metric, err := prometheus.NewConstMetric(description, prometheus.GaugeValue, value, labels...); err == nil {
			metrics <- metric
		}
	}
	report := c.handler.buildNodeReport(context.Background())
	collectKafkaMetrics(report.Kafka, metrics)
	sendGauge(buildDescription, 1, version.GetBuild(), c.handler.config.NodeName)
	node, _ := c.handler.config.Topology.FindNode(c.handler.config.NodeName)
	sendGauge(shardDescription, float64(node.Shard))
	sendGauge(shardCountDescription, float64(c.handler.config.Topology.GetShardCount()))
	sendGauge(formatVersionDescription, float64(report.FormatVersion))
	sendGauge(nodeWorkDescription, convertFlag(len(report.WorkFailures) > 0))
	sendGauge(diskFreeDescription, float64(report.DiskFreeBytes))
	sendGauge(diskTotalDescription, float64(report.DiskTotalBytes))
	connectionCount, callCount := c.handler.config.PeerServer.GetLoad()
	metrics <- prometheus.MustNewConstMetric(peerConnectionsDescription, prometheus.CounterValue, float64(connectionCount))
	metrics <- prometheus.MustNewConstMetric(peerCallsDescription, prometheus.CounterValue, float64(callCount))
	coordinatorState.startCheck(&c.handler.config)
	sendGauge(failingCoordinatorsDescription, float64(coordinatorState.failingCount.Load()))
	sendGauge(etcdUnavailableDescription, convertFlag(coordinatorState.isUnavailable.Load()))
	for _, restore := range report.Restores {
		if restore.Republished {
			sendGauge(lastRestoreDescription, float64(restore.Time.Unix()))
			break
		}
	}
	if isBlocked, isKnown := c.handler.config.Catalog.IsBlocked(); isKnown {
		sendGauge(readOnlyGauge.description, convertFlag(isBlocked), CatalogName, strconv.Itoa(catalog.ReportGroup.Shard))
	}
	tableNames := map[string]string{}
	for _, table := range c.handler.config.Catalog.ListTables() {
		tableNames[table.UUID] = formatTableLabel(table)
	}
	for _, group := range report.Groups {
		if name, ok := tableNames[group.Group.Table]; ok {
			for _, gauge := range groupGauges {
				sendGauge(gauge.description, gauge.getValue(group), name, strconv.Itoa(group.Group.Shard))
			}
		}
	}
}

// formatTableLabel returns a distinct label for each table, because two series with equal labels fail the whole scrape.
func formatTableLabel(table *schema.Table) string {
	if strings.ContainsAny(table.Database, ".`") {
		return sql.Backquote(table.Database) + "." + table.Name
	}
	return table.GetQualifiedName()
}
