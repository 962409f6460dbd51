// Package drill runs Lodestone's main job against a real cluster and checks the result: ingest, lose the
// registry, restore it, and drain the backlog.
//
// The drill is a client. It talks to the nodes through HTTP, reads their costs from /metrics, and believes
// only its own Record of acknowledgements. It has four phases, SetUp, Seed, Load and Verify, which RunLocal
// runs in order on a temporary cluster. Each phase also runs alone for a range of shards, so that several
// load generators can share a large cluster. They derive their schedule from one wall-clock start time,
// wait for each other only after the drain, and MergeReports combines their reports afterwards.
package drill

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/clients/workload"
)

// Loss is the way in which the registry is damaged.
type Loss string

// The kinds of loss. LossRollback, LossErase and LossColdStart need control of the processes.
const (
	LossWipe      Loss = "wipe"       // A prefix delete of the table's keys.
	LossRollback  Loss = "rollback"   // A restore of an old etcd snapshot.
	LossErase     Loss = "erase"      // New, empty coordinator disks.
	LossColdStart Loss = "cold-start" // LossErase, and every node restarts too.
	LossExternal  Loss = "external"   // Whatever the operator does during the outage.
	LossNone      Loss = "none"       // No damage: the drill measures only the drain.
)

// Fault is a process failure in shard 1, the etcd ensemble or a zone.
type Fault string

// The faults. Each lasts for Options.FaultDuration, from the middle of the drain unless stated otherwise.
const (
	KillLeader        Fault = "kill-leader"
	FreezeLeader      Fault = "freeze-leader"
	KillReplica       Fault = "kill-replica"
	FreezeReplica     Fault = "freeze-replica"
	KillCoordinator   Fault = "kill-coordinator"
	FreezeCoordinator Fault = "freeze-coordinator"
	SlowLeader        Fault = "slow-leader" // The leader runs for 4% of the time.
	KillZone          Fault = "kill-zone"   // The zone of the etcd leader: its coordinators, and one replica of each shard.
	FreezeZone        Fault = "freeze-zone"
	KillQuorum        Fault = "kill-quorum" // The leader and one other replica.
	FreezeQuorum      Fault = "freeze-quorum"
	SlowShard         Fault = "slow-shard" // The same two replicas run for 4% of the time.
	// AbsentHolder lasts from the start of the clock. One replica with all rows is down and the lagging one has
	// restarted, so the shard's restore cannot finish.
	AbsentHolder Fault = "absent-holder"
)

// MinorityFaults lists the faults that leave every quorum intact.
var MinorityFaults = []Fault{KillLeader, FreezeLeader, KillReplica, FreezeReplica, KillCoordinator, FreezeCoordinator, SlowLeader, KillZone, FreezeZone}

// Faults lists every Fault.
var Faults = slices.Concat(MinorityFaults, []Fault{KillQuorum, FreezeQuorum, SlowShard, AbsentHolder, CutBroker, FreezeBroker, Fork})

