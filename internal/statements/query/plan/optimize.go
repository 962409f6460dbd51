package plan

import (
	"slices"
	"strings"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
)

// optimizePipeline moves filters toward the source and computed columns past limits, passes limits to sorts, removes
// the columns that nothing uses and sets the Output of each step. It changes and returns pipeline.
func (a *analyzer) optimizePipeline(pipeline *Pipeline) *Pipeline {
	defer a.suspendTimeZone()() // The calls of the steps have their zones.
	a.omitCollapse(pipeline)
	a.shortenReplacement(pipeline)
	a.pushFilters(pipeline)
	a.pushAggregation(pipeline)
	deferColumns(pipeline)
	pushLimits(pipeline.Steps)
	a.pruneColumns(pipeline)
	if pipeline.Source.Table != nil {
		replaceDistinct(pipeline.Steps)
		a.chooseProjection(pipeline)
	}
	return pipeline
}

// replaceDistinct turns a DISTINCT over the unordered rows of a table into a GROUP BY, which is parallel and more
// compact, if a sort or an aggregation waits for all of its rows anyway. Before a sort with a limit it stays, because
// each shard then sends only its first rows.
func replaceDistinct(steps []Step) {
	needsOtherRows := func(step Step) bool { return !step.isRowLocal() }
	index := slices.IndexFunc(steps, needsOtherRows)
	if index < 0 || steps[index].Distinct == nil {
		return
	}
	step, later := &steps[index], steps[index+1:]
	next := slices.IndexFunc(later, needsOtherRows)
	keepsOtherColumns := slices.ContainsFunc(step.Output, func(name string) bool { return !slices.Contains(step.Distinct.Keys, name) })
	if next >= 0 && (later[next].Sort != nil && later[next].Sort.Limit == 0 || later[next].Aggregate != nil) && !keepsOtherColumns {
		*step = Step{Aggregate: &Aggregate{Keys: step.Distinct.Keys}, Output: step.Output}
	}
}

// markRowsBeforeLimit sets CountsRows on the last LIMIT, or on the sort that applies it in advance. It reports
// whether there is a LIMIT.
func markRowsBeforeLimit(pipeline *Pipeline) bool {
	steps := pipeline.Steps
	for index, step := range slices.Backward(steps) {
		if step.Limit == nil || step.Limit.Count == unlimitedRows {
			continue
		}
		previous := index - 1
		for previous >= 0 && steps[previous].Compute != nil {
			previous--
		}
		if previous >= 0 && steps[previous].Sort != nil {
			index = previous
		}
		steps[index].CountsRows, steps[index].ReadsAllRows = true, endsWithGroups(steps[:index])
		return true
	}
	hasLimit := false
	for _, branch := range pipeline.Source.Union {
		hasLimit = markRowsBeforeLimit(branch) || hasLimit
	}
	return hasLimit
}

// endsWithGroups reports whether the result of steps has at most one row for each group of an aggregation.
func endsWithGroups(steps []Step) bool {
	for _, step := range slices.Backward(steps) {
		if step.Aggregate != nil || step.Fill != nil || step.ArrayJoin != nil || step.Join != nil {
			return step.Aggregate != nil
		}
	}
	return false
}

// pushFilters splits each filter into the operands of its AND, and moves each as far up as it can go.
func (a *analyzer) pushFilters(pipeline *Pipeline) {
	var steps []Step
	conditionCount := 0
	source := pipeline.Source
	if source.Union != nil && !pipeline.canCopyFilters() {
		source.Union = nil // The filters stay after the union.
	}
	for _, step := range pipeline.Steps {
		if step.Filter == nil {
			steps = append(steps, step)
			continue
		}
		for _, condition := range splitCondition(step.Filter.Expression) {
			steps = a.insertCondition(&source, steps, condition, conditionCount)
			conditionCount++
		}
	}
	pipeline.Steps = mergeFilters(steps)
}

// maximumMovedConditions bounds the operands of one AND that are moved separately.
const maximumMovedConditions = 100

