package ddl

import (
	"cmp"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/layout"
)

// RENAME COLUMN and MODIFY COLUMN change only the definition. journal/column-changes.md has the reason for each refusal.

// These bound the growth of a definition. An insert also converts a column to each of its earlier types.
const (
	maximumEarlierTypeCount = 16
	maximumFormerNameCount  = 1000
)

func newColumnChangeError(command sql.AlterCommand, format string, arguments ...any) error {
	return errcode.New(errcode.AlterOfColumnIsForbidden, "%s %s is not supported, because "+format,
		append([]any{command.Kind, sql.QuoteName(command.Column.Name)}, arguments...)...)
}

// checkCommandKind refuses one of commands if the cluster cannot record it, or if checkAlteredExpressions of the engine could not follow it.
func (p *planner) checkCommandKind(command sql.AlterCommand, commands []sql.AlterCommand) error {
	if !slices.Contains([]sql.AlterKind{sql.RenameColumn, sql.ModifyColumn, sql.ModifySetting, sql.ResetSetting}, command.Kind) {
		return nil
	}
	readsColumn := func(other sql.AlterCommand) bool {
		name := cmp.Or(command.NewName, command.Column.Name)
		return other.Kind == sql.AddColumn && other.Column.Default != nil && other.Column.DefaultKind != schema.AliasKind && MentionsColumn(name, sql.FormatExpression(other.Column.Default))
	}
	if slices.ContainsFunc(commands, readsColumn) {
		return errcode.New(errcode.NotImplemented, "%s together with an ADD COLUMN whose default reads that column is not supported; use two statements", command.Kind)
	}
	return p.FormatVersion.Get().Require(clusterformat.Version4, string(command.Kind))
}

// findKeyUser names the key or the engine that depends on target, or returns the empty string.
func findKeyUser(table *schema.Table, target schema.Column) string {
	switch {
	case IsInSortKey(table, target):
		return "ORDER BY"
	case MentionsColumn(target.Name, table.PartitionBy...):
		return "PARTITION BY"
	case table.Replacing != nil && target.ID != 0 && (target.ID == table.Replacing.VersionID || target.ID == table.Replacing.IsDeletedID):
		return "the engine"
	}
	return ""
}

// renameReferences checks the new name of target, and puts it into the stored expressions.
func renameReferences(table *schema.Table, target schema.Column, command sql.AlterCommand) error {
	oldName, newName := target.Name, command.NewName
	getPrefix := func(name string) string { return name[:strings.LastIndexByte(name, '.')+1] }
	switch user := findKeyUser(table, target); {
	case slices.ContainsFunc(table.Columns, func(c schema.Column) bool { return c.Name == newName }) || table.FindAlias(newName) >= 0:
		return errcode.New(errcode.DuplicateColumn, "column %.255q already exists", newName)
	case user != "":
		return newColumnChangeError(command, "%s uses the column", user)
	case target.IsSummed && MentionsColumn(oldName, table.Engine):
		return newColumnChangeError(command, "the engine uses the column")
	case getPrefix(oldName) != getPrefix(newName):
		return newColumnChangeError(command, "%.255q has another prefix before its dot", newName)
	case len(table.FormerNames) >= maximumFormerNameCount:
		return newColumnChangeError(command, "the table has had %d renames, which is the limit", maximumFormerNameCount)
	case findColumnUser(table, schema.Column{Name: newName}) != "":
		return newColumnChangeError(command, "%s has another meaning for the name %.255q", findColumnUser(table, schema.Column{Name: newName}), newName)
	}
	texts := []*string{&table.TTL}
	for index := range table.Columns {
		texts = append(texts, &table.Columns[index].Expression)
	}
	for index := range table.Aliases {
		texts = append(texts, &table.Aliases[index].Expression)
	}
	for index := range table.Indexes {
		texts = append(texts, &table.Indexes[index].Expression)
	}
	for _, text := range texts {
		var isCaptured bool
		if *text, isCaptured = sql.RenameColumns(*text, func(name string) (string, bool) {
			if name == oldName {
				return newName, true
			}
			return name, table.FindColumn(name) != nil || table.FindAlias(name) >= 0
		}); isCaptured {
			return newColumnChangeError(command, "a lambda that reads the column has a parameter %.255q", newName)
		}
	}
	return validateName("column", newName)
}

