package admin

import (
	"strings"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/config/coordinator"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/catalog"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
)

// observeHealthyCluster returns two shards and one table. The first replica of each shard leads.
func observeHealthyCluster() observation {
	cluster := config.New("")
	for range 6 {
		cluster.AppendNode(config.LoopbackHost)
	}
	observed := observation{
		topology: cluster.BuildTopology(), restoreMode: config.RestoreManual, reports: map[string]*nodeReport{},
		tables:       []tableIdentity{{"uuid", "ads.events", 2}},
		coordinators: []coordinator.MemberStatus{{Name: "c1", HasQuorum: true}, {Name: "c2", HasQuorum: true}},
	}
	for _, node := range observed.topology.ListNodes() {
		observed.reports[node.Name] = &nodeReport{DiskFreeBytes: 5 << 30, DiskTotalBytes: 8 << 30, Groups: []shard.GroupStatus{{
			Group: manifest.GroupID{Table: "uuid", Shard: node.Shard}, Node: node.Name, State: "verified", IsLeader: node.Replica == 0, IsInSync: true, RowCount: 10,
		}}}
	}
	return observed
}

func changeSecondShard(observed *observation, change func(*shard.GroupStatus)) {
	for _, node := range observed.topology.GetReplicas(2) {
		change(&observed.reports[node.Name].Groups[0])
	}
}

func TestQuorumInOneZoneIsNotice(t *testing.T) {
	observed := observeHealthyCluster()
	observed.topology.InitialShards[1][0].Zone, observed.topology.InitialShards[1][2].Zone = "a", "a"
	status := evaluateCluster(observed)
	if status.Health != Healthy || len(status.Notices) != 1 || !strings.Contains(status.Notices[0].Description, "zone a, which has s2r1 and s2r3") {
		t.Errorf("%s with notices %+v, expected %s with one that names s2r1 and s2r3", status.Health, status.Notices, Healthy)
	}
}

