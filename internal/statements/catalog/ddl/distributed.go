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
	"lodestone.example/lodestone.git/internal/sql/settings"
)

// A Distributed table always has the columns of its target. In ClickHouse it has its own, so the checks in this file refuse
// the statements that would make the two differ there.

func (p *planner) createDistributedTable(name sql.TableName, statement *sql.CreateTable, source *schema.Table) error {
	arguments := statement.Engine.Arguments
	if len(arguments) < 3 || len(arguments) > 5 {
		return errcode.New(errcode.NumberOfArgumentsDoesntMatch, "Distributed takes a cluster, a database, a table and an optional sharding key")
	}
	var names [3]string
	printed := slices.Clone(arguments)
	for index := range names {
		var ok bool
		if names[index], ok = p.getEngineArgument(arguments[index]); !ok {
			return errcode.New(errcode.BadArguments, "argument %d of Distributed must be a name or a string", index+1)
		}
		if err := validateName("Distributed argument", names[index]); err != nil {
			return err
		}
		printed[index] = &sql.Literal{Value: names[index]}
	}
	targetName := Qualify(sql.TableName{Database: names[1], Name: names[2]}, name.Database)
	target := p.state.FindTable(targetName)
	if name == targetName || target != nil && !target.IsStored() {
		return errcode.New(errcode.BadArguments, "the target %s of a Distributed table must be a stored table", targetName)
	}
	if source != nil && GetName(source) != targetName {
		inherited, err := inheritDefinition(statement, source)
		if err != nil {
			return err
		}
		inherited.PartitionBy, inherited.OrderBy, inherited.PrimaryKey = statement.PartitionBy, statement.OrderBy, statement.PrimaryKey
		statement = inherited
	}
	if err := checkDistributedClauses(statement, target); err != nil {
		return err
	}
	definition := &schema.Table{
		UUID: p.UUID, Database: name.Database, Name: name.Name, Comment: statement.Comment,
		Engine: formatEngine(sql.NewCall("Distributed", printed...)), RequiresTargetScope: p.FormatVersion.Get() >= clusterformat.Version4,
	}
	for _, declared := range statement.Columns {
		definition.Columns = append(definition.Columns, schema.Column{Name: declared.Name, Type: declared.Type})
	}
	if target != nil {
		if err := checkTargetColumns(definition, target.Definition); err != nil {
			return err
		}
		definition.Columns = nil
	}
	if err := p.checkCollapsing(definition, &schema.Table{}); err != nil {
		return err
	}
	p.change.Tables = []*Table{{Definition: definition, Target: &targetName}}
	p.describeEffect("CREATE TABLE %s ENGINE = %s", name, definition.Engine)
	return validateEncoding(definition)
}

func (p *planner) getEngineArgument(argument sql.Expression) (string, bool) {
	switch node := argument.(type) {
	case *sql.Identifier:
		return sql.ColumnName(node), true
	case *sql.Literal:
		text, ok := node.Value.(string)
		return text, ok
	case *sql.Function:
		return Qualify(sql.TableName{}, p.Database).Database, node.Name == "currentDatabase"
	}
	return "", false
}

// checkTargetColumns checks that a Distributed table declares no columns, or those of target.
func checkTargetColumns(distributed, target *schema.Table) error {
	isEqual := func(a, b schema.Column) bool { return a.Name == b.Name && (a.Type == nil || a.Type.Equal(b.Type)) }
	if distributed.Columns == nil || slices.EqualFunc(distributed.Columns, ListVisibleColumns(target), isEqual) {
		return nil
	}
	return errcode.New(errcode.NotImplemented, "the Distributed table %s has other columns than its target %s, which is not supported",
		GetName(distributed), GetName(target))
}

// bindDistributedTables checks the columns of the Distributed tables that were created before target, and removes them.
func (p *planner) bindDistributedTables(target *schema.Table) error {
	for _, table := range p.state.ListTables() {
		if table.Target == nil || *table.Target != GetName(target) || table.Definition.Columns == nil {
			continue
		}
		if err := checkTargetColumns(table.Definition, target); err != nil {
			return err
		}
		bound := table.clone()
		bound.Definition.Columns = nil
		p.change.Tables = append(p.change.Tables, bound)
	}
	return nil
}

// distributedSettings tune ClickHouse's queue of inserts into a Distributed table. Here an insert is synchronous.
var distributedSettings = strings.Fields(`background_insert_batch background_insert_max_sleep_time_ms background_insert_sleep_time_ms
	background_insert_split_batch_on_failure bytes_to_delay_insert bytes_to_throw_insert flush_on_detach fsync_after_insert
	fsync_directories max_delay_to_insert`)

