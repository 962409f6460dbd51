package admin

import (
	"context"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/fanout"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/peer/peertest"
)

func TestStatusWithoutLinkToLeader(t *testing.T) {
	for expectedHealth, hasRelayLink := range map[Health]bool{Degraded: true, Critical: false} {
		network, observed := peertest.Start(t, 3), observeHealthyCluster()
		for nodeName, report := range observed.reports {
			reportMethod.Handle(network.Servers[nodeName], func(context.Context, *struct{}) (*nodeReport, error) { return report, nil })
			handleReportRelays(network.Servers[nodeName], network.Clients[nodeName], func(string) bool { return hasRelayLink })
		}
		network.Servers["s3r1"].Close() // The third shard only supplies an address that refuses connections.
		cluster := network.Topology.Clone()
		cluster.InitialShards[0][0].PeerAddress = cluster.InitialShards[2][0].PeerAddress
		peers := peer.NewClient(peer.ClientConfig{Topology: cluster})
		t.Cleanup(peers.Close)
		observed.reports = collectReports(t.Context(), peers, observed.topology, "s2r1")
		status := evaluateCluster(observed)
		if status.Health != expectedHealth {
			t.Fatalf("health is %s with problems %+v, expected %s", status.Health, status.Problems, expectedHealth)
		}
		if hasRelayLink {
			require.Contains(t, status.Problems[0].Description, "the link from s2r1 to s1r1 fails")
		}
	}
}

func TestStatusEvaluatesTablesThatCatalogCheckFetches(t *testing.T) {
	observed := observeHealthyCluster()
	observed.reports["s2r3"].Groups = nil
	var knownTables []tableIdentity
	observed.tables, observed.reports = observeTables(
		func() []tableIdentity { return knownTables },
		func() { knownTables = observed.tables },
		func() map[string]*nodeReport { return observed.reports })
	status := evaluateCluster(observed)
	if status.Health != Degraded {
		t.Fatalf("health is %s with an empty disk on s2r3, expected %s", status.Health, Degraded)
	}
	require.Contains(t, status.Problems[0].Description, "has not started its replica")
}

func TestStatusRepeatsReportsOnlyAfterChangeOfTables(t *testing.T) {
	observed := observeHealthyCluster()
	for expectedCount, knownTables := range map[int][]tableIdentity{1: observed.tables, 2: nil} {
		fetchCount := 0
		observeTables(func() []tableIdentity { return knownTables }, func() { knownTables = observed.tables }, func() map[string]*nodeReport {
			fetchCount++
			return observed.reports
		})
		if fetchCount != expectedCount {
			t.Errorf("%d collections of reports, expected %d", fetchCount, expectedCount)
		}
	}
}

func TestReportsOfLargeCluster(t *testing.T) {
	const shardCount = 40
	stoppedRelay := fanout.Width
	for name, hasRelays := range map[string]bool{"relays": true, "previous release": false} {
		t.Run(name, func(t *testing.T) {
			network := peertest.Start(t, shardCount)
			nodes := network.Topology.ListNodes()
			var relayedCount atomic.Int64
			for _, node := range nodes {
				server := network.Servers[node.Name]
				reportMethod.Handle(server, func(context.Context, *struct{}) (*nodeReport, error) { return &nodeReport{Version: node.Name}, nil })
				if hasRelays {
					reportGroupMethod.Handle(server, func(ctx context.Context, request *fanout.Request[struct{}]) (*[]*nodeReport, error) {
						relayedCount.Add(int64(len(request.Nodes)))
						return newReportTree(network.Clients[node.Name]).CallGroup(ctx, request.Nodes), nil
					})
				}
			}
			network.Servers[nodes[stoppedRelay].Name].Close()
			reports := collectReports(t.Context(), network.Clients["s1r1"], network.Topology, "s1r1")
			for index, node := range nodes {
				if report := reports[node.Name]; index == stoppedRelay {
					require.Contains(t, report.Error, "connection refused")
				} else if report.Version != node.Name || report.Error != "" || report.LinkError != "" {
					t.Errorf("the report of %s is %+v, expected its own without an error", node.Name, report)
				}
			}
			if expected := int64(len(nodes) - fanout.Width); hasRelays && relayedCount.Load() != expected {
				t.Errorf("%d nodes were called through a relay, expected %d", relayedCount.Load(), expected)
			}
		})
	}
}