func splitCondition(condition sql.Expression) []sql.Expression {
	if operands := SplitConjunction(condition); len(operands) <= maximumMovedConditions {
		return operands
	}
	return []sql.Expression{condition}
}

// insertCondition adds a filter after steps, or before as many of them as gives the same result. It can also go
// to the right side of a join or to the branches of source. earlierCount conditions have been inserted before. If this one
// can fail, it gets only the rows that those accept.
func (a *analyzer) insertCondition(source *Source, steps []Step, condition sql.Expression, earlierCount int) []Step {
	position, names, filter := len(steps), listNames(condition), Step{Filter: &Expression{condition}}
	if names == nil || !isDeterministic(condition) || a.ctx.Err() != nil {
		return append(steps, filter)
	}
	needsGuards := sync.OnceValue(func() bool { return a.canFail(condition) })
	index, hasPassedGuard := len(steps)-1, false
	for ; index >= 0 && steps[index].commutesWithFilter(names); index-- {
		// A condition passes another only to pass a further step, so the operands of an AND keep their order.
		if hasPassedGuard = hasPassedGuard || steps[index].hasCondition(); steps[index].Filter != nil {
			continue
		}
		if hasPassedGuard && needsGuards() {
			return a.insertGuardedCondition(source, steps, position, condition, earlierCount)
		}
		position = index
	}
	switch {
	case index < 0:
		if source.Union == nil {
			break
		}
		if hasPassedGuard && needsGuards() {
			return a.insertGuardedCondition(source, steps, position, condition, earlierCount)
		}
		for _, branch := range source.Union {
			branch.addStep(Step{Filter: &Expression{renameColumns(condition, source, branch)}})
		}
		return steps
	case steps[index].Join != nil:
		join := steps[index].Join
		isGuarded := join.movedConditionCount < earlierCount || join.Condition.Expression != nil
		if !join.acceptsRightFilter(names, (&Pipeline{Source: *source, Steps: steps[:index]}).listDefinedColumns()) {
			break
		}
		if isGuarded && needsGuards() {
			return a.insertGuardedCondition(source, steps, position, condition, earlierCount)
		}
		join.Right.addStep(filter)
		join.movedConditionCount++
		return steps
	case steps[index].Compute != nil:
		for _, step := range steps[index+1 : position] {
			names = append(names, step.ListUsedNames()...)
		}
		if guarded := a.extractFallibleColumns(&steps[index], newNameSet(names)); guarded != nil {
			return slices.Insert(steps, position, filter, Step{Compute: guarded})
		}
	}
	return slices.Insert(steps, position, filter)
}

// insertGuardedCondition adds a filter at position, where its guards keep it. If an earlier step needs the condition too, a copy
// that accepts the rows for which it fails moves further.
func (a *analyzer) insertGuardedCondition(source *Source, steps []Step, position int, condition sql.Expression, earlierCount int) []Step {
	earlier := steps[:position]
	if copied := sql.NewCall(expr.AcceptFailedRows, condition); a.needsEarlyFilters(&Pipeline{Source: *source, Steps: earlier}) && !a.canFail(copied) {
		earlier = a.insertCondition(source, slices.Clone(earlier), copied, earlierCount)
	}
	return slices.Concat(earlier, []Step{{Filter: &Expression{condition}}}, steps[position:])
}

// needsEarlyFilters reports whether the rows that a later filter rejects can change the outcome of pipeline: a computed column
// can fail for them, and INNER ANY JOIN can choose them.
func (a *analyzer) needsEarlyFilters(pipeline *Pipeline) bool {
	var expressions []sql.Expression
	for _, step := range pipeline.Steps {
		if step.Join != nil && (step.Join.isInnerAny() || a.needsEarlyFilters(step.Join.Right)) {
			return true
		}
		for _, computed := range step.Compute {
			expressions = append(expressions, computed.Expression.Expression)
		}
	}
	return expressions != nil && a.canFail(expressions...) || slices.ContainsFunc(pipeline.Source.Union, a.needsEarlyFilters)
}