// renameColumn leaves the EndVersion of the former name to finishColumnChanges.
func renameColumn(table *schema.Table, target *schema.Column, command sql.AlterCommand) error {
	oldName, newName := target.Name, command.NewName
	if err := renameReferences(table, *target, command); err != nil {
		return err
	}
	// The values of a column are hashed as those of the dropped ones with its name, and that hash must not change.
	dropped := slices.DeleteFunc(slices.Clone(table.Deduplication.DroppedColumns), func(c schema.Column) bool { return c.Name == newName })
	for index := range dropped {
		if dropped[index].Name == oldName {
			dropped[index].Name = newName
		}
	}
	table.Deduplication.DroppedColumns, table.Deduplication.HasRedefinedColumns = dropped, true
	target.Name, table.FormerNames = newName, append(slices.Clip(table.FormerNames), schema.FormerName{Name: oldName, ID: target.ID})
	return nil
}

// modifyColumn reports whether anything changed.
func modifyColumn(table *schema.Table, target *schema.Column, command sql.AlterCommand) (bool, error) {
	declared, modified := command.Column, *target
	modified.Comment, modified.Codec = cmp.Or(declared.Comment, target.Comment), cmp.Or(declared.Codec, target.Codec)
	if declared.Type != nil {
		modified.Type, modified.SimpleFunction = declared.Type, declared.SimpleFunction
	}
	if declared.Default != nil {
		modified.DefaultKind, modified.Expression = declared.DefaultKind, sql.FormatExpression(declared.Default)
	}
	if err := cmp.Or(removeProperty(&modified, command.RemovedProperty), checkCodec(declared)); err != nil {
		return false, err
	}
	hasNewType, hasNewDefault := !modified.Type.Equal(target.Type), modified.Expression != target.Expression
	switch {
	case modified.DefaultKind == schema.AliasKind:
		return false, errcode.New(errcode.NotImplemented, "MODIFY COLUMN cannot make the stored column %q an ALIAS; drop it and add the alias", target.Name)
	case (command.First || command.After != "") && !hasPosition(ListDeclaredColumns(table), target.ID, command):
		return false, errcode.New(errcode.NotImplemented, "MODIFY COLUMN cannot move column %q, because inserts without column names would get another meaning", target.Name)
	case (modified.DefaultKind == schema.Materialized) != (target.DefaultKind == schema.Materialized):
		return false, errcode.New(errcode.NotImplemented, "MODIFY COLUMN cannot change whether column %q is MATERIALIZED, because inserts without column names would get another meaning", target.Name)
	case modified.SimpleFunction != target.SimpleFunction || !column.CanWiden(target.Type, modified.Type):
		return false, errcode.New(errcode.NotImplemented, "MODIFY COLUMN %s from %s to %s is not supported: the new type must hold every value of the old one unchanged; "+
			"add a column with a DEFAULT that converts it", sql.QuoteName(target.Name), target.FormatType(), modified.FormatType())
	case !hasNewType && !hasNewDefault:
		isChanged := modified.Comment != target.Comment || modified.Codec != target.Codec
		*target = modified
		return isChanged, nil
	}
	if err := refuseAliasInputs(table, "column "+sql.QuoteName(target.Name), modified.Expression); err != nil {
		return false, err
	}
	previous := *table
	previous.Columns = slices.Clone(table.Columns)
	before, err := layout.Compile(&previous)
	if err != nil {
		return false, err
	}
	if hasNewDefault {
		modified.FunctionVersion = schema.CurrentFunctionVersion
	}
	*target = modified
	if hasNewType {
		if err := recordEarlierType(table, target, previous.FindColumnByID(target.ID), command); err != nil {
			return false, err
		}
	}
	recordPartDefaults(table, &previous, before, target.ID, hasNewType)
	after, err := layout.Compile(table)
	if err != nil || !hasNewDefault && column.HasSameValuesAndDefault(previous.FindColumnByID(target.ID).Type, target.Type) {
		return true, err
	}
	return true, checkChangedValues(table, target.ID, command, before, after)
}

