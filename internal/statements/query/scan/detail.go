package scan

import (
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/storage/codec"
)

// columnRead is a column, and how much of each value its consumer uses. Below codec.StringContent, the consumer gets
// placeholders, for which no string is decompressed.
type columnRead struct {
	index  int // In Request.Columns.
	detail codec.StringDetail
}

// usedDetails holds the greatest detail that is used of each column name, if that is a string.
type usedDetails map[string]codec.StringDetail

func isEmptyString(e sql.Expression) bool {
	literal, ok := e.(*sql.Literal)
	return ok && literal.Value == ""
}

// getArgumentDetail returns how much call uses of a string argument.
func getArgumentDetail(call *sql.Function) codec.StringDetail {
	switch {
	case strings.EqualFold(call.Name, "length"):
		return codec.StringLength
	case call.Name == "empty", call.Name == "notEmpty",
		(call.Name == "equals" || call.Name == "notEquals") && slices.ContainsFunc(call.Arguments, isEmptyString):
		return codec.StringEmptiness
	}
	return codec.StringContent
}

func (u usedDetails) addExpression(e sql.Expression) {
	sql.Walk(e, func(node sql.Expression) bool {
		if identifier, ok := node.(*sql.Identifier); ok {
			u[identifier.Parts[0]] = codec.StringContent
		}
		call, ok := node.(*sql.Function)
		if !ok || getArgumentDetail(call) == codec.StringContent {
			return true
		}
		for _, argument := range call.Arguments {
			if identifier, ok := argument.(*sql.Identifier); ok {
				u[identifier.Parts[0]] = max(u[identifier.Parts[0]], getArgumentDetail(call))
			} else {
				u.addExpression(argument)
			}
		}
		return false
	})
}

func (u usedDetails) addContents(names []string) {
	for _, name := range names {
		u[name] = codec.StringContent
	}
}

// findUsedDetails returns what steps, and the consumer of their result, use of the columns in input.
func findUsedDetails(input []string, steps []plan.Step) usedDetails {
	details, output := usedDetails{}, input
	for _, step := range steps {
		switch {
		case step.Filter != nil:
			details.addExpression(step.Filter.Expression)
		case step.Compute != nil:
			for _, computed := range step.Compute {
				details.addExpression(computed.Expression.Expression)
			}
		default:
			details.addContents(output)
			return details
		}
		output = step.Output
	}
	details.addContents(output)
	return details
}

// planReads sets the reads of the output and of the conditions.
func (s *scanner) planReads() {
	overall := findUsedDetails(s.Output, s.LaterSteps)
	overall.addExpression(s.Filter)
	listReads := func(indexes []int, details usedDetails) []columnRead {
		return column.MapSlice(indexes, func(index int) columnRead {
			switch source := s.Columns[index]; {
			case !source.Type.Equal(column.String):
				return columnRead{index, codec.StringContent}
			case overall[source.Name] < codec.StringContent: // All consumers share one read.
				return columnRead{index, overall[source.Name]}
			default:
				return columnRead{index, details[source.Name]}
			}
		})
	}
	s.output = listReads(column.MapSlice(s.Output, s.findColumn), overall)
	for index := range s.conditions {
		c, details := &s.conditions[index], usedDetails{}
		details.addExpression(c.expression)
		c.reads = listReads(c.inputs, details)
		c.isStringTest = c.isStringTest && c.reads[0].detail == codec.StringContent
	}
}