// extractFallibleColumns removes and returns the computed columns of step that are not in isUsed, if one of them can fail.
func (a *analyzer) extractFallibleColumns(step *Step, isUsed map[string]bool) (extracted []NamedExpression) {
	var kept []NamedExpression
	var expressions []sql.Expression
	for _, computed := range step.Compute {
		if isUsed[computed.Name] {
			kept = append(kept, computed)
		} else {
			extracted, expressions = append(extracted, computed), append(expressions, computed.Expression.Expression)
		}
	}
	if extracted == nil || !a.canFail(expressions...) {
		return nil
	}
	step.Compute = kept
	return extracted
}

// hasCondition reports whether the step rejects rows, as an ARRAY JOIN does those with empty arrays.
func (s *Step) hasCondition() bool {
	return s.Filter != nil || s.ArrayJoin != nil && !s.ArrayJoin.IsLeft || s.Join != nil && (s.Join.movedConditionCount > 0 || s.Join.Condition.Expression != nil)
}

// acceptsRightFilter reports whether a filter on names can be applied to the right side instead of the result.
func (j *Join) acceptsRightFilter(names, leftColumns []string) bool {
	return j.Kind == sql.InnerJoin && j.AsOf == nil &&
		!slices.ContainsFunc(names, func(name string) bool { return slices.Contains(leftColumns, name) })
}

// renameColumns returns e with each column of union replaced by the corresponding one of branch.
func renameColumns(e sql.Expression, union *Source, branch *Pipeline) sql.Expression {
	if identifier, ok := e.(*sql.Identifier); ok {
		if index := slices.IndexFunc(union.Columns, func(c SourceColumn) bool { return c.Name == identifier.Parts[0] }); index >= 0 {
			return sql.NewIdentifier(branch.Output[index])
		}
	}
	renamed, _ := sql.MapChildren(e, func(child sql.Expression) (sql.Expression, error) { return renameColumns(child, union, branch), nil })
	return renamed
}

func isDeterministic(e sql.Expression) bool { return findCalls(isRandomCall, e) == nil }

func isRandomCall(call *sql.Function) bool {
	name := getCanonicalName(call.Name)
	return strings.HasPrefix(name, "rand") || strings.HasPrefix(name, "generateUUID")
}

func mergeFilters(steps []Step) []Step {
	var merged []Step
	for start := 0; start < len(steps); {
		var conditions []sql.Expression
		for ; start < len(steps) && steps[start].Filter != nil; start++ {
			conditions = append(conditions, steps[start].Filter.Expression)
		}
		if conditions != nil {
			merged = append(merged, Step{Filter: &Expression{JoinConjunction(conditions)}})
		} else {
			merged, start = append(merged, steps[start]), start+1
		}
	}
	return merged
}

// commutesWithFilter reports whether a filter on names gives the same rows before the step as after it.
func (s *Step) commutesWithFilter(names []string) bool {
	usesAny := func(columns []string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return slices.Contains(columns, name) })
	}
	switch {
	case s.Filter != nil || s.Sort != nil:
		return true
	case s.Join != nil:
		return !s.Join.KeepsRightRows() && !usesAny(s.Join.Right.listDefinedColumns())
	case s.Aggregate != nil: // As in ClickHouse, a filter on the keys also applies to the totals, unless there is a HAVING.
		return len(s.Aggregate.Keys) > 0 && s.Aggregate.TotalsFilter.Expression == nil && !usesAny(s.listDefinedColumns())
	}
	return (s.Compute != nil || s.ArrayJoin != nil) && !usesAny(s.listDefinedColumns())
}

// listDefinedColumns returns the columns that the step adds.
func (s *Step) listDefinedColumns() []string {
	var names []string
	for _, computed := range s.Compute {
		names = append(names, computed.Name)
	}
	switch {
	case s.ArrayJoin != nil:
		return s.ArrayJoin.Elements
	case s.Expand != nil:
		return append(slices.Clone(s.Expand.Copies), s.Expand.SetName)
	case s.Window != nil:
		return column.MapSlice(s.Window.Calls, func(call WindowCall) string { return call.Name })
	case s.Join != nil:
		return s.Join.Right.listDefinedColumns()
	case s.Aggregate != nil:
		for _, call := range s.Aggregate.Calls {
			names = append(names, call.Name)
		}
	}
	return names
}

