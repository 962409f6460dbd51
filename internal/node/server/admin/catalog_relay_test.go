package admin

import (
	"context"
	"errors"
	"testing"

	"lodestone.example/lodestone.git/internal/config/coordinator"
	"lodestone.example/lodestone.git/internal/replica/peer/peertest"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
)

func TestNodeWithoutEtcdReportsProblemsOfCatalog(t *testing.T) {
	network, local, remote := peertest.Start(t, 2), observeHealthyCluster(), observeHealthyCluster()
	remote.catalog.WriteError = consensus.ErrRestoreNeeded
	catalogProblemsMethod.Handle(network.Servers["s2r1"], func(context.Context, *struct{}) (*[]Problem, error) {
		return new(listCatalogProblems(remote)), nil
	})
	local.coordinators = []coordinator.MemberStatus{{Name: "c1", Error: "timeout"}}
	local.catalog.WriteError = errors.New("timeout")
	local.reports["s2r1"].HasReadRegistry = true
	local.relayedCatalogProblems = fetchCatalogProblems(t.Context(), network.Clients["s1r1"], local)
	if status := evaluateCluster(local); status.Health != Critical || len(status.Problems) != 2 {
		t.Errorf("%s with problems %+v, expected %s with those of the catalog and the coordinators", status.Health, status.Problems, Critical)
	}
	requirePlainRestoreAdvice(t, local)
}
