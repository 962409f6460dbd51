package plan

import (
	"fmt"
	"strconv"
	"strings"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
)

const (
	// maximumExpandedNodes bounds a statement after its aliases are expanded, which can double it at each level.
	maximumExpandedNodes = 1 << 20
	// maximumExpandedDepth leaves room for the calls that the analyzer adds, so that a shard can parse the result.
	maximumExpandedDepth = sql.MaximumDepth/2 - 10
)

// nodeTable interns resolved expressions: equal expressions are the same pointer. That is how a selected
// expression is matched with a GROUP BY key, and how an aggregate that is used twice is computed once.
type nodeTable struct {
	byKey map[string]sql.Expression
	sizes map[sql.Expression]nodeSize
}

type nodeSize struct {
	id, nodeCount, depth int
}

func newNodeTable() nodeTable {
	return nodeTable{byKey: map[string]sql.Expression{}, sizes: map[sql.Expression]nodeSize{}}
}

func (t nodeTable) intern(key string, e sql.Expression, size nodeSize) sql.Expression {
	if existing, ok := t.byKey[key]; ok {
		return existing
	}
	size.id = len(t.byKey)
	t.byKey[key], t.sizes[e] = e, size
	return e
}

func (t nodeTable) getIdentifier(name string) sql.Expression {
	return t.intern("column "+name, sql.NewIdentifier(name), nodeSize{nodeCount: 1})
}

func (t nodeTable) getLiteral(literal *sql.Literal) sql.Expression {
	text := sql.FormatExpression(literal)
	return t.intern("literal "+text, literal, nodeSize{nodeCount: 1 + len(text)/textBytesPerNode})
}

// getCall interns a call whose parameters and arguments are interned.
func (t nodeTable) getCall(call *sql.Function) (sql.Expression, error) {
	prefix := fmt.Sprintf("call %q %d", getCanonicalName(call.Name), len(call.Parameters))
	return t.internParent(prefix, call, append(call.Parameters[:len(call.Parameters):len(call.Parameters)], call.Arguments...))
}

func (t nodeTable) getLambda(lambda *sql.Lambda) (sql.Expression, error) {
	return t.internParent(fmt.Sprintf("lambda %q", lambda.Parameters), lambda, []sql.Expression{lambda.Body})
}

func (t nodeTable) internParent(prefix string, e sql.Expression, children []sql.Expression) (sql.Expression, error) {
	key, size := []byte(prefix), nodeSize{nodeCount: 1}
	for _, child := range children {
		childSize := t.sizes[child]
		key = strconv.AppendInt(append(key, ' '), int64(childSize.id), 36)
		size.nodeCount, size.depth = size.nodeCount+childSize.nodeCount, max(size.depth, childSize.depth+1)
	}
	if size.depth > maximumExpandedDepth {
		return nil, errcode.New(errcode.TooDeepAST, "with its aliases expanded, an expression exceeds %d levels", maximumExpandedDepth)
	}
	return t.intern(string(key), e, size), nil
}

// listCanonicalNames maps each function name, in lower case if it is case-insensitive, to its main name.
var listCanonicalNames = sync.OnceValue(func() map[string]string {
	names := map[string]string{}
	for _, function := range expr.ListFunctions() {
		name := function.Name
		if function.AliasOf != "" {
			name = function.AliasOf
		}
		names[function.Name] = name
		if function.CaseInsensitive {
			names[strings.ToLower(function.Name)] = name
		}
	}
	return names
})

func getCanonicalName(name string) string {
	if !expr.IsFunction(name) {
		return name
	}
	names := listCanonicalNames()
	if canonical, ok := names[name]; ok {
		return canonical
	}
	if canonical, ok := names[strings.ToLower(name)]; ok {
		return canonical
	}
	return name
}