// checkDistributedClauses refuses what a Distributed table would have to do by itself. target is nil if it does not exist yet.
func checkDistributedClauses(statement *sql.CreateTable, target *Table) error {
	if cmp.Or(statement.TTL, statement.PartitionBy, statement.OrderBy, statement.PrimaryKey) != nil {
		return errcode.New(errcode.BadArguments, "a Distributed table cannot have TTL, PARTITION BY, ORDER BY or PRIMARY KEY")
	}
	for _, setting := range statement.TableSettings {
		// The clause can also hold settings of the statement, but skip_unavailable_shards would apply to the table.
		if !slices.Contains(distributedSettings, setting.Name) && (!settings.IsKnown(setting.Name) || setting.Name == "skip_unavailable_shards") {
			return errcode.New(errcode.UnknownSetting, "the setting %.100q of a Distributed table is unknown or not supported", setting.Name)
		}
	}
	for _, declared := range append(column.MapSlice(statement.Aliases, func(a sql.AliasDefinition) sql.ColumnDefinition { return a.ColumnDefinition }), statement.Columns...) {
		if err := checkCodec(declared); err != nil {
			return err
		}
		if declared.Default == nil {
			continue
		}
		if target == nil || !hasEqualDefault(declared, findDeclaredColumn(target.Definition, declared.Name)) {
			return errcode.New(errcode.NotImplemented,
				"column %q: a Distributed table uses the defaults of its target, which lacks %s %s; declare it there first",
				declared.Name, declared.DefaultKind, sql.FormatExpression(declared.Default))
		}
	}
	return nil
}

func hasEqualDefault(declared sql.ColumnDefinition, stored *schema.Column) bool {
	return stored != nil && stored.DefaultKind == declared.DefaultKind && stored.Expression == sql.FormatExpression(declared.Default)
}

// alterDistributedTable never changes target. Migrations for ClickHouse alter a table and then its Distributed table, so a
// command that repeats a change of target succeeds.
func (p *planner) alterDistributedTable(table *Table, target *schema.Table, commands []sql.AlterCommand) error {
	altered := table.clone()
	for _, command := range commands {
		switch {
		case command.Kind == sql.ModifyComment:
			altered.Definition.Comment, p.change.Tables = command.Comment, []*Table{altered}
			p.describeCommand(altered.Definition, command)
		case isRepeated(target, command):
		case command.Kind == sql.AddColumn && target.FindColumn(command.Column.Name) != nil:
			return errcode.New(errcode.DuplicateColumn, "column %q has another type, default or position in the target %s",
				command.Column.Name, GetName(target))
		default:
			return newDistributedError(string(command.Kind), target)
		}
	}
	return validateEncoding(altered.Definition)
}

// isRepeated reports whether table already is what command would make it.
func isRepeated(table *schema.Table, command sql.AlterCommand) bool {
	declared, existing := command.Column, findDeclaredColumn(table, command.Column.Name)
	switch {
	case declared.Fields != nil:
		return !slices.ContainsFunc(declared.Fields, func(field sql.ColumnDefinition) bool {
			stored := table.FindColumn(field.Name)
			return stored == nil || !stored.Type.Equal(field.Type)
		})
	case existing == nil && listNestedFields(table, declared.Name) != nil:
		return false
	case command.Kind == sql.RenameColumn && existing == nil:
		renamed := table.FindInsertedColumn(declared.Name)
		return command.Conditional || renamed != nil && renamed.Name == command.NewName || renamed == nil && table.FindAlias(command.NewName) >= 0
	case existing == nil:
		return command.Kind == sql.DropColumn || (command.Kind == sql.CommentColumn || command.Kind == sql.ModifyColumn) && command.Conditional
	case command.Kind == sql.ModifyColumn && command.RemovedProperty != "":
		return removeProperty(new(*existing), command.RemovedProperty) != nil
	case command.Kind == sql.ModifyColumn:
		isChanged, err := alterDefinition(new(*table), command)
		return !isChanged && err == nil
	case command.Kind != sql.AddColumn:
		return command.Kind == sql.CommentColumn && declared.Comment == existing.Comment
	case existing.DefaultKind == schema.AliasKind:
		return (declared.Type == nil || declared.Type.Equal(existing.Type)) && (declared.Default == nil || hasEqualDefault(declared, existing))
	case command.Conditional && existing.ID < cmp.Or(table.Deduplication.FirstAddedColumnID, table.NextColumnID):
		return true // Both tables were created with the column.
	}
	return (declared.Type == nil || declared.Type.Equal(existing.Type)) && (declared.Default == nil || hasEqualDefault(declared, existing)) &&
		hasDeclaredPosition(table, existing.ID, command)
}

// hasDeclaredPosition reports whether the column id is where an ADD COLUMN command puts it. Later columns do not count.
func hasDeclaredPosition(table *schema.Table, id schema.ColumnID, command sql.AlterCommand) bool {
	columns := slices.DeleteFunc(ListDeclaredColumns(table), func(c schema.Column) bool { return (c.ID > id || c.ID == 0) && c.Name != command.After })
	return hasPosition(columns, id, command)
}

func newDistributedError(action string, target *schema.Table) error {
	return errcode.New(errcode.NotImplemented, "%s on a Distributed table does not change its target; to change that, run it on %s",
		action, GetName(target))
}