// Options sizes a drill. Part counts, row counts and rates are for each shard. Durations are nanoseconds in JSON.
type Options struct {
	Table string `json:"table"` // The name within the database ads.
	Seed  uint64 `json:"seed"`  // All phases on one table must use the same seed.
	// FirstShard and LastShard select this generator's shards. The generator of shard 1 also runs the DDL
	// and the queries, and samples the coordinators.
	FirstShard int `json:"first_shard"`
	LastShard  int `json:"last_shard"`

	// Source is SourceHTTP, which empty means too, or SourceKafka.
	Source string       `json:"source,omitempty"`
	Kafka  KafkaOptions `json:"kafka"`

	SeedParts    int `json:"seed_parts"`
	SeedPartRows int `json:"seed_part_rows"`

	// Routing applies to the live inserts and the backlog. Inserts that prepare or probe one shard always name it.
	Routing Routing `json:"routing"`

	LiveRowsPerSecond int     `json:"live_rows_per_second"`
	LiveBatchRows     int     `json:"live_batch_rows"`
	QueriesPerSecond  float64 `json:"queries_per_second"` // For the whole cluster.
	// CampaignQueriesPerSecond is for the whole cluster too. Each shard adds one share.
	CampaignQueriesPerSecond float64 `json:"campaign_queries_per_second,omitempty"`
	// BurstQueriesPerSecond are further campaign queries for BurstDuration, from BurstStart after the start of the live load.
	BurstQueriesPerSecond float64       `json:"burst_queries_per_second,omitempty"`
	BurstStart            time.Duration `json:"burst_start,omitempty"`
	BurstDuration         time.Duration `json:"burst_duration,omitempty"`
	// CampaignQueryAttempts limits the attempts of one campaign query.
	CampaignQueryAttempts int `json:"campaign_query_attempts,omitempty"`
	// HasRollup adds a projection by campaign and minute, which the clock and the check include. The traffic panel then shows one campaign.
	HasRollup bool `json:"has_rollup,omitempty"`
	// SecondTable adds small inserts into a table that a wipe does not damage.
	SecondTable bool `json:"second_table"`

	// LagRows are written while one replica is down, and are being merged when the registry is lost.
	LagRows          int     `json:"lag_rows"`
	BacklogRows      int     `json:"backlog_rows"`
	BacklogBatchRows int     `json:"backlog_batch_rows"`
	Connections      int     `json:"connections"`
	BacklogPriority  int     `json:"backlog_priority"`
	RetryFraction    float64 `json:"retry_fraction"` // Repeats of saved inserts, relative to the backlog's inserts.
	// HasZipfLoaders gives the nth connection a share of the backlog that is proportional to 1/n.
	HasZipfLoaders bool `json:"zipf_loaders,omitempty"`
	// LateFraction of the live and backlog rows fall into LateHours past hours. If it is not 0, the table has hourly partitions,
	// so all phases must agree on that.
	LateFraction float64 `json:"late_fraction,omitempty"`
	LateHours    int     `json:"late_hours,omitempty"`
	// PreparedMiB of the backlog's bodies, for all of the generator's shards, are encoded before the load starts.
	// That saves about 0.5 CPU-seconds per million rows in the drain. It is 0 by default because it takes
	// 72 MB per million rows; set it if the generator limits the drain. See journal/load-generator.md.
	PreparedMiB int `json:"prepared_mib"`

	Loss          Loss          `json:"loss"`
	ManualRestore bool          `json:"manual_restore"` // Must match the cluster's restore mode.
	Fault         Fault         `json:"fault,omitempty"`
	FaultDuration time.Duration `json:"fault_duration"`
	// ProbeInterval separates the inserts that measure the stalls of each shard. With 0, only a drill with a Fault sends them.
	ProbeInterval time.Duration `json:"probe_interval,omitempty"`

	// StartTime, if not zero, fixes the start of the load, and with it the start of each later stage.
	StartTime        time.Time     `json:"start_time,omitzero"`
	SteadyDuration   time.Duration `json:"steady_duration"`
	DegradedDuration time.Duration `json:"degraded_duration"`
	OutageDuration   time.Duration `json:"outage_duration"`
	// AttemptTimeout ends a live query or an insert attempt at a node that does not answer.
	AttemptTimeout time.Duration `json:"attempt_timeout"`
	// Timeout limits the retries of one statement, and each wait for a condition.
	Timeout time.Duration `json:"timeout"`

	// OnEvent, if not nil, receives each entry of the timeline as it happens.
	OnEvent func(Event) `json:"-"`
	// OnProgress, if not nil, is called concurrently with the completed and total work of a long step.
	OnProgress func(step string, completed, total int64) `json:"-"`
}

// DefaultOptions returns a drill that takes less than a minute on 2 cores.
func DefaultOptions() Options {
	return Options{
		Table: "events", Seed: 1, FirstShard: 1, LastShard: 1, Routing: RoutingBalanced,
		Source: SourceHTTP, Kafka: KafkaOptions{Format: "JSONEachRow", IsCompressed: true, PartitionsPerShard: 8},
		SeedParts: 2400, SeedPartRows: 100,
		LiveRowsPerSecond: 10_000, LiveBatchRows: 1000, QueriesPerSecond: 2, CampaignQueryAttempts: 3,
		LagRows: 300_000, BacklogRows: 2_000_000, BacklogBatchRows: 10_000, Connections: 8, RetryFraction: 0.05, LateHours: 2160,
		Loss: LossWipe, ManualRestore: true, FaultDuration: 3 * time.Second,
		SteadyDuration: 2 * time.Second, DegradedDuration: time.Second, OutageDuration: time.Second,
		AttemptTimeout: 15 * time.Second, Timeout: 3 * time.Minute,
	}
}

