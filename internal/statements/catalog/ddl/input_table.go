package ddl

import (
	"cmp"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
)

// An input table has no groups that could refuse a node with an outdated catalog. Each change of it, or of its views, therefore
// raises the fence of the tables that those views write to.

// FindInputTable returns the Null or Kafka table with the given qualified name, or nil.
func (s *State) FindInputTable(name sql.TableName) *Table {
	if table := s.tables[name]; table != nil && table.Definition.IsInput() {
		return table
	}
	return nil
}

func newInputTableError(table *schema.Table) error {
	return errcode.New(errcode.NotImplemented, "the %s table %s stores no rows; use the target of its materialized view", table.Engine, GetName(table))
}

// createInputTable takes the table after AS, or nil.
func (p *planner) createInputTable(name sql.TableName, statement *sql.CreateTable, source *schema.Table) error {
	engine := statement.Engine.Name
	if err := p.FormatVersion.Get().Require(clusterformat.Version4, "ENGINE = "+engine); err != nil {
		return err
	}
	if cmp.Or(statement.TTL, statement.PartitionBy, statement.OrderBy, statement.PrimaryKey) != nil {
		return errcode.New(errcode.BadArguments, "a %s table cannot have TTL, PARTITION BY, ORDER BY or PRIMARY KEY", engine)
	}
	if statement.Aliases != nil {
		return newInputAliasError(engine)
	}
	columns := statement.Columns
	if source != nil {
		inherited, err := inheritDefinition(statement, source)
		if err != nil {
			return err
		}
		columns = inherited.Columns
	}
	definition := &schema.Table{UUID: p.UUID, Database: name.Database, Name: name.Name, NextColumnID: 1, Engine: engine, Comment: statement.Comment}
	for _, declared := range columns {
		if err := insertColumn(definition, len(definition.Columns), declared); err != nil {
			return err
		}
	}
	table, define := &Table{Definition: definition}, defineNullTable
	if engine == schema.KafkaEngine {
		define = defineKafkaTable
	}
	if err := cmp.Or(inferColumnTypes(definition), define(table, statement)); err != nil {
		return err
	}
	p.describeEffect("CREATE TABLE %s ENGINE = %s", name, engine)
	return p.putInputTable(table, &schema.Table{})
}

func newInputAliasError(engine string) error {
	return errcode.New(errcode.NotImplemented, "an ALIAS column is not supported for the engine %s", engine)
}

func defineNullTable(_ *Table, statement *sql.CreateTable) error {
	if len(statement.Engine.Arguments) > 0 || slices.ContainsFunc(statement.TableSettings, func(s sql.Setting) bool { return !settings.IsKnown(s.Name) }) {
		return errcode.New(errcode.BadArguments, "a Null table has no arguments and no settings")
	}
	return nil
}

// putInputTable checks and stores table. previous is empty for a new one.
func (p *planner) putInputTable(table *Table, previous *schema.Table) error {
	definition := table.Definition
	for _, c := range definition.Columns {
		if c.Expression == "" {
			continue
		}
		if definition.Engine == schema.KafkaEngine {
			return errcode.New(errcode.BadArguments, "column %q: a Kafka table has no DEFAULT or MATERIALIZED columns; compute the value in the view", c.Name)
		}
		expression, err := sql.ParseFormattedExpression(c.Expression)
		if err == nil {
			err = requireDeterministic(definition, expression, "column "+sql.QuoteName(c.Name)+" of a Null table must have the same value in a retry")
		}
		if err != nil {
			return err
		}
	}
	p.recordFunctionVersions(definition, previous, false)
	p.putTable(table)
	p.fenceViewTargets(definition.UUID)
	return cmp.Or(validateTable(definition, previous), p.checkDependentViews(definition))
}

func (p *planner) alterInputTable(previous *Table, commands []sql.AlterCommand) error {
	table := previous.clone()
	for _, command := range commands {
		if !slices.Contains([]sql.AlterKind{sql.AddColumn, sql.DropColumn, sql.CommentColumn, sql.ModifyComment}, command.Kind) {
			return newInputTableError(table.Definition)
		}
		if command.Column.DefaultKind == schema.AliasKind {
			return newInputAliasError(table.Definition.Engine)
		}
		isChanged, err := alterDefinition(table.Definition, command)
		if err != nil {
			return err
		}
		if isChanged {
			p.describeCommand(table.Definition, command)
		}
	}
	if table.Definition.Engine == schema.KafkaEngine {
		table.Definition.Deduplication = schema.Deduplication{}
	}
	return p.putInputTable(table, previous.Definition)
}

// defineInputView completes a view whose source is an input table.
func (p *planner) defineInputView(view *schema.Table, statement *sql.CreateView, source, target *schema.Table) error {
	if statement.Populate {
		return errcode.New(errcode.BadArguments, "POPULATE is not supported, because a %s table stores no rows", source.Engine)
	}
	if source.Engine == schema.KafkaEngine {
		if err := p.checkKafkaConsumers(source, target); err != nil {
			return err
		}
	}
	p.fenceViewTargets(source.UUID)
	if fenced := p.fenceTable(view.View.TargetUUID); fenced != nil && source.Engine == schema.NullEngine {
		p.addViewScope(view, source, fenced.Definition)
	}
	return nil
}

// fenceInputViews fences the remaining targets of the dropped views of input tables.
func (p *planner) fenceInputViews() {
	for _, uuid := range p.change.DroppedTables {
		if view := p.state.FindTableByUUID(uuid).Definition.View; view != nil && p.state.FindTableByUUID(view.SourceUUID).Definition.IsInput() {
			if target := p.fenceTable(view.TargetUUID); target != nil {
				p.recordViewScopes(target.Definition)
			}
		}
	}
}

func (p *planner) fenceViewTargets(sourceUUID string) {
	for _, view := range p.state.ListViewsFrom(sourceUUID) {
		p.fenceTable(view.View.TargetUUID)
	}
}
