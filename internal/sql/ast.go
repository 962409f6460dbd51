// Package sql parses ClickHouse's SQL dialect into a syntax tree and prints trees back as SQL.
//
// The parser is recursive descent over a lazy lexer, so it never reads the data that follows an INSERT.
// Operators and special forms become calls of ClickHouse's functions, which keeps the node kinds few:
//
//	a + b, -a, a % b, a DIV b, a || b  plus, negate, modulo, intDiv, concat (n-ary)
//	a = b, a <> b, a <=> b             equals, notEquals, isNotDistinctFrom
//	a AND b AND c, a OR b, NOT a       and and or (n-ary), not
//	a [GLOBAL] [NOT] IN b              in, notIn, globalIn, globalNotIn; b is one expression, often tuple(...)
//	a [NOT] [I]LIKE b, a REGEXP b      like, notLike, ilike, notILike, match
//	a BETWEEN b AND c                  and(greaterOrEquals(a, b), lessOrEquals(a, c))
//	a IS [NOT] NULL                    isNull, isNotNull
//	a ? b : c                          if
//	CASE WHEN ..., CASE x WHEN ...     multiIf, caseWithExpression(x, when, then, ..., else)
//	[a, b], (a, b), a[i], a.1          array, tuple, arrayElement, tupleElement
//	CAST(a AS T), a::T                 CAST(a, 'T')
//	INTERVAL n DAY                     toIntervalDay(n)
//	EXTRACT(YEAR FROM a)               toYear(a)
//	DATE 'x', TIMESTAMP 'x'            toDate('x'), toDateTime('x')
//	TRIM(BOTH 'x' FROM a)              trimBoth(a, 'x'), trimLeft, trimRight
//	dateAdd(DAY, n, a), dateDiff(DAY, a, b)  plus(a, toIntervalDay(n)), dateDiff('day', a, b)
//	f(x) FILTER (WHERE c)              fIf(x, c)
//
// Trees are immutable after parsing and can share nodes. Their depth is at most MaximumDepth.
package sql

// Expression is *Literal, *Identifier, *Function, *WindowCall, *Lambda, *Alias, *Subquery, *Parameter or *Asterisk.
type Expression interface {
	isExpression()
}

// Literal is a constant.
type Literal struct {
	// Value is nil (NULL), bool, uint64, int64 (only if negative), float64 or string.
	Value any
	// Text is the source of a float64 in decimal notation, for an exact conversion to Decimal. It can be empty.
	Text string
}

// Identifier is a name with optional qualifiers, such as events.user_id.
type Identifier struct {
	Parts []string
}

// Function is a call, an operator or a special form.
type Function struct {
	Name         string       // As written. Some functions are case-insensitive.
	Parameters   []Expression // The first list in quantile(0.5)(x).
	Arguments    []Expression // count(*) has one *Asterisk.
	Distinct     bool         // count(DISTINCT x).
	RespectNulls bool         // any(x) RESPECT NULLS.
	// IsShorthand says that an array was written in brackets, or the suffix If as FILTER. It only affects the column name.
	IsShorthand bool
}

// Lambda is (x, y) -> body.
type Lambda struct {
	Parameters []string
	Body       Expression
}

// Alias is Expression AS Name. It can occur at any depth.
type Alias struct {
	Expression Expression
	Name       string
}

// Subquery is a SELECT in parentheses: a scalar, the right side of IN, or the argument of exists.
type Subquery struct {
	Select *Select
}

// Parameter is {Name:Type}. The parser substitutes {name:Identifier} itself.
type Parameter struct {
	Name string
	Type string // For column.ParseType.
}

// Asterisk is *, table.* or * EXCEPT (a, b).
type Asterisk struct {
	Qualifier []string
	Except    []string
}

func (*Literal) isExpression()    {}
func (*Identifier) isExpression() {}
func (*Function) isExpression()   {}
func (*Lambda) isExpression()     {}
func (*Alias) isExpression()      {}
func (*Subquery) isExpression()   {}
func (*Parameter) isExpression()  {}
func (*Asterisk) isExpression()   {}

// NewCall returns name(arguments...).
func NewCall(name string, arguments ...Expression) *Function {
	return &Function{Name: name, Arguments: arguments}
}

// NewIdentifier returns the identifier with the given parts.
func NewIdentifier(parts ...string) *Identifier { return &Identifier{Parts: parts} }

// Statement is one SQL statement.
type Statement interface {
	// GetOptions returns the SETTINGS and FORMAT clauses.
	GetOptions() *Options
}

// Options holds the clauses that any statement can have.
type Options struct {
	Settings []Setting
	// Format is the output format, or the input format of an INSERT. It is empty if the statement names none.
	Format string
	// Cluster is the name after ON CLUSTER. It is empty without that clause.
	Cluster string
}

// GetOptions implements Statement.
func (o *Options) GetOptions() *Options { return o }

// Setting is name = value. A string value is unquoted.
type Setting struct {
	Name, Value string
}

// TableName is [database.]name.
type TableName struct {
	Database string // Empty means the session's database.
	Name     string
}