func removeProperty(c *schema.Column, property sql.ColumnProperty) error {
	switch {
	case property == "":
	case property == sql.DefaultProperty && c.DefaultKind == schema.Default:
		c.DefaultKind, c.Expression = schema.NoDefault, ""
	case property == sql.CommentProperty && c.Comment != "":
		c.Comment = ""
	case property == sql.CodecProperty && c.Codec != "":
		c.Codec = ""
	default:
		return errcode.New(errcode.BadArguments, "column %q has no %s to remove", c.Name, property)
	}
	return nil
}

// checkChangedValues refuses a change of the column id after which the same input can give a row other values, if something relies on those.
func checkChangedValues(table *schema.Table, id schema.ColumnID, command sql.AlterCommand, before, after *layout.Layout) error {
	switch {
	case slices.Contains(slices.Concat(before.ListPartitionSources(), after.ListPartitionSources()), id):
		return newColumnChangeError(command, "the partition of a row determines the column or depends on it")
	case slices.Contains(before.ListOverflowSources(), id):
		return newColumnChangeError(command, "the TTL reads a default that can overflow, and needs this definition to keep such rows")
	case hasContentWindow(table) && slices.Contains(slices.Concat(before.ListVaryingSources(), after.ListVaryingSources()), id):
		return newColumnChangeError(command, "the table identifies an insert without a token by the values of defaults such as now(), and would store a retry again")
	}
	return nil
}

func hasContentWindow(table *schema.Table) bool {
	seconds, insertCount := table.GetDeduplicationWindow()
	return seconds != 0 || insertCount != 0
}

// recordEarlierType checks the new type of target. It leaves the EndVersion of the earlier one to finishColumnChanges.
func recordEarlierType(table *schema.Table, target, previous *schema.Column, command sql.AlterCommand) error {
	hasSameValues, user := column.HasSameValues(previous.Type, target.Type), findKeyUser(table, *target)
	isKeyExpression := func(element string) bool {
		return element != sql.QuoteName(target.Name) && MentionsColumn(target.Name, element)
	}
	switch {
	case user != "" && (!hasSameValues || slices.ContainsFunc(slices.Concat(ListSortKey(table), table.PartitionBy), isKeyExpression)):
		return newColumnChangeError(command, "%s uses the column; only a key that is the column itself can get more enum values or LowCardinality", user)
	case MentionsColumn(target.Name, table.TTL) && !hasSameValues:
		return newColumnChangeError(command, "the TTL reads the column, and could expire other rows with the new type; "+
			"check it, and write REMOVE TTL before this command and MODIFY TTL after it")
	case table.GetEngineFamily() == schema.ReplacingMergeTree && !hasSameRowOrder(previous.Type, target.Type):
		return newColumnChangeError(command, "ReplacingMergeTree chooses among equal versions by the order of the values, which differs for the new type; "+
			"add a column with a DEFAULT that converts it")
	case target.SimpleFunction != "" && !hasSameValues:
		return newColumnChangeError(command, "the column has the function %s", target.SimpleFunction)
	case table.GetEngineFamily() == schema.SummingMergeTree && (isSummable(table, *previous) != isSummable(table, *target) ||
		target.IsSummed && (previous.Type.Nullable != target.Type.Nullable || previous.Type.Kind.IsFloat() != target.Type.Kind.IsFloat())):
		return newColumnChangeError(command, "SummingMergeTree would combine the saved rows differently")
	case len(target.EarlierTypes) >= maximumEarlierTypeCount:
		return newColumnChangeError(command, "the column has had %d other types, which is the limit", maximumEarlierTypeCount)
	}
	table.Deduplication.HasRedefinedColumns = true
	// Further enum members change no hash.
	if countDictionaries := func(t *column.Type) int { return strings.Count(t.String(), "LowCardinality(") }; !hasSameValues || countDictionaries(previous.Type)+countDictionaries(target.Type) > 0 {
		target.EarlierTypes = append(slices.Clip(target.EarlierTypes), schema.EarlierType{Type: previous.Type, NextHashID: table.NextColumnID})
		table.NextColumnID++
	}
	return nil
}

// hasSameRowOrder reports whether a widening keeps the order of rows that compare their columns of a fixed size first.
func hasSameRowOrder(from, to *column.Type) bool {
	_, wasFixedSize := column.MeasureDefault(from)
	_, isFixedSize := column.MeasureDefault(to)
	return wasFixedSize == isFixedSize && countEnums(from) == countEnums(to)
}

