package ddl

import (
	"cmp"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// ListDeclaredColumns returns the visible columns and the aliases, in the order of their declaration.
func ListDeclaredColumns(table *schema.Table) []schema.Column {
	columns := ListVisibleColumns(table)
	for _, alias := range table.Aliases {
		columns = slices.Insert(columns, min(alias.Position, len(columns)), alias.Column)
	}
	return columns
}

func findDeclaredPosition(table *schema.Table, name string) int {
	return slices.IndexFunc(ListDeclaredColumns(table), func(c schema.Column) bool { return c.Name == name })
}

// findDeclaredColumn returns a copy of the visible column or the alias with the given name, or nil.
func findDeclaredColumn(table *schema.Table, name string) *schema.Column {
	if position := findDeclaredPosition(table, name); position >= 0 {
		return &ListDeclaredColumns(table)[position]
	}
	return nil
}

// shiftAliases adds distance to the positions from start on.
func shiftAliases(table *schema.Table, start, distance int) {
	for index := range table.Aliases {
		if table.Aliases[index].Position >= start {
			table.Aliases[index].Position += distance
		}
	}
}

// insertAlias adds an alias, for which position must be free. Its Type stays nil until checkAliases if the definition has none.
func insertAlias(table *schema.Table, position int, definition sql.ColumnDefinition) error {
	if err := checkNewColumn(table, definition); err != nil {
		return err
	}
	if definition.Codec != "" || definition.SimpleFunction != "" {
		return errcode.New(errcode.BadArguments, "the ALIAS column %q is not stored, so it cannot have a codec or a SimpleAggregateFunction", definition.Name)
	}
	table.Aliases = append(table.Aliases, schema.Alias{Position: position, Column: schema.Column{
		Name: definition.Name, Type: definition.Type, DefaultKind: schema.AliasKind, Expression: sql.FormatExpression(definition.Default), Comment: definition.Comment,
	}})
	slices.SortFunc(table.Aliases, func(a, b schema.Alias) int { return a.Position - b.Position })
	return nil
}

// addDeclaredColumn applies ADD COLUMN for one column or alias.
func addDeclaredColumn(table *schema.Table, command sql.AlterCommand) error {
	declared := ListDeclaredColumns(table)
	position := len(declared)
	if command.First {
		position = 0
	} else if command.After != "" {
		if position = 1 + findDeclaredPosition(table, command.After); position == 0 {
			return newMissingColumnError(table, command.After)
		}
	}
	shiftAliases(table, position, 1)
	if command.Column.DefaultKind == schema.AliasKind {
		return cmp.Or(checkTupleFieldName(table, command.Column.Name), insertAlias(table, position, command.Column), checkAliases(table))
	}
	if command.After != "" {
		command.First, command.After = true, ""
		for _, earlier := range declared[:position] {
			if earlier.DefaultKind != schema.AliasKind {
				command.First, command.After = false, earlier.Name
			}
		}
	}
	return addColumn(table, command)
}

// alterAlias applies DROP, COMMENT, RENAME or MODIFY COLUMN to the alias at index. It reports whether anything changed.
func alterAlias(table *schema.Table, index int, command sql.AlterCommand) (bool, error) {
	target, declared := &table.Aliases[index], command.Column
	switch previous := *target; {
	case command.Kind == sql.DropColumn:
		table.Aliases = slices.Delete(table.Aliases, index, index+1)
		shiftAliases(table, previous.Position, -1)
		return true, refuseUsedColumn(table, previous.Column)
	case command.Kind == sql.RenameColumn:
		if err := renameReferences(table, target.Column, command); err != nil {
			return false, err
		}
		target.Name = command.NewName
	case command.Kind == sql.CommentColumn || command.RemovedProperty == sql.CommentProperty:
		target.Comment = declared.Comment
	case command.RemovedProperty != "" || declared.Default != nil && declared.DefaultKind != schema.AliasKind || declared.Codec != "" ||
		(command.First || command.After != "") && findDeclaredPosition(table, command.After) != target.Position-1:
		return false, errcode.New(errcode.NotImplemented, "MODIFY COLUMN changes only the type, the expression and the comment of the ALIAS column %q", target.Name)
	default:
		target.Type, target.Comment = cmp.Or(declared.Type, target.Type), cmp.Or(declared.Comment, target.Comment)
		if declared.Default != nil {
			target.Expression = sql.FormatExpression(declared.Default)
		}
		return !hasSameMeaning(previous.Column, target.Column) || previous.Comment != target.Comment, nil
	}
	return true, nil
}

// checkAliases compiles each alias after those that it reads, and sets the missing types.
func checkAliases(table *schema.Table) error {
	resolved := &schema.Table{Columns: slices.Clone(table.Columns)}
	isPending := func(alias schema.Alias) bool { return resolved.FindColumn(alias.Name) == nil }
	for range table.Aliases {
		index := slices.IndexFunc(table.Aliases, func(alias schema.Alias) bool {
			return isPending(alias) && !slices.ContainsFunc(table.Aliases, func(input schema.Alias) bool {
				return MentionsColumn(input.Name, alias.Expression) && isPending(input)
			})
		})
		if index < 0 {
			return errcode.New(errcode.CyclicAliases, "the ALIAS column %q depends on a cycle of aliases", table.Aliases[slices.IndexFunc(table.Aliases, isPending)].Name)
		}
		alias := &table.Aliases[index]
		expression, err := sql.ParseFormattedExpression(alias.Expression)
		if err != nil {
			return err
		}
		if alias.Type != nil {
			expression = sql.NewCall("CAST", expression, &sql.Literal{Value: alias.Type.String()})
		}
		program, err := compileOverColumns(resolved, expression, "column "+sql.QuoteName(alias.Name))
		if err != nil {
			return err
		}
		if alias.Type == nil {
			alias.Type = program.Type()
		}
		resolved.Columns = append(resolved.Columns, alias.Column)
	}
	return nil
}

// refuseAliasInputs fails if one of the stored expressions reads an alias. clause names them in the error.
func refuseAliasInputs(table *schema.Table, clause string, expressions ...string) error {
	for _, alias := range table.Aliases {
		if MentionsColumn(alias.Name, expressions...) {
			return errcode.New(errcode.UnknownIdentifier, "%s: the ALIAS column %s is not supported here; repeat its expression", clause, sql.QuoteName(alias.Name))
		}
	}
	return nil
}

// validateAliases checks the aliases of table, and that no stored value depends on one.
func validateAliases(table *schema.Table) error {
	expressions := column.MapSlice(table.Columns, func(c schema.Column) string { return c.Expression })
	return cmp.Or(refuseAliasInputs(table, "DEFAULT or MATERIALIZED", expressions...), refuseAliasInputs(table, "TTL", table.TTL), checkAliases(table))
}

func hasSameAliases(a, b *schema.Table) bool {
	return slices.EqualFunc(a.Aliases, b.Aliases, func(a, b schema.Alias) bool { return hasSameMeaning(a.Column, b.Column) })
}
