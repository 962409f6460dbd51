package plan

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql"
)

// CanSwapSides reports whether SwapSides gives a join with the same rows.
func (j *Join) CanSwapSides() bool {
	return j.Strictness == sql.JoinAll && (!j.CopyKeys || !j.KeepsRightRows())
}

// SwapSides returns the join whose right side is the left side of j. It has no Right pipeline.
func (j *Join) SwapSides() *Join {
	swapped := &Join{
		Kind: j.Kind, Strictness: j.Strictness, RightName: j.RightName + " swapped",
		LeftKeys: j.RightKeys, RightKeys: j.LeftKeys, Condition: j.Condition,
	}
	switch j.Kind {
	case sql.LeftJoin:
		swapped.Kind = sql.RightJoin
	case sql.RightJoin:
		swapped.Kind = sql.LeftJoin
	}
	return swapped
}

// GetPrefix returns the pipeline that produces the input of the step with the given index.
func (p *Pipeline) GetPrefix(index int) *Pipeline {
	output := column.MapSlice(p.Source.Columns, func(c SourceColumn) string { return c.Name })
	if index > 0 {
		output = p.Steps[index-1].Output
	}
	return &Pipeline{Source: p.Source, Steps: p.Steps[:index:index], Output: output}
}

// SwapJoin returns the pipeline in which the join with the given index has its sides swapped.
func (p *Pipeline) SwapJoin(index int) *Pipeline {
	step, right := p.Steps[index], p.Steps[index].Join.Right
	step.Join = step.Join.SwapSides()
	step.Join.Right = p.GetPrefix(index)
	return &Pipeline{Source: right.Source, Steps: slices.Concat(right.Steps, []Step{step}, p.Steps[index+1:]), Output: p.Output}
}
