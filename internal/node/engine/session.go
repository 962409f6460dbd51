package engine

import (
	"context"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/config/auth"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/ingest"
	"lodestone.example/lodestone.git/internal/statements/query"
)

// Session is the state of one client connection or HTTP request. One goroutine uses it at a time.
type Session struct {
	User       auth.User
	Database   string // Empty means the database default.
	Settings   settings.Settings
	Parameters map[string]string // The values of {name:Type}.
	// QueryID, QueryText and ClientAddress describe the current statement in system.processes.
	QueryID, QueryText, ClientAddress string
	// Origin is set for an insert that another node has received and relayed.
	Origin *ingest.Origin
	// OnStart, if not nil, is called before the WriteHeader of a query. stale says whether the result can lack
	// acknowledged inserts.
	OnStart func(stale bool)
	// OnProgress, if not nil, is called on another goroutine after each ProgressInterval of Execute, with the counts so far.
	// It never runs concurrently with OnStart or with a method of the output.
	OnProgress       func(Result)
	ProgressInterval time.Duration
	// InterruptOutput, if not nil, makes a blocked write to the client fail. Another goroutine calls it.
	InterruptOutput func()
	OutputSlot      *query.OutputSlot // See query.Request.

	// ParseQuery sets these for a long query.
	admission   query.Admission
	releaseTree func()
}

// ReleaseQuery returns the memory that ParseQuery has reserved, if any. Call it once, when the statement has ended.
func (s *Session) ReleaseQuery() {
	if s.releaseTree != nil {
		s.releaseTree()
	}
}

// maxUnadmittedQueryBytes of a query take about as long to parse as to receive and refuse.
const maxUnadmittedQueryBytes = 4 << 10

// IsQuery reports whether the statement that begins with text is a SELECT.
func IsQuery(text string) bool {
	word := sql.GetFirstWord(strings.TrimLeft(text, "( \t\r\n"))
	return strings.EqualFold(word, "SELECT") || strings.EqualFold(word, "WITH")
}

// ParseQuery parses a text that satisfies IsQuery. A long one is admitted first, and can be refused. session must serve only this statement,
// and needs ReleaseQuery.
func (e *Engine) ParseQuery(ctx context.Context, session *Session, text string) (statement sql.Statement, err error) {
	parse := func() (err error) {
		statement, err = sql.ParseWithParameters(text, session.Parameters)
		return err
	}
	if len(text) > maxUnadmittedQueryBytes {
		session.admission, session.releaseTree, err = e.executor.AdmitAndParse(ctx, session.User.Name, text, parse)
	} else {
		err = parse()
	}
	return statement, err
}

// GetSettings returns the settings of the session with the SETTINGS clause of statement applied.
func (s *Session) GetSettings(statement sql.Statement) (settings.Settings, error) {
	result := s.Settings
	assignments := statement.GetOptions().Settings
	if create, ok := statement.(*sql.CreateTable); ok {
		for _, setting := range create.TableSettings {
			if settings.IsKnown(setting.Name) {
				assignments = append([]sql.Setting{setting}, assignments...)
			}
		}
	}
	for _, setting := range assignments {
		if err := result.Set(setting.Name, setting.Value); err != nil {
			return result, err
		}
	}
	return result, nil
}

// maxSessionSettingBytes bounds the values that SET keeps in a session.
const maxSessionSettingBytes = 64 << 10

func (s *Session) replaceSettings(values settings.Settings) error {
	if sizeBytes := values.MeasureChangedValues(); sizeBytes > maxSessionSettingBytes {
		return errcode.New(errcode.BadArguments, "the settings of the session would have %d bytes, and the limit is %d; "+
			"send a longer value with each statement", sizeBytes, maxSessionSettingBytes)
	}
	s.Settings = values
	return nil
}

// authorize checks that the session may run statement, and returns its execution.
func (e *Engine) authorize(session *Session, statement sql.Statement) (*execution, error) {
	role, action := getRequiredRole(statement)
	if err := session.User.RequireRole(role, action); err != nil {
		return nil, err
	}
	statementSettings, err := session.GetSettings(statement)
	if err != nil {
		return nil, err
	}
	if role > auth.ReadOnly && statementSettings.Readonly != 0 {
		return nil, errcode.New(errcode.Readonly, "cannot run %s with readonly = %d; over HTTP, a GET request is read-only",
			action, statementSettings.Readonly)
	}
	if err := checkStatementSize(statement, session.QueryText, statementSettings.MaxQueryBytes); err != nil {
		return nil, err
	}
	if statementSettings.GetTimeZone() != "" && role == auth.Admin && canHaveTimeValue(statement) {
		return nil, errcode.New(errcode.NotImplemented, "this statement reads its values in UTC, so it is not supported with session_timezone; add SETTINGS session_timezone = ''")
	}
	return &execution{Engine: e, session: session, settings: statementSettings, isWrite: role > auth.ReadOnly}, nil
}

// canHaveTimeValue reports whether an admin's statement can select stored rows by a value, such as that of a partition.
func canHaveTimeValue(statement sql.Statement) bool {
	switch node := statement.(type) {
	case *sql.CreateDatabase, *sql.DropDatabase, *sql.CreateTable, *sql.CreateView, *sql.CreateNamedQuery, *sql.DropTable, *sql.Rename, *sql.Truncate:
		return false
	case *sql.Backup:
		return slices.ContainsFunc(node.Elements, func(element sql.BackupElement) bool { return element.Partitions != nil })
	case *sql.System:
		return node.Partition.Value != nil
	case *sql.Optimize:
		return node.Partition.Value != nil
	case *sql.AlterTable:
		kinds := []sql.AlterKind{sql.AddColumn, sql.DropColumn, sql.CommentColumn, sql.ModifyComment, sql.RenameColumn, sql.ModifyColumn, sql.ModifySetting, sql.ResetSetting}
		return slices.ContainsFunc(node.Commands, func(command sql.AlterCommand) bool { return !slices.Contains(kinds, command.Kind) })
	}
	return true
}

func checkStatementSize(statement sql.Statement, text string, limitBytes uint64) error {
	sizeBytes := len(text)
	switch node := statement.(type) {
	case *sql.Set: // A session must be able to raise its limit again.
		return nil
	case *sql.Insert:
		sizeBytes = node.DataOffset
	}
	if limitBytes != 0 && uint64(sizeBytes) > limitBytes {
		return errcode.New(errcode.SyntaxError, "the statement has %d bytes, more than max_query_size = %d", sizeBytes, limitBytes)
	}
	return nil
}

// getRequiredRole returns the least role that may run statement, and the name of the statement for errors.
func getRequiredRole(statement sql.Statement) (auth.Role, string) {
	switch node := statement.(type) {
	case *sql.Select, *sql.Show, *sql.ShowCreate, *sql.Describe, *sql.Explain, *sql.Exists, *sql.Use, *sql.Set, *sql.KillQuery:
		return auth.ReadOnly, "a query" // KILL QUERY finds only the queries that the user can see.
	case *sql.Insert:
		return auth.ReadWrite, "INSERT"
	case *sql.System:
		if node.Kind == sql.SyncReplica { // It only waits, and a reader runs it before a report.
			return auth.ReadOnly, "SYSTEM " + string(node.Kind)
		}
		return auth.Admin, "SYSTEM " + string(node.Kind)
	case *sql.Optimize:
		return auth.Admin, "OPTIMIZE"
	case *sql.Backup:
		return auth.Admin, "BACKUP or RESTORE"
	case *sql.CheckTable:
		return auth.Admin, "CHECK TABLE"
	}
	return auth.Admin, "DDL"
}
