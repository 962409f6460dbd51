package admin

import (
	"time"

	"lodestone.example/lodestone.git/internal/config/coordinator"
	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// Health grades a cluster, a shard or a problem.
type Health string

// The grades, from best to worst.
const (
	Healthy  Health = "healthy"
	Degraded Health = "degraded" // Reads and writes work, with less redundancy.
	Critical Health = "critical" // Writes are refused, or rows are unavailable.
)

func (h *Health) lowerTo(other Health) {
	if *h != Critical && other != Healthy {
		*h = other
	}
}

// The values of NodeStatus.State, from best to worst.
const (
	StateInSync      = "in sync"
	StateIncomplete  = "incomplete" // It has the log and its parts, but holds inserts that can have been saved.
	StateCatchingUp  = "catching up"
	StateDraining    = "draining"
	StateRecovering  = "recovering"
	StateReadOnly    = "read-only"
	StateUnreachable = "unreachable"
)

// ClusterStatus is the body of StatusPath, and the output of `lodestone status --json`.
type ClusterStatus struct {
	Cluster      string                     `json:"cluster"`
	Node         string                     `json:"node"` // The node that collected the status.
	Time         time.Time                  `json:"time"`
	RestoreMode  string                     `json:"restore_mode"`
	Health       Health                     `json:"health"`
	Summary      string                     `json:"summary"`
	Problems     []Problem                  `json:"problems"` // The critical ones come first.
	Notices      []Notice                   `json:"notices,omitempty"`
	Coordinators []coordinator.MemberStatus `json:"coordinators"`
	Zones        []ZoneStatus               `json:"zones,omitempty"`
	Tables       []TableStatus              `json:"tables"`
	Kafka        []KafkaStatus              `json:"kafka,omitempty"`
	Shards       []ShardStatus              `json:"shards"`
	Restores     []GroupRestore             `json:"restores"` // The most recent, newest first.
	// FormatVersion is the lowest cluster format version of the nodes that have answered.
	FormatVersion clusterformat.Version `json:"format_version"`
	// IsFinalized is false from the start of an upgrade until `lodestone upgrade finalize`. That does not lower Health.
	IsFinalized bool `json:"is_finalized"`
}

// Problem is one cause of ill health, and the action that ends it.
type Problem struct {
	Health      Health   `json:"health"`
	Table       string   `json:"table,omitempty"`
	Shards      []int    `json:"shards,omitempty"` // All that have this problem, in ascending order.
	Node        string   `json:"node,omitempty"`
	Location    string   `json:"location"` // Table, Shards and Node as text.
	Description string   `json:"description"`
	WaitingFor  []string `json:"waiting_for,omitempty"`
	Action      string   `json:"action"`
}

// Notice is a property of a table, or of the cluster if Table is empty, that its owner must know, and that does not lower Health.
type Notice struct {
	Table       string `json:"table"`
	Description string `json:"description"`
	Action      string `json:"action"`
}

// ZoneStatus counts the processes of one zone.
type ZoneStatus struct {
	Name                    string `json:"name"`
	NodeCount               int    `json:"node_count"`
	ReachableNodeCount      int    `json:"reachable_node_count"`
	CoordinatorCount        int    `json:"coordinator_count"`
	WorkingCoordinatorCount int    `json:"working_coordinator_count"`
	LeaderCount             int    `json:"leader_count"` // The sum over its nodes.
}

// TableStatus sums one table over its shards, counting one replica of each.
type TableStatus struct {
	Name               string `json:"name"`
	ShardCount         int    `json:"shard_count"`
	WritableShardCount int    `json:"writable_shard_count"`
	InSyncReplicaCount int    `json:"in_sync_replica_count"`
	RowCount           uint64 `json:"row_count"`
	PartCount          int    `json:"part_count"`
	SizeBytes          uint64 `json:"size_bytes"`
	MissingBytes       uint64 `json:"missing_bytes"` // What all replicas together have yet to fetch.
	// These describe the insert queue, which RowCount and SizeBytes omit.
	QueuedRowCount   uint64 `json:"queued_row_count"`
	QueuedBytes      uint64 `json:"queued_bytes"`
	RejectedRowCount uint64 `json:"rejected_row_count"`
}

// ShardStatus is one shard, over all tables.
type ShardStatus struct {
	Shard  int          `json:"shard"`
	Health Health       `json:"health"`
	Nodes  []NodeStatus `json:"nodes"`
}

// NodeStatus is one node, over all tables.
type NodeStatus struct {
	Name           string    `json:"name"`
	Zone           string    `json:"zone,omitempty"`
	Address        string    `json:"address"`
	State          string    `json:"state"`
	Version        string    `json:"version,omitempty"`
	StartTime      time.Time `json:"start_time,omitzero"`
	LeaderCount    int       `json:"leader_count"` // The number of tables that it leads.
	RowCount       uint64    `json:"row_count"`
	PartCount      int       `json:"part_count"`
	SizeBytes      uint64    `json:"size_bytes"`
	LagSeconds     float64   `json:"lag_seconds"`
	MissingBytes   uint64    `json:"missing_bytes"`
	DiskFreeBytes  uint64    `json:"disk_free_bytes"`
	DiskTotalBytes uint64    `json:"disk_total_bytes"`
	// InsertedRowCount counts since StartTime. Its rate is the ingest rate of the shard.
	InsertedRowCount uint64 `json:"inserted_row_count"`
}

// GroupRestore is the outcome of restoring one shard of one table. A restore that is not complete has
// an Error, and can have a Report too.
type GroupRestore struct {
	Table  string               `json:"table"`
	Shard  int                  `json:"shard"`
	Report *shard.RestoreReport `json:"report,omitempty"`
	Error  string               `json:"error,omitempty"`
	// IsLossUnknown says, in the answer to a restore command, that saved rows can be absent that Report does not count.
	IsLossUnknown bool `json:"is_loss_unknown,omitempty"`
}
