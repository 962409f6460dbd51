package admin

import (
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/replica/peer"
)

// catalogProblemsTimeout exceeds the time for the reports of a collection and their relays.
const catalogProblemsTimeout = 4 * reportTimeout

// catalogProblemsMethod returns the problems of the catalog as a whole, which only a node with access to etcd can judge.
var catalogProblemsMethod = peer.NewMethod[struct{}, []Problem]("admin.catalog_problems")

func (h *Handler) handleCatalogProblems(ctx context.Context, _ *struct{}) (*[]Problem, error) {
	return new(listCatalogProblems(h.observeCluster(ctx))), nil
}

func listCatalogProblems(observed observation) []Problem {
	return slices.DeleteFunc(evaluateCluster(observed).Problems, func(problem Problem) bool { return problem.Table != CatalogName || problem.Node != "" })
}

// fetchCatalogProblems asks a node that has read from etcd, if the collecting node cannot.
func fetchCatalogProblems(ctx context.Context, peers *peer.Client, observed observation) []Problem {
	reader := (&evaluator{observation: observed}).findRegistryReader()
	if reader == "" || slices.ContainsFunc(observed.coordinators, reportsQuorum) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, catalogProblemsTimeout)
	defer cancel()
	problems, err := catalogProblemsMethod.Call(ctx, peers, reader, nil)
	if err != nil {
		return nil // The coordinators' problem refers to the status of reader.
	}
	return *problems
}