// Select is a query. Its Settings apply to its UNION ALL branches too, which have none of their own.
type Select struct {
	Options
	With       []WithItem // Also visible in UnionAll and in subqueries.
	Distinct   bool
	Columns    []Expression
	From       *TableSource // Nil without a FROM clause.
	Joins      []Join       // In order, ARRAY JOIN included.
	Where      Expression   // Includes PREWHERE. Nil if absent, like the other expressions.
	GroupBy    []Expression
	GroupByAll bool
	Subtotals  SubtotalKind // Of GroupBy.
	// GroupingSets replaces GroupBy for GROUP BY GROUPING SETS.
	GroupingSets [][]Expression
	WithTotals   bool
	Having       Expression
	Windows      []NamedWindow
	Qualify      Expression
	OrderBy      []OrderItem
	OrderByAll   bool // ORDER BY ALL. OrderBy then has one item, with the direction and no expression.
	LimitBy      *LimitBy
	Limit        Expression
	Offset       Expression
	// UnionAll holds the further branches, each without branches of its own. The clauses above apply to the
	// first branch only. UNION DISTINCT parses to SELECT DISTINCT * FROM (... UNION ALL ...).
	UnionAll []*Select
	// Operator, if not empty, replaces UNION ALL. There is then one further branch.
	Operator SetOperator
}

// SetOperator combines the rows of two queries.
type SetOperator string

// The set operators, as spelled in SQL.
const (
	ExceptAll         SetOperator = "EXCEPT ALL"
	ExceptDistinct    SetOperator = "EXCEPT DISTINCT"
	IntersectAll      SetOperator = "INTERSECT ALL"
	IntersectDistinct SetOperator = "INTERSECT DISTINCT"
)

// SubtotalKind says by which subsets of its keys a GROUP BY also groups.
type SubtotalKind string

// The subtotal kinds, as spelled in SQL.
const (
	NoSubtotals SubtotalKind = ""
	Rollup      SubtotalKind = "ROLLUP" // Every prefix.
	Cube        SubtotalKind = "CUBE"   // Every subset.
)

// WithItem is WITH Name AS (Select), or WITH Expression AS Name.
type WithItem struct {
	Name       string
	Select     *Select
	Expression Expression
}

// TableSource is one of a table, a subquery and a table function.
type TableSource struct {
	// IsUnionOperand says that the parser has nested Select to represent a UNION, so the enclosing WITH clause is its own.
	IsUnionOperand bool

	Table    TableName // Used if Select and Function are nil. It can name a WithItem.
	Select   *Select
	Function *Function // Such as numbers(10).
	Alias    string
	IsFinal  bool
}

// JoinKind is the direction of a join.
type JoinKind string

// The join kinds, as spelled in SQL. A comma parses to CrossJoin.
const (
	InnerJoin     JoinKind = "INNER"
	LeftJoin      JoinKind = "LEFT"
	RightJoin     JoinKind = "RIGHT"
	FullJoin      JoinKind = "FULL"
	CrossJoin     JoinKind = "CROSS"
	ArrayJoin     JoinKind = "ARRAY"
	LeftArrayJoin JoinKind = "LEFT ARRAY"
)

// JoinStrictness says which matches a join returns.
type JoinStrictness string

// The strictness values, as spelled in SQL.
const (
	JoinAll  JoinStrictness = ""
	JoinAny  JoinStrictness = "ANY"
	JoinSemi JoinStrictness = "SEMI"
	JoinAnti JoinStrictness = "ANTI"
	JoinAsOf JoinStrictness = "ASOF"
)

// Join is one JOIN or ARRAY JOIN clause. GLOBAL is accepted and has no effect.
type Join struct {
	Kind       JoinKind
	Strictness JoinStrictness
	Source     *TableSource // Nil for ArrayJoin and LeftArrayJoin.
	On         Expression
	Using      []string
	Arrays     []Expression // ArrayJoin and LeftArrayJoin.
}

// OrderItem is one key of ORDER BY.
type OrderItem struct {
	Expression Expression
	Descending bool
	NullsFirst bool  // The default is NULLS LAST in both directions.
	NullsLast  bool  // The default is spelled out, which shows in the column name of a window function.
	Fill       *Fill // WITH FILL.
}

// Fill is WITH FILL [FROM x] [TO y] [STEP z].
type Fill struct {
	From, To, Step Expression
}

// LimitBy is LIMIT [Offset,] Limit BY Keys.
type LimitBy struct {
	Limit, Offset Expression
	Keys          []Expression
}

// Insert is INSERT INTO with client data or with a SELECT. Format is "Values" for VALUES, and empty with a
// Select or if the text ends before any of VALUES, FORMAT and SELECT.
type Insert struct {
	Options
	Table   TableName
	Columns []string // Nil means all columns that are not MATERIALIZED.
	Select  *Select
	// DataOffset is the byte offset of the data in the parsed text. It equals the length of the text if no
	// data follows. After FORMAT name it skips spaces and at most one line break.
	DataOffset int
}
