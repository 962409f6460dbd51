package sql

import (
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// CreateDatabase is CREATE DATABASE.
type CreateDatabase struct {
	Options
	Name        string
	IfNotExists bool
	Comment     string
}

// DropDatabase is DROP DATABASE.
type DropDatabase struct {
	Options
	Name     string
	IfExists bool
}

// ColumnDefinition declares a column.
type ColumnDefinition struct {
	Name           string
	Type           *column.Type // Nil if the default expression determines it.
	SimpleFunction string       // Of a SimpleAggregateFunction.
	DefaultKind    schema.DefaultKind
	Default        Expression
	Comment        string
	Codec          string             // The text between the parentheses of CODEC.
	Fields         []ColumnDefinition // The arrays of a Nested column, which has no Type. Only ADD COLUMN has them.
}

// CreateTable is CREATE TABLE.
type CreateTable struct {
	Options
	Table         TableName
	IfNotExists   bool
	OrReplace     bool
	Select        *Select // AS SELECT.
	IsEmpty       bool    // EMPTY AS SELECT takes only the columns of Select.
	Columns       []ColumnDefinition
	Aliases       []AliasDefinition
	Indexes       []IndexDefinition
	Projections   []ProjectionDefinition
	As            *TableName // The table whose definition is copied.
	Engine        *Function  // Nil without an ENGINE clause.
	PartitionBy   Expression
	OrderBy       Expression
	PrimaryKey    Expression
	SampleBy      Expression
	TTL           Expression
	TableSettings []Setting
	Comment       string
}

// DropTable is DROP TABLE, DROP VIEW or DROP DICTIONARY.
type DropTable struct {
	Options
	Tables       []TableName
	IsView       bool
	IsDictionary bool
	IfExists     bool
}

// Truncate is TRUNCATE TABLE.
type Truncate struct {
	Options
	Table    TableName
	IfExists bool
}

// Partition is PARTITION Value, PARTITION ID 'ID', or PARTITION ALL if both are unset.
type Partition struct {
	Value Expression
	ID    string
}

// AlterKind is the operation of an AlterCommand.
type AlterKind string

// The ALTER TABLE operations, as spelled in SQL.
const (
	AddColumn        AlterKind = "ADD COLUMN"
	DropColumn       AlterKind = "DROP COLUMN"
	CommentColumn    AlterKind = "COMMENT COLUMN"
	RenameColumn     AlterKind = "RENAME COLUMN"
	ModifyColumn     AlterKind = "MODIFY COLUMN"
	ModifySetting    AlterKind = "MODIFY SETTING"
	ResetSetting     AlterKind = "RESET SETTING"
	ModifyTTL        AlterKind = "MODIFY TTL"
	RemoveTTL        AlterKind = "REMOVE TTL"
	ModifyComment    AlterKind = "MODIFY COMMENT"
	DropPartition    AlterKind = "DROP PARTITION"
	DetachPartition  AlterKind = "DETACH PARTITION"
	AttachPartition  AlterKind = "ATTACH PARTITION"
	ReplacePartition AlterKind = "REPLACE PARTITION"
	Freeze           AlterKind = "FREEZE"
	Unfreeze         AlterKind = "UNFREEZE"
	AttachBackup     AlterKind = "ATTACH BACKUP" // Loads a frozen copy. ClickHouse has no such command.

	DeleteRows     AlterKind = "DELETE" // Also DELETE FROM.
	MaterializeTTL AlterKind = "MATERIALIZE TTL"

	ModifyQuery           AlterKind = "MODIFY QUERY"
	AddProjection         AlterKind = "ADD PROJECTION"
	DropProjection        AlterKind = "DROP PROJECTION"
	MaterializeProjection AlterKind = "MATERIALIZE PROJECTION"
)

// AlterCommand is one operation of ALTER TABLE.
type AlterCommand struct {
	Kind AlterKind
	// Column is complete for AddColumn. DropColumn and RenameColumn set Name, CommentColumn also Comment, and ModifyColumn what changes.
	Column           ColumnDefinition
	NewName          string         // RenameColumn.
	RemovedProperty  ColumnProperty // ModifyColumn.
	Settings         []Setting      // ModifySetting, and without values ResetSetting.
	Conditional      bool           // IF EXISTS or IF NOT EXISTS.
	First            bool
	After            string
	TTL              Expression
	Condition        Expression // DeleteRows.
	Comment          string     // ModifyComment.
	Partition        Partition
	Source           TableName            // ReplacePartition.
	LoadedPartitions []Partition          // AttachBackup.
	Projection       ProjectionDefinition // Only AddProjection sets more than its Name.
	Index            IndexDefinition      // Only AddIndex sets more than its Name.
	SampleBy         Expression           // ModifySampleBy.
	Query            *Select              // ModifyQuery.
	BackupName       string               // Freeze, Unfreeze and AttachBackup. The destination of ForgetBackupDestination.
	Stream           string               // MoveStream and SkipStream.
	Target           uint64               // The shard of MoveStream, the offset of SkipStream, or the shard count of AddShards or 0.
}

// AlterTable is ALTER TABLE.
type AlterTable struct {
	Options
	Table    TableName
	Commands []AlterCommand
}

// Optimize is OPTIMIZE TABLE.
type Optimize struct {
	Options
	Table     TableName
	Partition Partition
	Final     bool
}

// CheckTable is CHECK TABLE.
type CheckTable struct {
	Options
	Table     TableName
	Partition Partition
}

// SystemKind is the operation of a SYSTEM statement.
type SystemKind string

// The SYSTEM operations, as spelled in SQL.
const (
	RestoreReplica SystemKind = "RESTORE REPLICA"
	RestartReplica SystemKind = "RESTART REPLICA"
	SyncReplica    SystemKind = "SYNC REPLICA"
	DropReplica    SystemKind = "DROP REPLICA"
	StopMerges     SystemKind = "STOP MERGES"
	StartMerges    SystemKind = "START MERGES"

	ReloadDictionary   SystemKind = "RELOAD DICTIONARY"
	ReloadDictionaries SystemKind = "RELOAD DICTIONARIES"
	FlushLogs          SystemKind = "FLUSH LOGS"
)

// System is a SYSTEM statement.
type System struct {
	Options
	Kind SystemKind
	// Table has an empty Name for all tables, or for all tables of Table.Database if that is set.
	Table     TableName
	Replica   string    // DropReplica.
	Partition Partition // StopMerges and StartMerges.
}

// ShowKind is the subject of a SHOW statement.
type ShowKind string

// The subjects of SHOW, as spelled in SQL.
const (
	ShowDatabases   ShowKind = "DATABASES"
	ShowTables      ShowKind = "TABLES"
	ShowProcessList ShowKind = "PROCESSLIST"
	ShowSettings    ShowKind = "SETTINGS"
	ShowFunctions   ShowKind = "FUNCTIONS"
	ShowClusters    ShowKind = "CLUSTERS"
)

// Show is a SHOW statement that lists objects.
type Show struct {
	Options
	Kind     ShowKind
	Database string     // SHOW TABLES FROM.
	Where    Expression // [NOT] [I]LIKE parses to a condition on the column name.
	Limit    Expression
}

// ShowCreate is SHOW CREATE TABLE, or SHOW CREATE DATABASE if Table.Name is empty.
type ShowCreate struct {
	Options
	Table TableName
}

// Describe is DESCRIBE TABLE.
type Describe struct {
	Options
	Source *TableSource
}

// Explain is EXPLAIN [PLAN] SELECT.
type Explain struct {
	Options
	Select *Select
}

// Exists is EXISTS TABLE, or EXISTS DATABASE if Table.Name is empty.
type Exists struct {
	Options
	Table TableName
}

// Use is USE database.
type Use struct {
	Options
	Database string
}

// Set is SET name = value, .... The assignments are in Options.Settings.
type Set struct {
	Options
}

// KillQuery is KILL QUERY WHERE condition.
type KillQuery struct {
	Options
	Where Expression // Over system.processes.
	Sync  bool       // Wait until the queries have stopped.
	Test  bool       // Only list the queries.
}
