package sql

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// WindowCall is Function OVER Window. Its children are the parameters and arguments of Function and the expressions of
// Window, so a walk does not mistake Function for an aggregate of GROUP BY.
type WindowCall struct {
	Function Function
	Window   Window
	IsNamed  bool // OVER name, without parentheses.
}

func (*WindowCall) isExpression() {}

// Window is [Parent] [PARTITION BY ...] [ORDER BY ...] [Frame].
type Window struct {
	Parent      string // The name of a definition in the WINDOW clause.
	PartitionBy []Expression
	OrderBy     []OrderItem
	Frame       Frame
}

// NamedWindow is one definition of the WINDOW clause.
type NamedWindow struct {
	Name   string
	Window Window
}

// FrameUnit says what the offsets of a frame count.
type FrameUnit string

// The frame units, as spelled in SQL.
const (
	DefaultFrame FrameUnit = ""
	RowsFrame    FrameUnit = "ROWS"
	RangeFrame   FrameUnit = "RANGE"
)

// Frame is Unit BETWEEN Start AND End.
type Frame struct {
	Unit       FrameUnit
	Start, End FrameBound
}

// BoundKind is the position of a frame bound relative to the current row.
type BoundKind string

// The bound kinds, as spelled in SQL.
const (
	UnboundedPreceding BoundKind = "UNBOUNDED PRECEDING"
	Preceding          BoundKind = "PRECEDING"
	CurrentRow         BoundKind = "CURRENT ROW"
	Following          BoundKind = "FOLLOWING"
	UnboundedFollowing BoundKind = "UNBOUNDED FOLLOWING"
)

// FrameBound is one end of a frame.
type FrameBound struct {
	Kind   BoundKind
	Offset Expression // Preceding and Following.
}

// listChildren returns the addresses of the expressions of w.
func (w *Window) listChildren() (children []*Expression) {
	children = appendAddresses(children, w.PartitionBy)
	for index := range w.OrderBy {
		children = append(children, &w.OrderBy[index].Expression)
	}
	children = append(children, &w.Frame.Start.Offset, &w.Frame.End.Offset)
	return slices.DeleteFunc(children, func(child *Expression) bool { return *child == nil })
}

func (c *WindowCall) listChildren() []*Expression {
	return append(appendAddresses(appendAddresses(nil, c.Function.Parameters), c.Function.Arguments), c.Window.listChildren()...)
}

func appendAddresses(addresses []*Expression, expressions []Expression) []*Expression {
	for index := range expressions {
		addresses = append(addresses, &expressions[index])
	}
	return addresses
}

func (c *WindowCall) mapChildren(replace func(Expression) (Expression, error)) (Expression, error) {
	result := *c
	result.Function.Parameters, result.Function.Arguments = slices.Clone(c.Function.Parameters), slices.Clone(c.Function.Arguments)
	result.Window.PartitionBy, result.Window.OrderBy = slices.Clone(c.Window.PartitionBy), slices.Clone(c.Window.OrderBy)
	for _, child := range result.listChildren() {
		replacement, err := replace(*child)
		if err != nil {
			return nil, err
		}
		*child = replacement
	}
	return &result, nil
}

// parseOver returns call with the OVER clause that follows it, if there is one.
func (p *parser) parseOver(call *Function) Expression {
	switch {
	case !p.accept("OVER"):
		return call
	case p.token.is("("):
		return &WindowCall{Function: *call, Window: p.parseWindow()}
	}
	return &WindowCall{Function: *call, Window: Window{Parent: p.parseName("a window")}, IsNamed: true}
}

func (p *parser) parseNamedWindow() NamedWindow {
	name := p.parseName("a window name")
	p.expect("AS")
	return NamedWindow{Name: name, Window: p.parseWindow()}
}

func (p *parser) parseWindow() (window Window) {
	p.expect("(")
	if p.token.isName() && !slices.ContainsFunc([]string{"PARTITION BY", "ORDER BY", "ROWS", "RANGE", "GROUPS"}, p.isAt) {
		window.Parent = p.advance().text
	}
	if p.accept("PARTITION BY") {
		window.PartitionBy = parseList(p, p.parseElement)
	}
	if p.accept("ORDER BY") {
		window.OrderBy = parseList(p, func() OrderItem { return p.parseOrderDirection(p.parseElement()) })
	}
	p.refuse("a window with ", "GROUPS", "WITH FILL")
	frame := &window.Frame
	frame.Unit = acceptAny(p, RowsFrame, RangeFrame)
	switch {
	case frame.Unit == DefaultFrame:
	case p.accept("BETWEEN"):
		frame.Start = p.parseFrameBound()
		p.expect("AND")
		frame.End = p.parseFrameBound()
	default:
		frame.Start, frame.End = p.parseFrameBound(), FrameBound{Kind: CurrentRow}
	}
	if frame.Start.Kind == UnboundedFollowing || frame.End.Kind == UnboundedPreceding {
		p.fail(errcode.BadArguments, "a frame cannot start at UNBOUNDED FOLLOWING or end at UNBOUNDED PRECEDING")
	}
	p.refuse("a window with ", "EXCLUDE")
	p.expect(")")
	return window
}

func (p *parser) parseFrameBound() FrameBound {
	if kind := acceptAny(p, UnboundedPreceding, CurrentRow, UnboundedFollowing); kind != "" {
		return FrameBound{Kind: kind}
	}
	bound := FrameBound{Offset: p.parseExpression(), Kind: acceptAny(p, Preceding, Following)}
	if bound.Kind == "" {
		p.failExpected("PRECEDING or FOLLOWING")
	}
	return bound
}

// windowSpelling holds what differs between the SQL of a window and its text in a column name.
type windowSpelling struct {
	quoteName  func(string) string
	writeChild func(Expression)
}

func (f *formatter) getSQLSpelling() windowSpelling {
	return windowSpelling{quoteName: Backquote, writeChild: func(e Expression) { f.writeExpression(e, precedenceLambda) }}
}

func (f *formatter) writeOver(call *WindowCall, spelling windowSpelling) {
	f.write(" OVER ")
	if call.IsNamed {
		f.write(spelling.quoteName(call.Window.Parent))
	} else {
		f.writeWindow(call.Window, spelling)
	}
}

func (f *formatter) writeWindow(window Window, spelling windowSpelling) {
	f.write("(")
	start := f.Len()
	startClause := func(keywords string) {
		f.writeIf(f.Len() > start, " ")
		f.write(keywords)
	}
	if window.Parent != "" {
		f.write(spelling.quoteName(window.Parent))
	}
	if window.PartitionBy != nil {
		startClause("PARTITION BY ")
		writeList(f, window.PartitionBy, ", ", spelling.writeChild)
	}
	if window.OrderBy != nil {
		startClause("ORDER BY ")
		writeList(f, window.OrderBy, ", ", func(item OrderItem) {
			spelling.writeChild(item.Expression)
			f.writeIf(!item.Descending, " ASC")
			f.writeOrderDirection(item)
		})
	}
	if frame := window.Frame; frame.Unit != DefaultFrame {
		startClause(string(frame.Unit) + " BETWEEN ")
		writeList(f, []FrameBound{frame.Start, frame.End}, " AND ", func(bound FrameBound) {
			if bound.Offset != nil {
				spelling.writeChild(bound.Offset)
				f.write(" ")
			}
			f.write(string(bound.Kind))
		})
	}
	f.write(")")
}