func TestEvaluateCluster(t *testing.T) {
	for name, test := range map[string]struct {
		damage   func(*observation)
		health   Health
		expected string // In the location, description, awaited replicas or action of the first problem.
	}{
		"mismatch before its effect": {func(o *observation) {
			changeSecondShard(o, func(s *shard.GroupStatus) { s.IsLeader = false })
			replicas := o.topology.GetReplicas(2)
			for _, node := range replicas[:2] {
				o.reports[node.Name] = &nodeReport{Error: "protocol version 1", IsMismatched: true}
			}
		}, Critical, "s2r1 has another version or cluster file"},
		"healthy": {func(*observation) {}, Healthy, ""},
		"parts in transit": {func(o *observation) {
			changeSecondShard(o, func(s *shard.GroupStatus) { s.MissingPartCount = 1 })
		}, Healthy, ""},
		"long lag": {func(o *observation) {
			changeSecondShard(o, func(s *shard.GroupStatus) { s.IsInSync, s.Delay = s.IsLeader, time.Minute })
		}, Degraded, "s2r2 catching up: 0 parts (0 MiB) to fetch, out of sync for 60 s"},
		"failing work": {func(o *observation) {
			o.reports["s2r3"].Groups[0].WorkFailures = []shard.WorkFailure{{Description: "a delete cannot advance", Action: "Wait."}}
		}, Degraded, "s2r3 a delete cannot advance"},
		"node down":             {func(o *observation) { o.reports["s2r3"] = &nodeReport{Error: "refused"} }, Degraded, "shard 2, s2r3 unreachable: refused"},
		"replica absent":        {func(o *observation) { o.reports["s2r3"].Groups = nil }, Degraded, "s2r3 has not started"},
		"disk full":             {func(o *observation) { o.reports["s1r1"].DiskFreeBytes = 100 << 20 }, Degraded, "100 MiB are free"},
		"coordinator down":      {func(o *observation) { o.coordinators[1] = coordinator.MemberStatus{Name: "c2", Error: "refused"} }, Degraded, "c2 coordinator fails"},
		"no quorum":             {func(o *observation) { o.coordinators = nil }, Critical, "no quorum"},
		"divergent coordinator": {func(o *observation) { o.coordinators[1].IsDivergent = true }, Critical, "c2 coordinator holds other data"},
		"stalled coordinator": {func(o *observation) {
			o.coordinators[1] = coordinator.MemberStatus{Name: "c2", Error: "timeout", IsStalled: true}
		}, Degraded, "c2 coordinator is stalled: timeout  Check its disk"},
		"other version": {func(o *observation) {
			o.reports["s2r3"] = &nodeReport{Error: "protocol version 1", IsMismatched: true}
		}, Degraded, "s2r3 has another version or cluster file: protocol version 1"},
		"registry of a later release": {func(o *observation) {
			o.catalog.WriteError = manifest.ErrUnknownVersion
		}, Critical, "unknown format version  Install the release"},
		"wiped": {func(o *observation) {
			changeSecondShard(o, func(s *shard.GroupStatus) { s.IsReadOnly, s.Reason = true, "the registry is missing" })
		}, Critical, "ads.events, shard 2 read-only: the registry is missing  Run `lodestone restore`"},
		"two disks full": {func(o *observation) {
			o.reports["s1r1"].Groups[0].StorageError, o.reports["s1r3"].Groups[0].StorageError = "full", "full"
		}, Critical, "shard 1 inserts are refused"},
		"one disk full and one node down": {func(o *observation) {
			o.reports["s1r1"].Groups[0].StorageError, o.reports["s1r3"] = "full", &nodeReport{Error: "refused"}
		}, Critical, "cannot be stored on s1r1"},
		"failing work of a node": {func(o *observation) {
			o.reports["s2r3"].WorkFailures = []shard.WorkFailure{{Description: "it fails: no space", Action: "Free some."}}
		}, Degraded, "s2r3 it fails: no space  Free some."},
		"part limit": {func(o *observation) {
			o.reports["s1r1"].Groups[0].PartLimitError = "too many parts"
		}, Critical, "inserts are refused: too many parts"},
		"impaired leader": {func(o *observation) {
			o.reports["s1r1"].Groups[0].DiskError = "it cannot read its block IDs"
		}, Critical, "inserts are refused: s1r1 leads, and it cannot read"},
		"journals lost": {func(o *observation) {
			changeSecondShard(o, func(s *shard.GroupStatus) { s.IsLeader, s.Reason = false, replication.JournalsLostReason })
		}, Critical, "saved rows that are in no part file are lost, and rows that were only staged are held"},
		"ambiguous registry": {func(o *observation) {
			changeSecondShard(o, func(s *shard.GroupStatus) {
				s.IsLeader, s.Reason, s.WaitingFor = false, replication.AmbiguousRegistryReason, []string{"s2r1", "s2r2", "s2r3"}
			})
		}, Critical, "erase the coordinators, and use no force flag"},
		"empty disks": {func(o *observation) {
			changeSecondShard(o, func(s *shard.GroupStatus) { s.IsLeader, s.State = false, replication.Recovering.String() })
		}, Critical, "First check the mounts and `--data-dir` of s2r1, s2r2 and s2r3"},
		"waiting": {func(o *observation) {
			changeSecondShard(o, func(s *shard.GroupStatus) { s.IsLeader, s.WaitingFor = false, []string{"s2r3"} })
			o.reports["s2r3"] = &nodeReport{Error: "refused"}
		}, Critical, "no leader s2r3 Start the replica"},
		"diverged catalog": {func(o *observation) { o.catalog.Divergence = consensus.ErrDiverged }, Critical, "(catalog) DDL and TTL are blocked"},
		"catalog without evidence": {func(o *observation) {
			o.catalog = catalog.Health{ReadError: consensus.ErrNoEvidence, WriteError: consensus.ErrNoEvidence, AbsentVoters: []string{"s2r3"}}
		}, Critical, "can lack DDL s2r3 Start every node"},
		"unverified voter": {func(o *observation) { o.catalog.UnverifiedNodes = []string{"s2r1"} }, Degraded, "s2r1 has not caught up"},
		"suspended TTL":    {func(o *observation) { o.catalog.SuspendedTables = []string{"ads.events"} }, Degraded, "ads.events TTL is suspended"},
		"TTL over a column of 7db1556": {func(o *observation) {
			o.catalog.LegacyTTLTables, o.catalog.RecordsFunctionVersions = []string{"ads.events"}, true
		}, Degraded, "ads.events TTL is suspended, because it reads a column"},
		"damaged witness": {func(o *observation) {
			o.catalog.WitnessDamage = "the registry is missing"
		}, Degraded, "(catalog) the registry is missing  Stop no node"},
		"wrong stamp": {func(o *observation) {
			o.reports["s2r1"].Groups[0].StampProblem = "copied back"
		}, Degraded, "ads.events, shard 2 copied back  Stop no node"},
		"unread stamp": {func(o *observation) { o.reports["s2r1"].StampError = "timeout" }, Degraded, "s2r1 cannot check the registries"},
		"parts lost": {func(o *observation) {
			changeSecondShard(o, func(s *shard.GroupStatus) { s.IsInSync, s.MissingPartCount, s.Delay = false, 1, time.Minute })
		}, Critical, "no reachable replica holds every part"},
	} {
		t.Run(name, func(t *testing.T) {
			observed := observeHealthyCluster()
			test.damage(&observed)
			status := evaluateCluster(observed)
			actual := ""
			if len(status.Problems) > 0 {
				first := status.Problems[0]
				actual = strings.Join([]string{first.Location, first.Description, strings.Join(first.WaitingFor, ","), first.Action}, " ")
			}
			if status.Health != test.health || !strings.Contains(actual, test.expected) || status.Tables[1].RowCount != 20 {
				t.Fatalf("%s with %d rows and problem %q, expected %s with 20 rows and %q", status.Health, status.Tables[1].RowCount, actual, test.health, test.expected)
			}
		})
	}
}

