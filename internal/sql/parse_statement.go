package sql

import (
	"fmt"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// unsupportedStatements are the first words of ClickHouse's other statements.
var unsupportedStatements = newKeywordSet(`ATTACH BEGIN COMMIT DETACH GRANT MOVE REPLACE
	REVOKE ROLLBACK UNDROP WATCH`)

func (p *parser) parseStatement() Statement {
	if p.accept("INSERT") {
		return p.parseInsert()
	}
	statement := p.parseStatementBody()
	statement.GetOptions().Cluster = p.cluster
	p.parseOptions(statement.GetOptions())
	return statement
}

func (p *parser) parseStatementBody() Statement {
	switch {
	case p.isAtSelect() || p.token.is("("):
		return p.parseOutermostSelect()
	case p.accept("CREATE"):
		return p.parseCreate()
	case p.accept("DROP"):
		return p.parseDrop()
	case p.accept("ALTER"):
		return p.parseAlter()
	case p.accept("RENAME"):
		return p.parseRename(false)
	case p.accept("EXCHANGE"):
		return p.parseRename(true)
	case p.accept("TRUNCATE"):
		return p.parseTruncate()
	case p.accept("OPTIMIZE"):
		return p.parseOptimize()
	case p.accept("CHECK"):
		p.refuse("CHECK ", "ALL TABLES")
		p.expect("TABLE")
		return &CheckTable{Table: p.parseTableName(), Partition: p.parseOptionalPartition()}
	case p.accept("SYSTEM"):
		if statement := p.parseSystemKafka(); statement != nil {
			return statement
		}
		return p.parseSystem()
	case p.accept("SHOW"):
		return p.parseShow()
	case p.accept("DESCRIBE") || p.accept("DESC"):
		return p.parseDescribe()
	case p.accept("EXPLAIN"):
		return p.parseExplain()
	case p.accept("EXISTS"):
		return &Exists{Table: p.parseObjectName()}
	case p.accept("USE"):
		return &Use{Database: p.parseDatabaseName()}
	case p.accept("SET"):
		return &Set{Options{Settings: p.parseSettings()}}
	case p.accept("KILL"):
		return p.parseKill()
	case p.accept("BACKUP"):
		return p.parseBackup(false)
	case p.accept("RESTORE"):
		return p.parseBackup(true)
	case p.accept("DELETE"):
		return p.parseDelete()
	case p.token.is("UPDATE"):
		p.failUnsupported("a mutation (UPDATE)")
	case p.token.isIn(unsupportedStatements):
		p.failUnsupported(strings.ToUpper(p.token.text))
	case p.token.kind == tokenEnd:
		p.fail(errcode.SyntaxError, "Empty query")
	}
	p.failExpected("a statement, such as SELECT or INSERT")
	return &Set{}
}

// acceptKeywordBeforeName consumes keyword unless it is itself the name, as in TRUNCATE table.
func (p *parser) acceptKeywordBeforeName(keyword string) bool {
	next := p.peek()
	return (next.isName() || next.is("{")) && p.accept(keyword)
}

// parseObjectName parses DATABASE name, or [TABLE | VIEW | DICTIONARY] name.
func (p *parser) parseObjectName() TableName {
	if p.acceptKeywordBeforeName("DATABASE") {
		return TableName{Database: p.parseDatabaseName()}
	}
	_ = p.acceptKeywordBeforeName("TABLE") || p.acceptKeywordBeforeName("VIEW") || p.acceptKeywordBeforeName("DICTIONARY")
	return p.parseTableName()
}

// acceptOnCluster consumes the statement's ON CLUSTER clause, if it is next.
func (p *parser) acceptOnCluster() {
	if p.cluster != "" || !p.accept("ON CLUSTER") {
		return
	}
	if p.token.kind == tokenString && p.token.text != "" {
		p.cluster = p.advance().text
	} else {
		p.cluster = p.parseName("a cluster name")
	}
}

func (p *parser) parseInsert() *Insert {
	p.expect("INTO")
	p.acceptKeywordBeforeName("TABLE")
	if p.token.is("FUNCTION") && p.scanAfter(p.peek()).is("(") {
		p.failUnsupported("INSERT INTO FUNCTION")
	}
	insert := &Insert{Table: p.parseTableName(), DataOffset: len(p.text)}
	if !p.accept("( * )") && p.token.is("(") && !p.isAt("( SELECT") {
		insert.Columns = p.parseColumnNames()
	}
	p.refuse("INSERT ", "FROM INFILE")
	if p.accept("SETTINGS") {
		insert.Settings = p.parseSettings()
	}
	switch {
	case p.token.is("VALUES"):
		insert.Format, insert.DataOffset = "Values", findData(p.text, p.token.end)
	case p.accept("FORMAT"):
		if !p.token.isName() {
			p.failExpected("a format name")
		}
		insert.Format, insert.DataOffset = p.token.text, findData(p.text, p.token.end)
		p.checkTextAfterFormat()
	case p.isAtSelect() || p.token.is("("):
		insert.Select = p.parseOutermostSelect()
		insert.Settings = append(insert.Settings, insert.Select.Settings...)
		var trailing Options
		p.parseOptions(&trailing)
		insert.Settings = append(insert.Settings, trailing.Settings...)
	default:
		if p.accept(";"); p.token.kind != tokenEnd {
			p.failExpected("VALUES, FORMAT or SELECT")
		}
	}
	return insert
}

func (p *parser) parseTruncate() *Truncate {
	p.refuse("TRUNCATE ", "DATABASE", "ALL TABLES")
	p.acceptKeywordBeforeName("TABLE")
	statement := &Truncate{IfExists: p.accept("IF EXISTS"), Table: p.parseTableName()}
	p.acceptOnCluster()
	p.accept("SYNC")
	return statement
}

func (p *parser) parseOptimize() *Optimize {
	p.expect("TABLE")
	statement := &Optimize{Table: p.parseTableName()}
	p.acceptOnCluster()
	statement.Partition = p.parseOptionalPartition()
	statement.Final = p.accept("FINAL")
	p.refuse("OPTIMIZE ", "DEDUPLICATE", "CLEANUP")
	return statement
}

func (p *parser) parseOptionalPartition() Partition {
	if p.token.is("PART") {
		p.failUnsupported("an operation on one PART")
	}
	if !p.accept("PARTITION") {
		return Partition{}
	}
	return p.parsePartition()
}

// parsePartition parses what follows the keyword PARTITION.
func (p *parser) parsePartition() Partition {
	switch {
	case p.accept("ALL"):
		return Partition{}
	case p.accept("ID"):
		if p.token.kind == tokenString && p.token.text == "" {
			p.fail(errcode.BadArguments, "the partition ID is empty")
		}
		return Partition{ID: p.parseString()}
	}
	first := p.token
	value := p.parseExpression()
	if call, isCall := value.(*Function); isCall && first.kind == tokenNumber && (call.Name == "minus" || call.Name == "divide") {
		p.failAt(first.start, errcode.SyntaxError, "Syntax error: the partition is an arithmetic expression; write a date in quotes")
	}
	return Partition{Value: value}
}

func (p *parser) parseSystem() *System {
	if kind := acceptAny(p, ReloadDictionaries, FlushLogs); kind != "" {
		p.acceptOnCluster()
		_ = kind == FlushLogs && (p.accept("query_log") || p.accept("system . query_log"))
		return &System{Kind: kind}
	}
	statement := &System{Kind: acceptAny(p, ReloadDictionary, RestoreReplica, RestartReplica, SyncReplica, DropReplica, StopMerges, StartMerges)}
	allowsAllTables := statement.Kind == StopMerges || statement.Kind == StartMerges
	if statement.Kind == "" {
		if !p.accept("RESTART REPLICAS") {
			p.refuseKeywords("SYSTEM ")
		}
		statement.Kind, allowsAllTables = RestartReplica, true
	}
	p.acceptOnCluster()
	switch {
	case statement.Kind == DropReplica:
		statement.Replica = p.parseString()
		p.refuse("SYSTEM DROP REPLICA ", "FROM ZKPATH", "FROM SHARD")
		if p.accept("FROM") {
			statement.Table = p.parseObjectName()
		}
	case !allowsAllTables || p.token.is("{") || p.token.isName() && !p.token.is("SETTINGS") && !p.token.is("FORMAT"):
		statement.Table = p.parseTableName()
		if allowsAllTables {
			statement.Partition = p.parseOptionalPartition()
		}
	}
	p.acceptOnCluster()
	if statement.Kind == SyncReplica {
		acceptAny(p, "STRICT", "LIGHTWEIGHT", "PULL")
	}
	return statement
}

func (p *parser) parseShow() Statement {
	if p.accept("CREATE") {
		return &ShowCreate{Table: p.parseObjectName()}
	}
	p.accept("FULL")
	statement := &Show{Kind: acceptAny(p, ShowDatabases, ShowTables, ShowProcessList, ShowSettings, ShowFunctions, ShowClusters)}
	if statement.Kind == "" {
		p.refuseKeywords("SHOW ")
	}
	if statement.Kind == ShowTables && acceptAny(p, "FROM", "IN") != "" {
		statement.Database = p.parseDatabaseName()
	}
	for _, operator := range binaryOperators {
		if strings.HasSuffix(operator.phrase, "LIKE") && statement.Where == nil && p.accept(operator.phrase) {
			statement.Where = NewCall(operator.function, NewIdentifier("name"), &Literal{Value: p.parseString()})
		}
	}
	statement.Where = And(statement.Where, p.parseClause("WHERE"))
	statement.Limit = p.parseClause("LIMIT")
	return statement
}

func (p *parser) parseDescribe() *Describe {
	if p.isAt("TABLE (") {
		p.advance()
	}
	p.acceptKeywordBeforeName("TABLE")
	if p.isAtSelect() {
		return &Describe{Source: &TableSource{Select: p.parseOutermostSelect()}}
	}
	return &Describe{Source: p.parseTableSource()}
}

func (p *parser) parseExplain() *Explain {
	p.refuse("EXPLAIN ", "AST", "SYNTAX", "QUERY TREE", "PIPELINE", "ESTIMATE", "ANALYZE", "TABLE OVERRIDE")
	p.accept("PLAN")
	if p.token.isName() && p.peek().is("=") {
		p.failUnsupported(fmt.Sprintf("the option %.100s of EXPLAIN", p.token.text))
	}
	if p.token.kind == tokenWord && !p.isAtSelect() {
		p.failUnsupported("EXPLAIN of a statement other than SELECT")
	}
	statement := &Explain{Select: p.parseSelect()}
	statement.Settings, statement.Select.Settings = statement.Select.Settings, nil
	return statement
}

func (p *parser) parseKill() *KillQuery {
	if !p.accept("QUERY") {
		p.refuseKeywords("KILL ")
	}
	statement := &KillQuery{}
	p.acceptOnCluster()
	p.expect("WHERE")
	statement.Where = p.parseExpression()
	mode := acceptAny(p, "SYNC", "ASYNC", "TEST")
	statement.Sync, statement.Test = mode == "SYNC", mode == "TEST"
	return statement
}
