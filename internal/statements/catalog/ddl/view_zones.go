package ddl

import (
	"errors"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/layout"
)

// checkDefaultZones refuses each default of target that reads one of fields, the result of a view of source, in another time zone than
// ClickHouse does. ClickHouse does not convert a result whose type differs only in its zone, so the default reads that of the result.
// So does a view of a stored table, for a column without a zone.
func checkDefaultZones(fields []column.Field, source, target *schema.Table) error {
	var refusals []error
	for _, field := range fields {
		inputIndex := slices.IndexFunc(target.Columns, func(c schema.Column) bool { return c.Name == field.Name })
		if inputIndex < 0 {
			continue
		}
		inputType := target.Columns[inputIndex].Type
		if !inputType.DiffersOnlyInZone(field.Type) || !source.IsInput() && inputType.CastKeepsZoneOf(field.Type) {
			continue
		}
		targetLayout, err := layout.Compile(target)
		if err != nil {
			return err
		}
		for index, c := range target.Columns {
			isSelected := slices.ContainsFunc(fields, func(other column.Field) bool { return other.Name == c.Name })
			if !c.Hidden && !isSelected && targetLayout.IsReadByDefault(inputIndex, index) {
				refusals = append(refusals, errcode.New(errcode.NotImplemented, "the default of column %q would read %q in the time zone of its type %s, "+
					"where ClickHouse uses that of the view's result %s; give both the same zone, as with toTimeZone in the view", c.Name, field.Name, inputType, field.Type))
			}
		}
	}
	return errors.Join(refusals...)
}

// archiveBeforeZonedDefault makes an archive of view precede the addition of a column to target, if its default reads one of fields in
// the zone of the view's result. Earlier rows must read the zone of the column, whether they are stored or still derived.
func (p *planner) archiveBeforeZonedDefault(view *schema.Table, fields []column.Field, target *schema.Table) error {
	previous := p.state.FindTableByUUID(target.UUID).Definition
	rollupIndex := slices.IndexFunc(target.Rollups, func(rollup schema.Rollup) bool { return rollup.ViewUUID == view.UUID })
	for _, field := range fields {
		inputIndex := slices.IndexFunc(target.Columns, func(c schema.Column) bool { return c.Name == field.Name })
		if rollupIndex < 0 || inputIndex < 0 || !target.Columns[inputIndex].Type.CastKeepsZoneOf(field.Type) {
			continue
		}
		targetLayout, err := layout.Compile(target)
		if err != nil {
			return err
		}
		for index, c := range target.Columns {
			if !c.Hidden && previous.FindColumnByID(c.ID) == nil && targetLayout.IsReadByDefault(inputIndex, index) {
				p.redefinedRollups = append(p.redefinedRollups, target.Rollups[rollupIndex])
				return nil
			}
		}
	}
	return nil
}

// checkViewZones is checkDefaultZones for a view of s.
func (s *State) checkViewZones(view *schema.Table, describe QueryDescriber) error {
	source, target := s.FindTableByUUID(view.View.SourceUUID).Definition, s.FindTableByUUID(view.View.TargetUUID).Definition
	fields, err := describe(view, source)
	if err != nil {
		return err
	}
	return checkDefaultZones(fields, source, target)
}