func (p *Pipeline) listDefinedColumns() []string {
	var names []string
	for _, source := range p.Source.Columns {
		names = append(names, source.Name)
	}
	for index := range p.Steps {
		names = append(names, p.Steps[index].listDefinedColumns()...)
	}
	return names
}

// ListUsedNames returns the columns, constants and sets that the step reads.
func (s *Step) ListUsedNames() []string {
	switch {
	case s.Filter != nil:
		return listNames(s.Filter.Expression)
	case s.ArrayJoin != nil:
		return s.ArrayJoin.Arrays
	case s.Expand != nil:
		return s.Expand.Keys
	case s.Window != nil:
		return s.Window.listUsedNames()
	case s.Join != nil:
		names := slices.Concat(s.Join.LeftKeys, s.Join.RightKeys, listNames(s.Join.Condition.Expression), []string{s.Join.RightName})
		if asOf := s.Join.AsOf; asOf != nil {
			names = append(names, asOf.LeftKey, asOf.RightKey)
		}
		return names
	case s.Aggregate != nil:
		names := slices.Clone(s.Aggregate.Keys)
		for _, call := range s.Aggregate.Calls {
			names = append(names, call.Arguments...)
		}
		return names
	case s.Distinct != nil:
		return s.Distinct.Keys
	case s.Sort != nil:
		var names []string
		for _, key := range s.Sort.Keys {
			names = append(names, key.Name)
		}
		return names
	case s.Fill != nil:
		return append(slices.Clone(s.Fill.Prefix), s.Fill.Key.Name)
	case s.LimitBy != nil:
		return s.LimitBy.Keys
	}
	var expressions []sql.Expression
	for _, computed := range s.Compute {
		expressions = append(expressions, computed.Expression.Expression)
	}
	return listNames(expressions...)
}

// pushLimits tells each sort how many of its rows a following limit needs.
func pushLimits(steps []Step) {
	rowCount := unlimitedRows
	for _, step := range slices.Backward(steps) {
		switch {
		case step.Limit != nil:
			rowCount = Limit{Offset: step.Limit.Offset, Count: min(step.Limit.Count, rowCount)}.GetEnd()
		case step.Sort != nil && rowCount != unlimitedRows:
			step.Sort.Limit, rowCount = max(rowCount, 1), unlimitedRows
		case step.Compute == nil:
			rowCount = unlimitedRows
		}
	}
}

func (a *analyzer) pruneColumns(pipeline *Pipeline) {
	isColumn := newNameSet(pipeline.listDefinedColumns())
	var used []string
	addUsed := func(names []string) {
		isUsed := newNameSet(used)
		for _, name := range names {
			if isColumn[name] && !isUsed[name] {
				used, isUsed[name] = append(used, name), true
			}
		}
	}
	addUsed(pipeline.Output)
	for index := len(pipeline.Steps) - 1; index >= 0; index-- {
		step := &pipeline.Steps[index]
		if step.Output = slices.Clone(used); !step.removeUnusedColumns() {
			pipeline.Steps = slices.Delete(pipeline.Steps, index, index+1)
			continue
		}
		addUsed(step.ListUsedNames())
		defined := newNameSet(step.listDefinedColumns())
		isDefined := func(name string) bool { return defined[name] }
		if step.Join != nil {
			step.Join.Right.Output = slices.DeleteFunc(slices.Clone(used), func(name string) bool { return !isDefined(name) })
			step.Join.Right.followsOutput = pipeline.followsOutput
			a.optimizePipeline(step.Join.Right)
		}
		used = slices.DeleteFunc(used, isDefined)
	}
	pipeline.Source.keepColumns(used)
	isStreamed := !slices.ContainsFunc(pipeline.Steps, waitsForAllRows)
	for index, branch := range pipeline.Source.Union {
		branch.followsOutput = pipeline.followsOutput || isStreamed && index > 0
		a.optimizePipeline(branch)
	}
}

