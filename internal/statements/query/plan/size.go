package plan

import (
	"cmp"

	"lodestone.example/lodestone.git/internal/foundation/column"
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
	return a.reserveBytes(0)
}

// reserveBytes counts memory of the plan that does not follow from its nodes. It also observes cancellation.
func (a *analyzer) reserveBytes(sizeBytes int) error {
	const unitBytes = reservedNodeCount * nodeBytes
	a.extraBytes += sizeBytes
	return cmp.Or(a.ctx.Err(), a.reservation.Reserve((a.nodeCount*nodeBytes+a.extraBytes)/unitBytes*unitBytes))
}

// formatLabel returns the name of a result column. It has the text of a parameter for each use.
func (a *analyzer) formatLabel(label sql.Expression) (string, error) {
	const copyCount = 3 // The name grows by doubling, and the output format copies it.
	sizeBytes := 0
	sql.Walk(label, func(node sql.Expression) bool {
		if identifier, ok := node.(*sql.Identifier); ok {
			for _, name := range identifier.Parts {
				sizeBytes += len(name)
			}
		}
		return true
	})
	if err := a.reserveBytes(copyCount * sizeBytes); err != nil {
		return "", err
	}
	return sql.ColumnName(label), nil
}

// measureLargestDefault returns the size of the default value of t, or of a type inside t if that is larger.
func measureLargestDefault(t *column.Type) int {
	sizeBytes, _ := column.MeasureDefault(t)
	for _, element := range t.Elements {
		sizeBytes = max(sizeBytes, measureLargestDefault(element))
	}
	return sizeBytes
}

// canCopyFilters reports whether every branch of the source can get its own copy of the filters of p.
func (p *Pipeline) canCopyFilters() bool {
	nodeCount := 0
	for _, step := range p.Steps {
		if step.Filter != nil {
			nodeCount += countNodes(step.Filter.Expression)
		}
	}
	return nodeCount*p.countBranches() <= maximumExpandedNodes
}

func countNodes(e sql.Expression) (count int) {
	sql.Walk(e, func(sql.Expression) bool { count++; return true })
	return count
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