func TestReadOnlyGroupReportsDiskError(t *testing.T) {
	const diskError = "its journal does not sync"
	for _, isLeader := range []bool{true, false} {
		observed := observeHealthyCluster()
		observed.restoreMode = config.RestoreAuto
		stalled := &observed.reports["s1r1"].Groups[0]
		stalled.IsLeader, stalled.IsReadOnly, stalled.DiskError = isLeader, true, diskError
		problems := evaluateCluster(observed).Problems
		if len(problems) != 2 || !strings.Contains(problems[0].Action, "Check the disks") || problems[1].Node != "s1r1" || problems[1].Description != diskError {
			t.Errorf("problems with IsLeader %t: %+v, expected an action for the disks, and %q at s1r1", isLeader, problems, diskError)
		}
	}
}

func TestSharedProblemIsListedOnce(t *testing.T) {
	observed := observeHealthyCluster()
	for _, report := range observed.reports {
		report.Groups[0].IsReadOnly = true
	}
	if problems := evaluateCluster(observed).Problems; len(problems) != 1 || problems[0].Location != "ads.events, shards 1-2" {
		t.Fatalf("problems %+v, expected one for both shards", problems)
	}
	if actual, expected := formatLocation(Problem{Shards: []int{1, 2, 3, 5, 7, 8}}), "shards 1-3, 5, 7-8"; actual != expected {
		t.Fatalf("location %q, expected %q", actual, expected)
	}
}

func TestShardThatWaitsForCatalogRefersToIt(t *testing.T) {
	observed := observeHealthyCluster()
	observed.catalog = catalog.Health{ReadError: consensus.ErrNoEvidence, WriteError: consensus.ErrNoEvidence}
	changeSecondShard(&observed, func(s *shard.GroupStatus) { s.IsReadOnly = true })
	if problems := evaluateCluster(observed).Problems; len(problems) != 2 || !strings.Contains(problems[1].Action, CatalogName) {
		t.Fatalf("problems %+v, expected that of the catalog and one whose action names it", problems)
	}
}

func TestUnknownCatalogEntryNamesBothCauses(t *testing.T) {
	observed := observeHealthyCluster()
	observed.catalog = catalog.Health{ReadError: consensus.ErrUnknownEntry, WriteError: consensus.ErrUnknownEntry}
	problems := evaluateCluster(observed).Problems
	if len(problems) != 1 || !strings.Contains(problems[0].Action, "stop any clone") || !strings.Contains(problems[0].Action, "--abandon-ddl") {
		t.Fatalf("problems %+v, expected one whose action covers a clone and lost disks", problems)
	}
}
