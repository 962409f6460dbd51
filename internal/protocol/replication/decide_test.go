package replication

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

func TestDecide(t *testing.T) {
	const diskID = 7
	disks := manifest.Disks{diskID, diskID, diskID}
	createReport := func(state State, index uint64) *Report {
		return &Report{Process: 1, DiskID: diskID, Disks: disks, State: state, Last: manifest.Position{Epoch: 1, Index: index}, HasFiles: true}
	}
	createImage := func(index uint64, isUntouched bool) *registry.Image {
		image := &registry.Image{IsUntouched: isUntouched, Disks: disks}
		image.Head.Last.Position = manifest.Position{Epoch: 1, Index: index}
		return image
	}
	type reports = [replicaCount]*Report
	verified, started, replaced := createReport(Verified, 5), createReport(Unverified, 5), createReport(Unverified, 4)
	replaced.DiskID++
	withLaterFile := createReport(Unverified, 5)
	withLaterFile.NewestFile = manifest.Position{Epoch: 1, Index: 6}
	empty, filesOnly := &Report{Process: 1, DiskID: 9}, &Report{Process: 1, DiskID: diskID, HasFiles: true}
	missedStart := &Report{Process: 1, DiskID: diskID, State: Unverified}
	untouched, restored, stale := createImage(5, true), createImage(5, false), createImage(3, false)
	wiped, newer := &registry.Image{Problem: registry.ErrMissing}, &registry.Image{Problem: manifest.ErrUnknownVersion}
	for name, test := range map[string]struct {
		reports  reports
		image    *registry.Image
		command  RestoreCommand
		expected string
	}{
		"failover":                         {reports{verified, verified}, untouched, RestoreCommand{}, "registry, certain"},
		"wipe":                             {reports{verified, verified}, wiped, RestoreCommand{}, "journal, certain"},
		"rollback":                         {reports{verified, verified}, stale, RestoreCommand{}, "journal, certain"},
		"restart without a replica":        {reports{started, started}, untouched, RestoreCommand{}, "registry, uncertain"},
		"restart after a snapshot restore": {reports{verified, started}, restored, RestoreCommand{}, "restored from a snapshot"},
		"full restart after a wipe":        {reports{started, started, started}, wiped, RestoreCommand{}, "journal, uncertain"},
		"one empty disk and a wipe":        {reports{started, started, empty}, wiped, RestoreCommand{}, "old disk: r3"},
		"verified replica can be behind":   {reports{verified, started, empty}, wiped, RestoreCommand{}, "old disk: r3"},
		"one replaced disk and a rollback": {reports{started, replaced, started}, restored, RestoreCommand{}, "old disk: r2"},
		"only empty disk assumed lost":     {reports{started, started, empty}, wiped, RestoreCommand{AssumeLost: 4}, "journal, uncertain"},
		"file after every journal":         {reports{started, started, withLaterFile}, wiped, RestoreCommand{}, "old disk: r3"},
		"file after the registry":          {reports{started, started, withLaterFile}, untouched, RestoreCommand{}, "old disk: r3"},
		"file after only its own journal":  {reports{started, createReport(Unverified, 6), withLaterFile}, wiped, RestoreCommand{}, "journal, uncertain"},
		"two empty disks":                  {reports{started, empty, empty}, untouched, RestoreCommand{}, "registry, uncertain"},
		"two empty disks and a wipe":       {reports{verified, empty, empty}, wiped, RestoreCommand{}, "old disk: r2, r3"},
		"two empty disks and a rollback":   {reports{started, empty, empty}, restored, RestoreCommand{}, "may lack saved inserts"},
		"empty disk assumed lost":          {reports{started, empty, empty}, wiped, RestoreCommand{AssumeLost: 2}, "journal, uncertain"},
		"absent replica assumed lost":      {reports{started, empty}, wiped, RestoreCommand{AssumeLost: 4}, "journal, uncertain"},
		"assumed loss keeps the registry":  {reports{createReport(Unverified, 1), empty}, untouched, RestoreCommand{AssumeLost: 4}, "registry, uncertain"},
		"replaced disk":                    {reports{started, replaced}, untouched, RestoreCommand{}, "old disk: r2"},
		"registry of a later release":      {reports{verified, verified, verified}, newer, RestoreCommand{}, "unknown format version"},
		"no journal":                       {reports{filesOnly, filesOnly, empty}, wiped, RestoreCommand{}, JournalsLostReason},
		"from parts":                       {reports{filesOnly, filesOnly, empty}, restored, RestoreCommand{FromParts: true}, "parts, uncertain"},
		"from parts keeps the registry":    {reports{filesOnly, filesOnly, empty}, untouched, RestoreCommand{FromParts: true}, "registry, uncertain"},
		"only journal is empty":            {reports{filesOnly, filesOnly, missedStart}, restored, RestoreCommand{}, JournalsLostReason},
		"empty journal and from parts":     {reports{filesOnly, filesOnly, missedStart}, wiped, RestoreCommand{FromParts: true}, "parts, uncertain"},
		"empty journal and a registry":     {reports{filesOnly, filesOnly, missedStart}, untouched, RestoreCommand{}, "registry, uncertain"},
		"empty journal and an absent one":  {reports{filesOnly, nil, missedStart}, wiped, RestoreCommand{FromParts: true}, "may lack saved inserts"},
		"from parts on empty disks":        {reports{empty, empty, empty}, untouched, RestoreCommand{FromParts: true}, "gives up all rows"},
	} {
		decision := Decide(Evidence{Reports: test.reports, Names: [...]string{"r1", "r2", "r3"}, Image: test.image, Command: &test.command})
		if decision.Start.IsForced != (test.command.AssumeLost != 0) {
			t.Errorf("%s: IsForced is %t", name, decision.Start.IsForced)
		}
		actual := decision.BlockingReason
		if actual == "" {
			actual = fmt.Sprintf("%s, %s", []string{"journal", "registry", "parts", "nothing"}[decision.Source],
				map[bool]string{false: "certain", true: "uncertain"}[decision.Start.IsUncertain])
		}
		if !strings.Contains(actual, test.expected) {
			t.Errorf("%s: decision %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestStartedGroupDoesNotStartEmpty(t *testing.T) {
	unstarted := &Report{Process: 1, DiskID: 7, State: Unverified}
	evidence := Evidence{Reports: [replicaCount]*Report{unstarted, unstarted}, Image: &registry.Image{Problem: registry.ErrMissing}}
	for _, test := range []struct {
		isStarted, isBlocked bool
		thirdState           State
		assumedLost          manifest.ReplicaSet
	}{
		{thirdState: Unverified}, {thirdState: Unverified, isStarted: true, isBlocked: true},
		{isBlocked: true}, {isStarted: true, isBlocked: true}, {isStarted: true, assumedLost: 4},
		{thirdState: Unverified, isStarted: true, assumedLost: 4},
	} {
		evidence.Reports[2] = &Report{Process: 1, State: test.thirdState}
		evidence.IsStarted, evidence.Command = test.isStarted, &RestoreCommand{AssumeLost: test.assumedLost}
		decision := Decide(evidence)
		if reason := decision.BlockingReason; (reason != "") != test.isBlocked {
			t.Errorf("%+v: blocking reason %q", test, reason)
		}
		if start := decision.Start; start.AssumedLost != test.assumedLost || start.IsForced != (test.assumedLost != 0) {
			t.Errorf("%+v: the epoch start %+v does not record the assumed loss", test, start)
		}
	}
}

// v0.4 writes a partial checkpoint while a replica is down. That replica returns with an abandoned epoch start, and the
// others on copies from before the restore. Only the log of the registry has the last insert.
func TestPartialRegistryShowsOldDisks(t *testing.T) {
	base, abandoned := manifest.Position{Epoch: 4, Index: 5}, manifest.Position{Epoch: 10, Index: 6}
	image := &registry.Image{IsUntouched: true, Base: manifest.Head{Position: base}, Records: map[string]registry.ReplicaRecord{}, Entries: []*manifest.Entry{
		{Position: manifest.Position{Epoch: 12, Index: 6}, EpochStart: &manifest.EpochStart{}},
		{Position: manifest.Position{Epoch: 12, Index: 7}, Insert: &manifest.Insert{}},
	}}
	image.Head.IsPartial, image.Head.Last.Position = true, image.Entries[1].Position
	evidence := Evidence{Names: [...]string{"r1", "r2", "r3"}, Image: image, IsStarted: true}
	for replica, last := range []manifest.Position{base, base, abandoned} {
		evidence.Reports[replica] = &Report{Process: 1, State: Unverified, Last: last}
	}
	if reason := Decide(evidence).BlockingReason; !strings.Contains(reason, "old disk: r1") {
		t.Errorf("blocking reason %q, expected that the disk of the last leader is old", reason)
	}
}