func countEnums(t *column.Type) int {
	count := int(column.ToByte(t.Kind.IsEnum()))
	for _, element := range t.Elements {
		count += countEnums(element)
	}
	return count
}

// recordPartDefaults keeps the values that older parts have for the column id, and with hasNewType for the columns that they compute from it.
func recordPartDefaults(table, previous *schema.Table, before *layout.Layout, id schema.ColumnID, hasNewType bool) {
	for index, c := range previous.Columns {
		inputIDs := before.GetDependencies(c.ID)
		if c.PartDefault != nil || c.Hidden || !before.CanPartLackColumn(c.ID) || c.ID != id && !(hasNewType && slices.Contains(inputIDs, id)) {
			continue
		}
		recorded := &schema.PartDefault{Type: c.Type, Expression: c.Expression, FunctionVersion: c.FunctionVersion}
		for _, input := range previous.Columns {
			if !input.Hidden && input.ID != c.ID && MentionsColumn(input.Name, c.Expression) {
				recorded.Inputs = append(recorded.Inputs, schema.Column{ID: input.ID, Name: input.Name, Type: input.Type})
			}
		}
		table.Columns[index].PartDefault = recorded
	}
}

// hasPosition reports whether the column id is where the FIRST or AFTER of command puts it, or else the last of columns.
func hasPosition(columns []schema.Column, id schema.ColumnID, command sql.AlterCommand) bool {
	switch index := slices.IndexFunc(columns, func(c schema.Column) bool { return c.ID == id }); {
	case command.First:
		return index == 0
	case command.After != "":
		return index > 0 && columns[index-1].Name == command.After
	default:
		return index == len(columns)-1
	}
}

// finishColumnChanges completes the records of a statement that has changed previous to altered, which has its version, and checks
// the statement as a whole.
func finishColumnChanges(altered, previous *schema.Table, passedFenceVersion uint64) error {
	for index := len(previous.FormerNames); index < len(altered.FormerNames); index++ {
		altered.FormerNames[index].EndVersion = altered.Version
	}
	for _, c := range altered.Columns {
		for index, earlier := range c.EarlierTypes {
			if earlier.EndVersion == 0 {
				c.EarlierTypes[index].EndVersion = altered.Version
			}
		}
		if old := previous.FindColumnByID(c.ID); old != nil && isReadByPendingDelete(previous, c.ID) && !hasSameMeaning(*old, c) {
			return errcode.New(errcode.AlterOfColumnIsForbidden, "cannot change column %q while a delete that reads it is unfinished; see system.mutations", old.Name)
		}
		if err := checkTakenName(altered, previous, c, passedFenceVersion >= previous.FenceVersion); err != nil {
			return err
		}
	}
	return nil
}

// checkTakenName refuses to give c a name under which an insert within the deduplication window can have supplied another column, if
// a rename is involved. Its retry would have other values. The same holds for a name in Deduplication.EarlierColumns.
func checkTakenName(altered, previous *schema.Table, c schema.Column, hasPassedFence bool) error {
	old, holder := previous.FindColumnByID(c.ID), previous.FindColumn(c.Name)
	if old != nil && old.Name == c.Name {
		return nil
	}
	isTaken := slices.ContainsFunc(altered.FormerNames, func(former schema.FormerName) bool { return former.Name == c.Name && former.ID != c.ID })
	if old != nil {
		isAffected := func(other schema.Column) bool { return other.Name == c.Name || other.ID == c.ID }
		isTaken = isTaken || holder != nil || slices.ContainsFunc(slices.Concat(previous.Deduplication.EarlierColumns...), isAffected) ||
			slices.ContainsFunc(previous.Deduplication.DroppedColumns, func(dropped schema.Column) bool { return dropped.Name == c.Name })
	}
	switch {
	case isTaken && holder != nil && (altered.Projections != nil || hasContentWindow(previous)):
		return errcode.New(errcode.AlterOfColumnIsForbidden, "the statement gives the name %q to another column; free and take it in separate statements", c.Name)
	case isTaken && hasContentWindow(previous) && !hasPassedFence:
		return errcode.New(errcode.AlterOfColumnIsForbidden, "the name %q has recently had another meaning, and the table could store the retry of an insert without a "+
			"token again; repeat the statement when a deduplication window has passed since the last change of the columns", c.Name)
	}
	return nil
}
