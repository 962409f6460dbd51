package ddl

import (
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// alterDefinition applies a command that changes the definition to table, which the caller owns.
// It reports whether anything changed.
func alterDefinition(table *schema.Table, command sql.AlterCommand) (bool, error) {
	table.Columns, table.Aliases, table.Indexes = slices.Clone(table.Columns), slices.Clone(table.Aliases), slices.Clone(table.Indexes)
	switch command.Kind {
	case sql.AddColumn:
		if command.Column.Fields != nil {
			return addNestedColumn(table, command)
		}
		if command.Conditional && findDeclaredPosition(table, command.Column.Name) >= 0 {
			return false, nil
		}
		return true, addDeclaredColumn(table, command)
	case sql.DropColumn, sql.CommentColumn, sql.RenameColumn, sql.ModifyColumn:
		target := table.FindColumn(command.Column.Name)
		switch aliasIndex, fields := table.FindAlias(command.Column.Name), listNestedFields(table, command.Column.Name); {
		case aliasIndex >= 0:
			return alterAlias(table, aliasIndex, command)
		case target == nil && fields != nil && command.Kind == sql.DropColumn:
			return true, dropNestedColumn(table, fields)
		case target == nil && fields != nil:
			return false, errcode.New(errcode.NotImplemented, "%s of the whole Nested column %q is not supported; name one of its arrays", command.Kind, command.Column.Name)
		case target == nil && command.Conditional:
			return false, nil
		case target == nil:
			return false, newMissingColumnError(table, command.Column.Name)
		case command.Kind == sql.DropColumn:
			return true, dropColumn(table, *target)
		case command.Kind == sql.RenameColumn:
			return true, renameColumn(table, target, command)
		case command.Kind == sql.ModifyColumn:
			return modifyColumn(table, target, command)
		}
		target.Comment = command.Column.Comment
	case sql.AddProjection, sql.DropProjection, sql.MaterializeProjection:
		return alterProjections(table, command)
	case sql.AddIndex, sql.DropIndex, sql.MaterializeIndex:
		return alterIndexes(table, command)
	case sql.ModifySampleBy, sql.RemoveSampleBy:
		return true, defineSampleKey(table, command.SampleBy)
	case sql.ModifySetting, sql.ResetSetting:
		return modifySettings(table, command)
	case sql.ModifyTTL:
		table.TTL = sql.FormatExpression(command.TTL)
	case sql.RemoveTTL:
		table.TTL = ""
	case sql.ModifyComment:
		table.Comment = command.Comment
	default:
		return false, errcode.New(errcode.NotImplemented, "%s together with other ALTER commands is not supported", command.Kind)
	}
	return true, nil
}

func newMissingColumnError(table *schema.Table, name string) error {
	return errcode.New(errcode.NoSuchColumnInTable, "table %s has no column %.255q", GetName(table), name)
}

func addColumn(table *schema.Table, command sql.AlterCommand) error {
	index := slices.IndexFunc(table.Columns, func(c schema.Column) bool { return c.Hidden })
	switch {
	case command.First:
		index = 0
	case command.After != "":
		if index = 1 + slices.IndexFunc(table.Columns, func(c schema.Column) bool { return c.Name == command.After && !c.Hidden }); index == 0 {
			return newMissingColumnError(table, command.After)
		}
	case index < 0:
		index = len(table.Columns)
	}
	if err := checkTupleFieldName(table, command.Column.Name); err != nil {
		return err
	}
	if command.Column.Default == nil {
		command.Column.DefaultKind, command.Column.Default = makeSiblingDefault(table, command.Column)
	}
	// Each replica computes the column for the existing rows, at every read until they are merged.
	if command.Column.Default != nil {
		clause := "ADD COLUMN " + sql.QuoteName(command.Column.Name) + " must give existing rows the same value on every replica"
		if err := requireDeterministic(table, command.Column.Default, clause); err != nil {
			return err
		}
	}
	recordAddedColumn(table)
	if err := insertColumn(table, index, command.Column); err != nil {
		return err
	}
	if command.Column.Default != nil {
		table.Columns[index].FunctionVersion = schema.FunctionVersion3 // recordFunctionVersions can raise it.
	}
	return inferColumnTypes(table)
}

// checkTupleFieldName refuses a new column that would replace a tuple field in a stored expression: the longest dotted name takes precedence.
func checkTupleFieldName(table *schema.Table, name string) error {
	if strings.Contains(name, ".") && findDeclaredPosition(table, name) < 0 {
		if user := findColumnUser(table, schema.Column{Name: name}); user != "" {
			return errcode.New(errcode.BadArguments, "cannot add column %q, because %s uses that name for a tuple field", name, user)
		}
	}
	return nil
}

func refuseUsedColumn(table *schema.Table, target schema.Column) error {
	if user := findColumnUser(table, target); user != "" {
		return errcode.New(errcode.IllegalColumn, "cannot drop column %q, because %s uses it", target.Name, user)
	}
	return nil
}

func dropColumn(table *schema.Table, target schema.Column) error {
	if err := refuseUsedColumn(table, target); err != nil {
		return err
	}
	shiftAliases(table, findDeclaredPosition(table, target.Name), -1)
	for _, hashed := range target.ListHashedTypes() {
		hashed.DefaultKind = target.DefaultKind
		recordDroppedColumn(table, hashed)
	}
	table.Columns = slices.DeleteFunc(table.Columns, func(c schema.Column) bool { return c.ID == target.ID })
	return nil
}

// findColumnUser names a clause that depends on target, or returns the empty string.
func findColumnUser(table *schema.Table, target schema.Column) string {
	switch user := findKeyUser(table, target); {
	case user != "":
		return user
	case MentionsColumn(target.Name, table.TTL):
		return "TTL"
	case isReadByPendingDelete(table, target.ID):
		return "a delete that system.mutations lists as unfinished"
	case isReadByRestoredDelete(table, target.ID):
		return "a delete that has followed its backup, until REPEAT RESTORED DELETES or FORGET RESTORED DELETES"
	}
	for _, index := range table.Indexes {
		if MentionsColumn(target.Name, index.Expression) {
			return "the index " + sql.QuoteName(index.Name)
		}
	}
	for _, alias := range table.Aliases {
		if MentionsColumn(target.Name, alias.Expression) {
			return "the ALIAS column " + sql.QuoteName(alias.Name)
		}
	}
	for _, other := range table.Columns {
		if other.ID != target.ID && MentionsColumn(target.Name, other.Expression) {
			return "the expression of column " + sql.QuoteName(other.Name)
		}
		if other.PartDefault != nil && slices.ContainsFunc(other.PartDefault.Inputs, func(input schema.Column) bool { return input.ID == target.ID }) {
			return "the default with which column " + sql.QuoteName(other.Name) + " was added"
		}
	}
	return ""
}

// IsInSortKey reports whether an element of the sort key is target or reads it.
func IsInSortKey(table *schema.Table, target schema.Column) bool {
	return MentionsColumn(target.Name, ListSortKey(table)...)
}

// MentionsColumn reports whether one of the stored expressions contains the identifier name, or a field such as name.a.
func MentionsColumn(name string, expressions ...string) bool {
	found := false
	for _, text := range expressions {
		expression, _ := sql.ParseExpression(text) // Only an absent, empty expression fails, and Walk skips nil.
		sql.Walk(expression, func(node sql.Expression) bool {
			if identifier, ok := node.(*sql.Identifier); ok && hasNamePrefix(identifier, name) {
				found = true
			}
			lambda, ok := node.(*sql.Lambda)
			return !ok || !slices.Contains(lambda.Parameters, name)
		})
	}
	return found
}

// hasNamePrefix reports whether some leading parts of identifier, joined by dots, are name.
func hasNamePrefix(identifier *sql.Identifier, name string) bool {
	for index := range identifier.Parts {
		if strings.Join(identifier.Parts[:index+1], ".") == name {
			return true
		}
	}
	return false
}

// PreviewAlter returns the columns and the TTL that commands would give table, or nil if they are invalid.
func PreviewAlter(table *schema.Table, commands []sql.AlterCommand, formatVersion clusterformat.Source) *schema.Table {
	altered, hasNewTTL := *table, false
	for _, command := range commands {
		if _, isPartitionOperation := partitionOperations[command.Kind]; isPartitionOperation {
			continue
		}
		if _, err := alterDefinition(&altered, command); err != nil {
			return nil
		}
		hasNewTTL = hasNewTTL || command.Kind == sql.ModifyTTL
	}
	p := &planner{Request: Request{FormatVersion: formatVersion}}
	if p.requireKnownFunctions(&altered) != nil {
		return nil
	}
	p.recordFunctionVersions(&altered, table, hasNewTTL)
	return &altered
}
