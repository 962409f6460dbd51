package ddl

import (
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// RefusedDefinition is a table or a view that an earlier release has accepted, and whose results can be wrong. It keeps working as it did.
type RefusedDefinition struct {
	Name, Cause, Repair string
}

// omitEarlierRefusals returns nil if checkPrevious returns each cause of err too, and otherwise err. Each cause is a line.
// A RefusedDefinition thus blocks only the statements that add a cause.
func omitEarlierRefusals(err error, checkPrevious func() error) error {
	if err == nil {
		return nil
	}
	previousCauses := strings.Split(fmt.Sprint(checkPrevious()), "\n")
	for cause := range strings.SplitSeq(err.Error(), "\n") {
		if !slices.Contains(previousCauses, cause) {
			return err
		}
	}
	return nil
}

// ListRefusedDefinitions returns the definitions of s that no statement could create now.
func (s *State) ListRefusedDefinitions(checkRollup RollupChecker, describe QueryDescriber) (refused []RefusedDefinition) {
	for _, stored := range s.ListStoredTables() {
		if err := checkCombinedOrder(stored, &schema.Table{}); err != nil {
			refused = append(refused, RefusedDefinition{stored.GetQualifiedName(), err.Error(),
				"Create a table with such a column, and load it from the origin of the rows. The stored rows do not say which value was the last."})
		}
		refused = append(refused, s.listViewsWithOtherZones(stored, describe)...)
		for _, rollup := range stored.Rollups {
			if stored.IsRollupSource() {
				refused = append(refused, s.findRefusedView(rollup, stored, checkRollup)...)
			}
		}
	}
	return refused
}

func (s *State) findRefusedView(rollup schema.Rollup, source *schema.Table, checkRollup RollupChecker) []RefusedDefinition {
	name, target := s.FindTableByUUID(rollup.ViewUUID).Definition.GetQualifiedName(), s.FindTableByUUID(rollup.TargetUUID).Definition
	canFail, err := checkRollup(rollup, source, target)
	switch {
	case rollup.PopulateVersion != 0 && source.IsCollapsing():
		return []RefusedDefinition{{name, fmt.Sprintf("POPULATE has counted the rows of %s before its engine combined them", GetName(source)),
			"Create the view again without POPULATE, and add the earlier rows with INSERT ... SELECT."}}
	case err != nil:
		return []RefusedDefinition{{name, err.Error(), fmt.Sprintf("Run ALTER TABLE %s MODIFY QUERY, or create a view into a corrected table. Then "+
			"compute the affected rows of %s again, as far as the source has their inserts.", name, GetName(target))}}
	case canFail && !rollup.CanFail && slices.ContainsFunc(target.Columns, func(c schema.Column) bool { return c.IsNested }):
		return []RefusedDefinition{{name, "no insert checks that the view gives the arrays of a Nested structure equal sizes, so the shorter ones are padded",
			fmt.Sprintf("Run ALTER TABLE %s MODIFY QUERY with the same query.", name)}}
	}
	return nil
}

func (s *State) listViewsWithOtherZones(target *schema.Table, describe QueryDescriber) (refused []RefusedDefinition) {
	if !slices.ContainsFunc(target.Columns, func(c schema.Column) bool { return c.Expression != "" && !c.Hidden }) {
		return nil // This saves planning the queries.
	}
	for _, view := range s.ListViewsTo(target.UUID) {
		if err := s.checkViewZones(view, describe); err != nil {
			name := view.GetQualifiedName()
			refused = append(refused, RefusedDefinition{name, err.Error(), fmt.Sprintf("Run ALTER TABLE %s MODIFY QUERY. With the zone of the column, the view keeps its results.", name)})
		}
	}
	return refused
}
