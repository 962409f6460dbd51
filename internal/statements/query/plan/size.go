package plan

import (
	"cmp"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
)

const (
	// textBytesPerNode is the length of a literal or a name that counts as one more node.
	textBytesPerNode = 16
	// nodeBytes stands for the copies of a node. They are reserved for reservedNodeCount nodes at a time.
	nodeBytes         = 128
	reservedNodeCount = 1024
)

// addNodes counts nodes of the statement with its aliases, asterisks and WITH clauses expanded. Later passes walk and copy
// those trees, and print them for the shards, so the count bounds their time and memory. It also observes cancellation.
func (a *analyzer) addNodes(nodeCount int) error {
	a.nodeCount += nodeCount
	if a.nodeCount > maximumExpandedNodes {
		return errcode.New(errcode.TooDeepAST,
			"with its aliases, asterisks and WITH clauses expanded, the statement exceeds %d nodes", maximumExpandedNodes)
	}
	return cmp.Or(a.ctx.Err(), a.reservation.Reserve(a.nodeCount/reservedNodeCount*reservedNodeCount*nodeBytes))
}

// canCopyFilters reports whether every branch of the source can get its own copy of the filters of p.
func (p *Pipeline) canCopyFilters() bool {
	nodeCount := 0
	for _, step := range p.Steps {
		if step.Filter != nil {
			sql.Walk(step.Filter.Expression, func(sql.Expression) bool { nodeCount++; return true })
		}
	}
	return nodeCount*p.countBranches() <= maximumExpandedNodes
}

func (p *Pipeline) countBranches() (count int) {
	for _, branch := range p.Source.Union {
		count += 1 + branch.countBranches()
	}
	return count
}

func newNameSet(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}
