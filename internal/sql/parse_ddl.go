package sql

import (
	"cmp"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

func (p *parser) parseCreate() Statement {
	switch orReplace := p.accept("OR REPLACE"); {
	case p.accept("TABLE"):
		return p.parseCreateTable(orReplace)
	case p.accept("VIEW"):
		return p.parseCreatePlainView(orReplace)
	case p.accept("DICTIONARY"):
		return p.parseCreateDictionary(orReplace)
	case orReplace:
		p.refuseKeywords("CREATE OR REPLACE ")
	case p.accept("DATABASE"):
		return p.parseCreateDatabase()
	case p.accept("MATERIALIZED VIEW"):
		return p.parseCreateView()
	}
	p.refuse("CREATE ", "TEMPORARY TABLE", "TEMPORARY VIEW", "LIVE VIEW", "WINDOW VIEW", "USER", "ROLE", "INDEX", "FUNCTION")
	p.failExpected("DATABASE, TABLE, VIEW, MATERIALIZED VIEW or DICTIONARY")
	return &CreateTable{}
}

func (p *parser) parseCreateDatabase() *CreateDatabase {
	statement := &CreateDatabase{IfNotExists: p.accept("IF NOT EXISTS"), Name: p.parseDatabaseName()}
	p.acceptOnCluster()
	if start := p.token.start; p.accept("ENGINE") {
		// Every database is replicated, so these three engines mean the same.
		if engine := p.parseEngine(); engine.Name != "Atomic" && engine.Name != "Ordinary" && engine.Name != "Replicated" {
			p.failAt(start, errcode.NotImplemented, "the database engine %.100s is not supported", engine.Name)
		}
	}
	if p.accept("COMMENT") {
		statement.Comment = p.parseString()
	}
	return statement
}

func (p *parser) parseEngine() *Function {
	p.accept("=")
	engine := &Function{Name: p.parseName("an engine name")}
	if p.accept("(") {
		engine.Arguments = p.parseElements(")")
	}
	return engine
}

func (p *parser) parseCreateTable(orReplace bool) *CreateTable {
	statement := &CreateTable{OrReplace: orReplace, IfNotExists: !orReplace && p.accept("IF NOT EXISTS"), Table: p.parseTableName()}
	p.refuse("CREATE TABLE with ", "UUID")
	p.acceptOnCluster()
	if p.accept("(") {
		p.parseTableElements(statement)
	}
	for !p.isAtTableQuery() && p.parseTableClause(statement) {
		continue
	}
	if statement.As == nil && p.isAtTableQuery() {
		if statement.IsEmpty = p.accept("EMPTY"); p.token.is("COMMENT") {
			statement.Comment = p.parseOptionalComment()
		}
		p.expect("AS")
		statement.Select = p.parseOutermostSelect()
		statement.Comment = cmp.Or(p.parseOptionalComment(), statement.Comment)
	}
	return statement
}

func (p *parser) isAtTableQuery() bool {
	return p.token.is("EMPTY") || p.isAt("AS SELECT") || p.isAt("AS WITH") || p.isAt("AS (")
}

func (p *parser) parseTableElements(statement *CreateTable) {
	for !p.token.is(")") {
		next := p.peek()
		isColumn := !next.isName() || p.isTypeName(next)
		if !isColumn {
			p.refuse("a table's ", "CONSTRAINT")
		}
		if (!isColumn || p.isAtProjectionQuery()) && p.accept("PROJECTION") {
			statement.Projections = append(statement.Projections, p.parseProjectionDefinition())
		} else if (!isColumn || p.isAtIndexDefinition()) && p.accept("INDEX") {
			statement.Indexes = append(statement.Indexes, p.parseIndexDefinition())
		} else if p.accept("PRIMARY KEY") {
			statement.PrimaryKey = p.parseExpression()
		} else {
			statement.addColumn(p.parseTableColumn())
			p.refuse("a column's ", "PRIMARY KEY")
		}
		if !p.accept(",") {
			break
		}
	}
	p.expect(")")
}

// isTypeName reports whether a type starts at t. It tells a column named index from an index.
func (p *parser) isTypeName(t token) bool {
	_, err := column.ParseType(t.text)
	return !errcode.Is(err, errcode.UnknownType)
}

// parseTableClause parses one clause after the columns, and reports whether there was one.
func (p *parser) parseTableClause(statement *CreateTable) bool {
	p.refuse("CREATE TABLE ", "CLONE AS")
	switch {
	case statement.As == nil && statement.Columns == nil && p.accept("AS"):
		source := p.parseTableName()
		statement.As = &source
		if p.token.is("(") {
			p.failUnsupported("CREATE TABLE AS a table function")
		}
	case statement.Engine == nil && p.accept("ENGINE"):
		statement.Engine = p.parseEngine()
	case statement.PartitionBy == nil && p.accept("PARTITION BY"):
		statement.PartitionBy = p.parseExpression()
	case statement.OrderBy == nil && p.accept("ORDER BY"):
		statement.OrderBy = p.parseExpression()
		p.refuse("a sort key with ", "DESC")
	case statement.PrimaryKey == nil && p.accept("PRIMARY KEY"):
		statement.PrimaryKey = p.parseExpression()
	case statement.SampleBy == nil && p.accept("SAMPLE BY"):
		statement.SampleBy = p.parseExpression()
	case statement.TTL == nil && p.accept("TTL"):
		statement.TTL = p.parseTTL()
	case statement.TableSettings == nil && p.accept("SETTINGS"):
		statement.TableSettings = p.parseSettings()
	case p.accept("COMMENT"):
		statement.Comment = p.parseString()
	default:
		return false
	}
	return true
}

func (p *parser) parseTTL() Expression {
	expression := p.parseExpression()
	p.accept("DELETE")
	p.refuse("TTL ... ", "TO DISK", "TO VOLUME", "RECOMPRESS", "WHERE", "GROUP BY")
	if next := p.peek(); p.token.is(",") && !next.isIn(alterKeywords) {
		p.failUnsupported("a TTL with several rules")
	}
	return expression
}

var alterKeywords = newKeywordSet("ADD DROP COMMENT MODIFY REMOVE MATERIALIZE RENAME RESET")

var columnKeywords = newKeywordSet("DEFAULT MATERIALIZED ALIAS EPHEMERAL")

func (p *parser) parseColumnDefinition() ColumnDefinition {
	definition := ColumnDefinition{Name: p.parseColumnName()}
	if p.parseColumnProperties(&definition, !p.token.isIn(columnKeywords)); definition.DefaultKind == schema.AliasKind {
		p.failUnsupported("an ALIAS column of a view or a dictionary")
	}
	return definition
}

// parseColumnProperties parses what follows the name of a column.
func (p *parser) parseColumnProperties(definition *ColumnDefinition, hasType bool) {
	if hasType {
		definition.Type, definition.SimpleFunction = p.parseColumnType()
	}
	for {
		p.refuse("a column with ", "EPHEMERAL", "TTL", "STATISTICS", "AUTO_INCREMENT")
		switch {
		case definition.Default == nil && (p.token.is("DEFAULT") || p.token.is("MATERIALIZED") || p.token.is("ALIAS")):
			definition.DefaultKind = acceptAny(p, schema.Default, schema.Materialized, schema.AliasKind)
			definition.Default = p.parseExpression()
		case p.accept("COMMENT"):
			definition.Comment = p.parseString()
		case p.accept("CODEC"):
			definition.Codec = p.parseParenthesizedText()
		default:
			return
		}
	}
}

func (p *parser) parseColumnType() (t *column.Type, simpleFunction string) {
	start := p.token.start
	name := p.parseTypeName()
	if p.accept("NULL") {
		name = "Nullable(" + name + ")"
	}
	t, err := column.ParseType(name)
	if err != nil {
		p.failAt(start, errcode.Get(err), "%v", err)
	} else if p.accept("NOT NULL") && t.Nullable {
		p.failAt(start, errcode.SyntaxError, "Syntax error: NOT NULL contradicts the type %s", t)
	}
	simpleFunction = column.FindSimpleFunction(name)
	if strings.Count(strings.ToLower(name), "simpleaggregatefunction(") > min(len(simpleFunction), 1) {
		p.failAt(start, errcode.NotImplemented, "a SimpleAggregateFunction within another type is not supported")
	}
	return t, simpleFunction
}

func (p *parser) parseDrop() Statement {
	defer func() {
		p.acceptOnCluster()
		acceptAny(p, "SYNC", "NO DELAY")
	}()
	if p.accept("DATABASE") {
		return &DropDatabase{IfExists: p.accept("IF EXISTS"), Name: p.parseDatabaseName()}
	}
	kind := acceptAny(p, "TABLE", "VIEW", "DICTIONARY")
	if kind == "" {
		p.refuseKeywords("DROP ")
	}
	statement := &DropTable{IsView: kind == "VIEW", IsDictionary: kind == "DICTIONARY", IfExists: p.accept("IF EXISTS")}
	p.refuse("DROP TABLE ", "IF EMPTY")
	statement.Tables = parseList(p, p.parseTableName)
	return statement
}

func (p *parser) parseAlter() *AlterTable {
	if !p.accept("TABLE") {
		p.refuseKeywords("ALTER ")
	}
	statement := &AlterTable{Table: p.parseTableName()}
	p.acceptOnCluster()
	statement.Commands = parseList(p, func() AlterCommand {
		if !p.accept("(") {
			return p.parseAlterCommand()
		}
		defer p.expect(")")
		return p.parseAlterCommand()
	})
	return statement
}

func (p *parser) parseAlterCommand() AlterCommand {
	command := AlterCommand{Kind: acceptAny(p, AddColumn, DropColumn, CommentColumn, ModifyTTL, RemoveTTL, ModifyComment,
		DropPartition, DetachPartition, AttachPartition, Freeze, Unfreeze, AttachBackup, ModifyQuery, AddProjection, DropProjection, MaterializeProjection,
		AddShards, MoveStream, SkipStream, ResumeStreams, ForgetBackupDestination, RenameColumn, ModifyColumn, ModifySetting, ResetSetting, ReplacePartition,
		AddIndex, DropIndex, MaterializeIndex, ModifySampleBy, RemoveSampleBy, SuspendRestoredDeletes, RepeatRestoredDeletes, ForgetRestoredDeletes)}
	switch command.Kind {
	case AddIndex, DropIndex, MaterializeIndex:
		p.parseIndexCommand(&command)
	case ModifySampleBy:
		command.SampleBy = p.parseExpression()
	case RenameColumn, ModifyColumn, ModifySetting, ResetSetting:
		p.parseModifyCommand(&command)
	case ModifyQuery:
		command.Query = p.parseSelect()
	case AddProjection, DropProjection, MaterializeProjection:
		p.parseProjectionCommand(&command)
	case AddColumn:
		command.Conditional = p.accept("IF NOT EXISTS")
		command.Column = p.parseTableColumn()
		if command.First = p.accept("FIRST"); !command.First && p.accept("AFTER") {
			command.After = p.parseColumnName()
		}
	case DropColumn, CommentColumn:
		command.Conditional = p.accept("IF EXISTS")
		command.Column.Name = p.parseColumnName()
		if command.Kind == CommentColumn {
			command.Column.Comment = p.parseString()
		}
	case ModifyTTL:
		command.TTL = p.parseTTL()
	case RemoveTTL, RemoveSampleBy, ResumeStreams, SuspendRestoredDeletes, RepeatRestoredDeletes, ForgetRestoredDeletes:
	case AddShards:
		p.parseShardCount(&command)
	case MoveStream, SkipStream:
		p.parseStreamTarget(&command)
	case ForgetBackupDestination:
		command.BackupName = p.parseString()
	case AttachBackup:
		command.BackupName = p.parseString()
		if p.token.is("PARTITION") {
			command.LoadedPartitions = parseList(p, func() Partition {
				p.expect("PARTITION")
				return p.parsePartition()
			})
		}
	case ModifyComment:
		command.Comment = p.parseString()
	case DropPartition, DetachPartition, AttachPartition:
		command.Partition = p.parsePartition()
		p.refuse(string(command.Kind)+" ... ", "FROM")
	case ReplacePartition:
		command.Partition = p.parsePartition()
		p.expect("FROM")
		command.Source = p.parseTableName()
	case Freeze, Unfreeze:
		command.Partition = p.parseOptionalPartition()
		if command.Kind == Unfreeze || p.token.is("WITH") {
			p.expect("WITH NAME")
			command.BackupName = p.parseString()
		}
	default:
		if p.accept(string(MaterializeTTL)) {
			return p.parseMutationScope(MaterializeTTL)
		}
		if p.accept("DELETE") {
			return p.parseDeleteCommand()
		}
		if p.token.is("UPDATE") {
			p.failUnsupported("a mutation (ALTER TABLE ... UPDATE)")
		}
		p.refuseKeywords("ALTER TABLE ... ")
	}
	return command
}
