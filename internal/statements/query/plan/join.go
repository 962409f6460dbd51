package plan

import (
	"cmp"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

// addArrayJoin makes the elements visible under their alias, or else instead of the column that holds the array.
func (s *selectAnalyzer) addArrayJoin(clause sql.Join) error {
	var arrays []sql.Expression
	clause.Arrays = s.expandNestedArrays(clause.Arrays)
	aliases := make([]string, len(clause.Arrays))
	for index, e := range clause.Arrays {
		if definition, ok := e.(*sql.Alias); ok {
			e, aliases[index] = definition.Expression, definition.Name
		}
		array, err := s.bind(e)
		if err != nil {
			return err
		}
		arrays = append(arrays, array.value)
		_, isColumn := s.getColumnName(array.value)
		if field, ok := e.(*sql.Identifier); ok && len(field.Parts) > 1 && !isColumn { // A field of a tuple.
			aliases[index] = sql.ColumnName(field)
		}
	}
	elements, err := s.unnest(arrays, clause.Kind == sql.LeftArrayJoin, "ARRAY JOIN")
	if err != nil {
		return err
	}
	for index, element := range elements {
		if aliases[index] != "" {
			s.columns = slices.Insert(s.columns, 0, scopeColumn{name: aliases[index], column: element, notInAsterisk: true})
			continue
		}
		array, _ := s.getColumnName(arrays[index])
		for position := range s.columns {
			if visible := &s.columns[position]; visible.column == array {
				visible.column, visible.array = element, cmp.Or(visible.array, array)
			}
		}
	}
	return nil
}

// unnest adds an ArrayJoin step and returns the columns of the elements.
func (s *selectAnalyzer) unnest(arrays []sql.Expression, isLeft bool, clause string) ([]string, error) {
	if err := s.countJoin(); err != nil {
		return nil, err
	}
	names, err := s.materialize(arrays, clause)
	if err != nil {
		return nil, err
	}
	step := &ArrayJoin{Arrays: names, IsLeft: isLeft}
	for _, name := range names {
		t := s.types[name]
		if t.Kind != column.KindArray && t.Kind != column.KindMap {
			return nil, errcode.New(errcode.TypeMismatch, "%s needs an Array or a Map, not %s", clause, t)
		}
		step.Elements = append(step.Elements, s.newName("", t.ElementType()))
	}
	s.pipeline.addStep(Step{ArrayJoin: step})
	elements := slices.Clone(step.Elements)
	for index, name := range names {
		if t := s.types[name]; t.Kind == column.KindMap && err == nil {
			entry := &column.Type{Kind: column.KindTuple, Elements: t.Elements, FieldNames: []string{"keys", "values"}}
			elements[index], err = s.convertColumn(s.pipeline, elements[index], entry)
		}
	}
	return elements, err
}

func (a *analyzer) countJoin() error {
	if a.joinCount++; a.joinCount > maximumJoinCount {
		return errcode.New(errcode.TooDeepAST, "the statement has more than %d joins", maximumJoinCount)
	}
	return nil
}

func (s *selectAnalyzer) addJoin(clause sql.Join) error {
	if err := s.countJoin(); err != nil {
		return err
	}
	join := &Join{Kind: clause.Kind, Strictness: clause.Strictness, RightName: s.newName("join", nil)}
	if clause.Kind == sql.CrossJoin {
		join.Kind = sql.InnerJoin
	}
	if join.Strictness != sql.JoinAll && join.KeepsRightRows() {
		return errcode.New(errcode.NotImplemented, "%s %s JOIN is not supported", join.Kind, join.Strictness)
	}
	right, rightColumns, err := s.analyzeSource(clause.Source)
	if err != nil {
		return err
	}
	join.Right = right
	leftCount := len(s.columns)
	s.columns = append(s.columns, rightColumns...)
	keys, err := s.analyzeUsing(join, clause.Using, leftCount)
	if err != nil {
		return err
	}
	if s.with.settings.JoinUseNulls {
		if err := s.makeOuterSidesNullable(join, leftCount); err != nil {
			return err
		}
	}
	if clause.Kind == sql.CrossJoin {
		clause.On = s.findJoinEqualities(leftCount)
	}
	if clause.On != nil {
		err = s.analyzeJoinCondition(join, clause.On, leftCount)
	}
	if join.Strictness == sql.JoinAsOf && err == nil {
		err = s.completeAsOfJoin(join)
	}
	s.columns = append(keys, s.columns...)
	s.pipeline.addStep(Step{Join: join})
	if join.KeepsRightRows() {
		clear(s.computed) // An expression over an unmatched row's defaults is not the default of its column.
	}
	return err
}

// findJoinEqualities returns the equalities of WHERE that make FROM a, b a hash join, or nil. WHERE keeps them.
func (s *selectAnalyzer) findJoinEqualities(leftCount int) sql.Expression {
	if s.query.Where == nil || slices.ContainsFunc(s.query.Joins, func(j sql.Join) bool { return j.Kind != sql.CrossJoin && j.Kind != sql.InnerJoin }) {
		return nil
	}
	var equalities []sql.Expression
	for _, operand := range SplitConjunction(s.query.Where) {
		call, ok := operand.(*sql.Function)
		if !ok || call.Name != "equals" || len(call.Arguments) != 2 {
			continue
		}
		first, second := s.findPlainColumn(call.Arguments[0]), s.findPlainColumn(call.Arguments[1])
		if min(first, second) < 0 || first < leftCount == (second < leftCount) {
			continue
		}
		// Floats are left out, because their keys are equal by their bits.
		if t, err := cast.FindSupertype(s.types[s.columns[first].column], s.types[s.columns[second].column]); err == nil && !t.Kind.IsFloat() {
			equalities = append(equalities, operand)
		}
	}
	return JoinConjunction(equalities)
}

// findPlainColumn returns the index of the visible column that the unresolved e names, or -1.
func (s *selectAnalyzer) findPlainColumn(e sql.Expression) int {
	if identifier, ok := e.(*sql.Identifier); ok && s.aliases[identifier.Parts[0]] == nil {
		return s.findColumn(identifier.Parts)
	}
	return -1
}

func (s *selectAnalyzer) makeOuterSidesNullable(join *Join, leftCount int) error {
	for index := range s.columns {
		visible, pipeline, isOuter := &s.columns[index], s.pipeline, join.KeepsRightRows()
		if index >= leftCount {
			pipeline, isOuter = join.Right, join.Kind == sql.LeftJoin || join.Kind == sql.FullJoin
		}
		t := s.types[visible.column]
		if !isOuter || len(t.Elements) > 0 {
			continue
		}
		var err error
		if visible.column, err = s.convertColumn(pipeline, visible.column, t.WithNullable(true)); err != nil {
			return err
		}
	}
	return nil
}

// addJoinKey converts a pair of columns to a common type and makes them keys of join.
func (s *selectAnalyzer) addJoinKey(join *Join, left, right string) error {
	t, err := cast.FindSupertype(s.types[left], s.types[right])
	if err != nil {
		return fmt.Errorf("keys of JOIN: %w", err)
	}
	if left, err = s.convertColumn(s.pipeline, left, t); err != nil {
		return err
	}
	right, err = s.convertColumn(join.Right, right, t)
	join.LeftKeys, join.RightKeys = append(join.LeftKeys, left), append(join.RightKeys, right)
	return err
}

// analyzeUsing returns one column for each of names, which has the value of whichever side has a row. The columns
// of the sides keep their own values, in the common type.
func (s *selectAnalyzer) analyzeUsing(join *Join, names []string, leftCount int) ([]scopeColumn, error) {
	var keys []scopeColumn
	for _, name := range names {
		hasName := func(c scopeColumn) bool { return c.name == name && !c.isShadowed }
		leftIndex, rightIndex := slices.IndexFunc(s.columns[:leftCount], hasName), slices.IndexFunc(s.columns[leftCount:], hasName)
		if leftIndex < 0 || rightIndex < 0 {
			return nil, errcode.New(errcode.UnknownIdentifier, "column %s of USING is not on both sides of the JOIN", name)
		}
		left, right := &s.columns[leftIndex], &s.columns[leftCount+rightIndex]
		t, err := cast.FindSupertype(s.types[left.column], s.types[right.column])
		if err != nil {
			return nil, fmt.Errorf("column %s of USING: %w", name, err)
		}
		left.isMerged, right.isMerged = true, true
		for index, c := range s.columns {
			if c.name == name && (c.table == left.table || c.table == right.table || left.table == nil && left.notInAsterisk) {
				s.columns[index].isCopyOfKey = true
			}
		}
		if err := s.convertMergedColumns(join, name, t, leftCount); err != nil {
			return nil, err
		}
		left.isOuterKey, right.isOuterKey = join.Kind == sql.RightJoin, !join.KeepsRightRows()
		key, err := s.addUsingKey(join, left.column, right.column)
		if err != nil {
			return nil, err
		}
		keys = append(keys, scopeColumn{name: name, column: key})
	}
	return keys, nil
}

// addUsingKey makes two columns of one type keys of join. It returns the column that has the key in every row of the result.
func (s *selectAnalyzer) addUsingKey(join *Join, left, right string) (string, error) {
	switch t := s.types[left]; join.Kind {
	case sql.RightJoin:
		return right, s.addJoinKey(join, left, right)
	case sql.FullJoin: // The join overwrites its left key, so the key is a copy that no other name refers to.
		if s.with.settings.JoinUseNulls && len(t.Elements) == 0 {
			t = t.WithNullable(true)
		}
		copies, err := s.addColumns(s.pipeline, newCast(sql.NewIdentifier(left), t))
		if err != nil {
			return "", err
		}
		left, join.CopyKeys = copies[0], true
	}
	return left, s.addJoinKey(join, left, right)
}

// convertMergedColumns converts to t the columns that the key name of USING stands for, also those of earlier joins.
func (s *selectAnalyzer) convertMergedColumns(join *Join, name string, t *column.Type, leftCount int) error {
	for index, visible := range s.columns {
		if !visible.isMerged || visible.isOuterKey || visible.name != name {
			continue
		}
		pipeline := s.pipeline
		if index >= leftCount {
			pipeline = join.Right
		}
		converted, err := s.convertColumn(pipeline, visible.column, t.WithNullable(t.Nullable || s.types[visible.column].Nullable))
		if err != nil {
			return err
		}
		s.columns[index].column = converted
	}
	return nil
}

// analyzeJoinCondition makes a key of each equality between the sides, and keeps the rest as the condition.
func (s *selectAnalyzer) analyzeJoinCondition(join *Join, condition sql.Expression, leftCount int) error {
	resolved, err := s.bind(condition)
	if err != nil {
		return err
	}
	if err := rejectCalls(resolved.value, "JOIN ON", isSpecialCall); err != nil {
		return err
	}
	var others []sql.Expression
	operands := SplitConjunction(resolved.value)
	for index, operand := range operands {
		left, right := s.splitEquality(operand, s.columns[leftCount:])
		if left == nil {
			others = append(others, operand)
			continue
		}
		if left, err = s.guardJoinKey(left, operands, index, s.columns[leftCount:]); err != nil {
			return err
		}
		if right, err = s.guardJoinKey(right, operands, index, s.columns[leftCount:]); err != nil {
			return err
		}
		if err := s.addComputedJoinKey(join, left, right); err != nil {
			return err
		}
	}
	if join.Strictness == sql.JoinAsOf {
		return s.addAsOfInequality(join, others, s.columns[leftCount:])
	}
	join.Condition = Expression{JoinConjunction(others)}
	if join.Strictness == sql.JoinAny && join.Kind == sql.InnerJoin && others != nil {
		return errcode.New(errcode.NotImplemented, "INNER ANY JOIN is supported only with equalities in ON")
	}
	return s.applyTimeZone(&join.Condition.Expression)
}

// addComputedJoinKey is addJoinKey for a pair of resolved expressions.
func (s *selectAnalyzer) addComputedJoinKey(join *Join, left, right sql.Expression) error {
	leftNames, err := s.materialize([]sql.Expression{left}, "JOIN ON")
	if err != nil {
		return err
	}
	if name, isColumn := s.getColumnName(right); isColumn {
		return s.addJoinKey(join, leftNames[0], name)
	}
	rightNames, err := s.addColumns(join.Right, right)
	if err != nil {
		return err
	}
	return s.addJoinKey(join, leftNames[0], rightNames[0])
}

// guardJoinKey returns key, which is a side of operands[keyIndex]. If it can fail, the result is NULL in the rows that
// the operands on that side alone reject. A type without NULL has its default there, and the join rejects those matches.
func (s *selectAnalyzer) guardJoinKey(key sql.Expression, operands []sql.Expression, keyIndex int, rightColumns []scopeColumn) (sql.Expression, error) {
	if len(operands) == 1 || !s.canFail(key) {
		return key, nil
	}
	isLeft, isRight := s.findUsedSides(key, rightColumns)
	var guards []sql.Expression
	for index, operand := range operands {
		usesLeft, usesRight := s.findUsedSides(operand, rightColumns)
		if usesLeft == isLeft && usesRight == isRight && isDeterministic(operand) && (index < keyIndex || !s.canFail(operand)) {
			guards = append(guards, operand)
		}
	}
	types, err := s.getTypes(key)
	if err != nil || guards == nil {
		return key, err
	}
	var placeholder sql.Expression = &sql.Literal{}
	if t := types[0]; t.Elements != nil {
		value := column.NewVector(t)
		column.AppendDefaults(value, t, 1)
		placeholder = s.addConstant("default", t, value)
	}
	return sql.NewCall("if", JoinConjunction(guards), key, placeholder), s.addNodes(countNodes(JoinConjunction(guards)))
}

func (s *selectAnalyzer) findUsedSides(e sql.Expression, rightColumns []scopeColumn) (usesLeft, usesRight bool) {
	for _, name := range listNames(e) {
		isRight := slices.ContainsFunc(rightColumns, func(c scopeColumn) bool { return c.column == name })
		usesLeft, usesRight = usesLeft || !isRight && !s.constants[name], usesRight || isRight
	}
	return usesLeft, usesRight
}

// splitEquality returns the operands of e if e is an equality between the left side and rightColumns.
func (s *selectAnalyzer) splitEquality(e sql.Expression, rightColumns []scopeColumn) (left, right sql.Expression) {
	call, ok := e.(*sql.Function)
	if !ok || call.Name != "equals" || len(call.Arguments) != 2 {
		return nil, nil
	}
	for _, operand := range call.Arguments {
		usesLeft, usesRight := s.findUsedSides(operand, rightColumns)
		if usesLeft && !usesRight {
			left = operand
		} else if usesRight && !usesLeft {
			right = operand
		}
	}
	if left == nil || right == nil {
		return nil, nil
	}
	return left, right
}