// removeUnusedColumns removes the definitions that Output lacks. It reports whether the step is still needed.
func (s *Step) removeUnusedColumns() bool {
	isOutput := newNameSet(s.Output)
	if s.Aggregate != nil {
		s.Aggregate.Calls = slices.DeleteFunc(s.Aggregate.Calls, func(call AggregateCall) bool {
			return !isOutput[call.Name]
		})
	}
	if s.Window != nil {
		s.Window.Calls = slices.DeleteFunc(s.Window.Calls, func(call WindowCall) bool { return !isOutput[call.Name] })
		return len(s.Window.Calls) > 0
	}
	if s.Compute == nil {
		return true
	}
	s.Compute = slices.DeleteFunc(s.Compute, func(computed NamedExpression) bool { return !isOutput[computed.Name] })
	return len(s.Compute) > 0
}

func (s *Source) keepColumns(names []string) {
	isKept := newNameSet(names)
	for index := len(s.Columns) - 1; index >= 0; index-- {
		if isKept[s.Columns[index].Name] {
			continue
		}
		s.Columns = slices.Delete(s.Columns, index, index+1)
		for _, branch := range s.Union {
			branch.Output = slices.Delete(slices.Clone(branch.Output), index, index+1)
		}
	}
}

// Split divides the steps of a distributed source. Each shard runs shardSteps, and the coordinator runs
// coordinatorSteps on their combined output. If shardSteps ends with an Aggregate, the shards send its
// states, and the coordinator merges them before its own steps.
func Split(steps []Step) (shardSteps, coordinatorSteps []Step) {
	count := 0
	for count < len(steps) && steps[count].isRowLocal() {
		count++
	}
	if count < len(steps) && steps[count].Aggregate != nil {
		return steps[:count+1], steps[count+1:]
	}
	shardSteps, coordinatorSteps = slices.Clone(steps[:count]), slices.Clone(steps[count:])
	if count == len(steps) {
		return shardSteps, nil
	}
	// A step that removes rows runs on both sides. On a shard it keeps all that the coordinator reads.
	output := slices.Clone(steps[count].Output)
	for _, name := range steps[count].ListUsedNames() {
		if !slices.Contains(output, name) {
			output = append(output, name)
		}
	}
	if steps[count].Distinct != nil {
		shardSteps = append(shardSteps, Step{Distinct: steps[count].Distinct, Output: output})
		count++
	}
	switch {
	case count == len(steps):
	case steps[count].Sort != nil && steps[count].Sort.Limit > 0:
		// Only the shards see all rows. After a DISTINCT they cannot count them, because a row can be on several.
		shardSteps = append(shardSteps, Step{Sort: steps[count].Sort, Output: output, CountsRows: coordinatorSteps[0].CountsRows})
		coordinatorSteps[0].CountsRows = false
	case steps[count].Limit != nil:
		shardSteps = append(shardSteps, Step{Limit: &Limit{Count: steps[count].Limit.GetEnd()}, Output: output})
	}
	return shardSteps, coordinatorSteps
}

// isRowLocal reports whether the step handles each row independently of the others.
func (s *Step) isRowLocal() bool {
	return s.Filter != nil || s.Compute != nil || s.ArrayJoin != nil || s.Expand != nil || s.Aggregate != nil && s.Aggregate.IsPerShard ||
		s.Join != nil && !s.Join.NeedsAllRows() && !s.Join.Right.hasTotals()
}

// hasTotals reports whether the result can have a row of WITH TOTALS, which exists on the coordinator only.
func (p *Pipeline) hasTotals() bool {
	for _, step := range slices.Backward(p.Steps) {
		if step.Aggregate != nil {
			return step.Aggregate.WithTotals
		}
		if step.Join != nil && step.Join.Right.hasTotals() {
			return true
		}
	}
	return slices.ContainsFunc(p.Source.Union, (*Pipeline).hasTotals)
}