// ReferenceOptions returns the drill that the project's targets refer to.
func ReferenceOptions() Options {
	options := DefaultOptions()
	options.SeedParts, options.SeedPartRows = 30_000, 500
	options.LiveRowsPerSecond, options.LiveBatchRows = 50_000, 5000
	options.LagRows, options.BacklogRows, options.Connections = 1_000_000, 60_000_000, 32
	options.SteadyDuration, options.DegradedDuration, options.OutageDuration = 20*time.Second, 5*time.Second, 5*time.Second
	options.Timeout = 10 * time.Minute
	return options
}

// validate checks the options for a cluster of shardCount shards.
func (o Options) validate(shardCount int, controlsProcesses bool) error {
	switch {
	case o.FirstShard < 1 || o.LastShard < o.FirstShard || o.LastShard > min(shardCount, maxShard):
		return fmt.Errorf("shard range %d-%d is not within 1-%d", o.FirstShard, o.LastShard, min(shardCount, maxShard))
	case min(o.SeedPartRows, o.LiveBatchRows, o.BacklogBatchRows, o.Connections) < 1:
		return errors.New("the rows of a seed part or batch and the connection count must be at least 1")
	case max(o.SeedPartRows*seedDayCount, o.LiveBatchRows, o.BacklogBatchRows) > workload.MaxBatchRows:
		return fmt.Errorf("an insert must not have more than %d rows", workload.MaxBatchRows)
	case min(o.SeedParts, o.LiveRowsPerSecond, o.LagRows, o.BacklogRows) < 0 || min(o.QueriesPerSecond, o.CampaignQueriesPerSecond, o.RetryFraction) < 0 || o.ProbeInterval < 0:
		return errors.New("counts, rates, the probe interval and the retry fraction must not be negative")
	case o.BurstQueriesPerSecond < 0 || o.BurstStart < 0 || o.BurstQueriesPerSecond > 0 && o.BurstDuration <= 0:
		return fmt.Errorf("burst query rate %g and burst start %s must not be negative, and burst duration %s must be positive",
			o.BurstQueriesPerSecond, o.BurstStart, o.BurstDuration)
	case o.hasCampaignQueries() && o.CampaignQueryAttempts < 1:
		return fmt.Errorf("campaign query attempts %d must be at least 1", o.CampaignQueryAttempts)
	case !(o.LateFraction >= 0 && o.LateFraction <= 1) || o.hasLateRows() && (o.LateHours < 1 || o.LateHours > maxLateHours):
		return fmt.Errorf("late fraction %v must be from 0 to 1, and late hours %d from 1 to %d", o.LateFraction, o.LateHours, maxLateHours)
	case !slices.Contains([]Loss{LossWipe, LossRollback, LossErase, LossColdStart, LossExternal, LossNone}, o.Loss):
		return fmt.Errorf("loss %q is not wipe, rollback, erase, cold-start, external or none", o.Loss)
	case !controlsProcesses && (o.Loss == LossRollback || o.Loss == LossErase || o.Loss == LossColdStart || o.Fault != ""):
		return errors.New("a rollback, an erase, a cold start and faults need a local cluster; cause them yourself with loss external")
	case o.Loss == LossColdStart && (o.ManualRestore || o.Fault == AbsentHolder):
		return fmt.Errorf("loss %s needs the restore mode auto, and excludes the fault %s", o.Loss, AbsentHolder)
	case o.Fault != "" && !slices.Contains(Faults, o.Fault):
		return fmt.Errorf("fault %q is not one of %v", o.Fault, Faults)
	case o.Fault == AbsentHolder && (o.Loss == LossNone || o.Loss == LossExternal):
		return fmt.Errorf("fault %s needs a restore, but loss is %s", o.Fault, o.Loss)
	case !slices.Contains([]Routing{RoutingBalanced, RoutingSticky, RoutingShard}, o.Routing):
		return fmt.Errorf("routing %q is not balanced, sticky or shard", o.Routing)
	}
	return o.validateSource(controlsProcesses)
}

func (o Options) getTable() string { return workload.Database + "." + o.Table }

func (o Options) getSecondTableName() string { return o.Table + "_second" }

func (o Options) allowsAnyShard() bool { return o.Routing != RoutingShard }

func (o Options) selectsShard(number int) bool {
	return o.FirstShard <= number && number <= o.LastShard
}

func (o Options) hasCampaignQueries() bool {
	return o.CampaignQueriesPerSecond > 0 || o.BurstQueriesPerSecond > 0
}

func (o Options) isPrimary() bool { return o.FirstShard == 1 }
