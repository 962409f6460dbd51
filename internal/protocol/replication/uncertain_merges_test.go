package replication

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/reservation"
)

func TestUncertainHistoryPlansNoMerge(t *testing.T) {
	g := New(Config{Limits: DefaultLimits}, Disk{}, Clock{})
	g.leadership = &leadership{tickets: reservation.NewTickets(0), epoch: 1}
	g.manifest.Head.Position = manifest.Position{Epoch: 1, Index: 2}
	partition := g.manifest.EnsurePartition("all")
	partition.Parts = []manifest.Part{{Min: 1, Max: 1, SizeBytes: 1}, {Min: 2, Max: 2, SizeBytes: 1}}
	for replica := range g.leadership.followers {
		g.leadership.followers[replica].report.Match = 2
	}
	g.manifest.IsUncertain = true
	if g.planPartition(g.manifest.Partitions["all"], g.config.Limits.MergePolicy, 2) {
		t.Fatal("planPartition proposed a merge before the catalog was confirmed")
	}
	if reply := g.explainUnmerged(partition, 2); !reply.IsTransient || !strings.Contains(reply.Message, "waits for the catalog") {
		t.Errorf("OPTIMIZE got %+v, expected a transient refusal that names the catalog", reply)
	}
	g.manifest.IsUncertain = false
	if !g.planPartition(g.manifest.Partitions["all"], g.config.Limits.MergePolicy, 2) {
		t.Error("planPartition proposed no merge after the catalog was confirmed")
	}
}
