package ddl

import (
	"slices"
	"strconv"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/layout"
)

// maximumDroppedColumnCount bounds the growth of a definition.
const maximumDroppedColumnCount = 64

// defineDeduplication validates the deduplication settings of a new table, and makes its engine select among them.
func defineDeduplication(table *schema.Table, hasEngineClause bool) error {
	table.Deduplication.FollowsEngine = true
	if err := checkWindowSettings(table.Settings); err != nil {
		return err
	}
	for _, name := range []string{schema.ReplicatedWindowSetting, schema.ReplicatedWindowSecondsSetting} {
		if _, isSet := table.Settings[name]; isSet && !hasEngineClause {
			return errcode.New(errcode.BadArguments, "the table setting %s has no effect on MergeTree, the default engine; "+
				"add ENGINE = ReplicatedMergeTree to deduplicate inserts without a token, or remove the setting", name)
		}
	}
	return nil
}

func checkWindowSettings(values map[string]string) error {
	for _, name := range []string{schema.NonReplicatedWindowSetting, schema.ReplicatedWindowSetting, schema.ReplicatedWindowSecondsSetting} {
		value, isSet := values[name]
		if _, err := strconv.ParseUint(value, 10, 64); isSet && err != nil {
			return errcode.New(errcode.BadArguments, "the table setting %s is %.100q, expected an unsigned integer", name, value)
		}
	}
	return nil
}

// recordAddedColumn is called before ADD COLUMN assigns table.NextColumnID.
func recordAddedColumn(table *schema.Table) {
	if table.Deduplication.FirstAddedColumnID == 0 {
		table.Deduplication.FirstAddedColumnID = table.NextColumnID
	}
}

// recordDroppedColumn keeps the first ID of each name and type, which is the one that content hashes use.
func recordDroppedColumn(table *schema.Table, target schema.Column) {
	if target.DefaultKind == schema.Materialized { // Inserts have skipped its field.
		return
	}
	record := schema.Column{ID: target.ID, Name: target.Name, Type: target.Type}
	dropped := slices.Clone(table.Deduplication.DroppedColumns)
	if index := slices.IndexFunc(dropped, func(c schema.Column) bool { return c.Name == target.Name && c.Type.Equal(target.Type) }); index >= 0 {
		record = dropped[index]
		dropped = slices.Delete(dropped, index, index+1)
	}
	record.FunctionVersion = schema.FunctionVersion3
	dropped = append(dropped, record)
	table.Deduplication.DroppedColumns = dropped[max(len(dropped)-maximumDroppedColumnCount, 0):]
}

// PlanPassedFence returns the change that records that all shards have passed the fence of definition. It returns nil if
// s records that, or has another fence.
func (s *State) PlanPassedFence(definition *schema.Table) *Change {
	table, version := s.tablesByUUID[definition.UUID], max(definition.FenceVersion, 1)
	if table == nil || table.Definition.FenceVersion != definition.FenceVersion || table.PassedFenceVersion >= version {
		return nil
	}
	table = table.clone()
	table.PassedFenceVersion = version
	return &Change{Summary: "(the deduplication window after a change of a table has ended)", Tables: []*Table{table}}
}

// recordDroppedDefaults sets HasDroppedSessionDefault and EarlierColumns of altered, from the columns of previous that it lacks.
// passedFenceVersion is that of the table.
func recordDroppedDefaults(altered, previous *schema.Table, passedFenceVersion uint64) error {
	previousLayout, err := layout.Get(previous)
	if err != nil { // Such a definition takes no insert.
		return nil
	}
	for _, index := range previousLayout.ListVolatileColumns() {
		isSessionDefault := previousLayout.IsConstantWithoutSession(index) || slices.Contains(previousLayout.ListUserColumns(), index)
		if altered.FindColumnByID(previous.Columns[index].ID) == nil && isSessionDefault {
			altered.Deduplication.HasDroppedSessionDefault = true
		}
	}
	var columns []schema.Column
	for index, canVary := range previousLayout.MarkVaryingColumns() {
		if canVary {
			columns = append(columns, previous.Columns[index])
		}
	}
	if !previous.Deduplication.FollowsEngine || !slices.ContainsFunc(columns, func(c schema.Column) bool { return altered.FindColumnByID(c.ID) == nil }) {
		return nil
	}
	earlier := slices.Clip(previous.Deduplication.EarlierColumns)
	if len(earlier) >= schema.MaxEarlierDefinitionCount {
		if seconds, insertCount := previous.GetDeduplicationWindow(); (seconds != 0 || insertCount != 0) && passedFenceVersion < previous.FenceVersion {
			return errcode.New(errcode.BadArguments, "%d ALTER statements have dropped a default such as now() from table %s.%s, and after another it could not "+
				"recognize every retry; repeat this one when a deduplication window has passed since the last change of the columns", len(earlier), previous.Database, previous.Name)
		}
		earlier = nil // No insert from before those drops is within the window.
	}
	altered.Deduplication.EarlierColumns = append(earlier, appendInputColumns(columns, previous))
	return nil
}

// appendInputColumns appends each column of table that an expression of the result reads.
func appendInputColumns(columns []schema.Column, table *schema.Table) []schema.Column {
	for index := 0; index < len(columns); index++ {
		columns[index].Comment, columns[index].EarlierTypes, columns[index].PartDefault = "", nil, nil
		for _, input := range table.Columns {
			isIncluded := func(c schema.Column) bool { return c.ID == input.ID }
			if expression := columns[index].Expression; expression != "" && MentionsColumn(input.Name, expression) && !slices.ContainsFunc(columns, isIncluded) {
				columns = append(columns, input)
			}
		}
	}
	return columns
}
