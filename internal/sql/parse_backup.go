package sql

import (
	"slices"
	"strconv"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// ForgetBackupDestination is ALTER TABLE t FORGET BACKUP DESTINATION 'name'. ClickHouse has no such command.
const ForgetBackupDestination AlterKind = "FORGET BACKUP DESTINATION"

// The commands for the deletes that have followed the backup of a restored table. ClickHouse has none of them.
const (
	SuspendRestoredDeletes AlterKind = "SUSPEND RESTORED DELETES"
	RepeatRestoredDeletes  AlterKind = "REPEAT RESTORED DELETES"
	ForgetRestoredDeletes  AlterKind = "FORGET RESTORED DELETES"
)

// IsForRestoredDeletes reports whether k is one of those commands.
func (k AlterKind) IsForRestoredDeletes() bool {
	return k == SuspendRestoredDeletes || k == RepeatRestoredDeletes || k == ForgetRestoredDeletes
}

// Backup is BACKUP or RESTORE.
type Backup struct {
	Options
	IsRestore bool
	Elements  []BackupElement
	Location  BackupLocation
	Base      *BackupLocation // The setting base_backup.
	ID        string          // The setting id.
	IsAsync   bool
	// DeletingClusterIDs is the setting apply_deletes_of_clusters. It is nil only without that.
	DeletingClusterIDs []string
}

// BackupElement names a table, a database if Name.Name is empty, or all databases if Name is zero.
type BackupElement struct {
	Name            TableName
	NewName         TableName // After AS. Zero without it.
	Partitions      []Partition
	ExceptTables    []TableName
	ExceptDatabases []string
}

// BackupEngine is the function that names a BackupLocation.
type BackupEngine string

// The backup engines, as spelled in SQL.
const (
	FileBackupEngine BackupEngine = "File"
	DiskBackupEngine BackupEngine = "Disk"
	S3BackupEngine   BackupEngine = "S3"
)

// BackupLocation is File(Path), Disk(DiskName, Path) or S3(Path). An S3 URL can have a secret, so no message may show it unchecked.
type BackupLocation struct {
	Engine         BackupEngine
	DiskName, Path string
}

// parseBackup parses what follows BACKUP or RESTORE.
func (p *parser) parseBackup(isRestore bool) *Backup {
	statement, preposition := &Backup{IsRestore: isRestore}, "TO"
	if isRestore {
		preposition = "FROM"
	}
	statement.Elements = parseList(p, func() BackupElement { return p.parseBackupElement(isRestore) })
	p.acceptOnCluster()
	p.expect(preposition)
	statement.Location = p.parseBackupLocation()
	if p.accept("SETTINGS") {
		for isFirst := true; isFirst || p.accept(","); isFirst = false {
			p.parseBackupSetting(statement)
		}
	}
	if mode := acceptAny(p, "SYNC", "ASYNC"); mode != "" {
		statement.IsAsync = mode == "ASYNC"
	}
	return statement
}

var backupElementKeywords = newKeywordSet("TABLE VIEW DICTIONARY DATABASE ALL TEMPORARY")

// parseBackupList is parseList for a list that a comma and the next element can follow.
func parseBackupList[T any](p *parser, parseItem func() T) []T {
	items := []T{parseItem()}
	for p.token.is(",") && !p.peek().isIn(backupElementKeywords) {
		p.advance()
		items = append(items, parseItem())
	}
	return items
}

func (p *parser) parseBackupElement(isRestore bool) (element BackupElement) {
	p.refuse("a backup of a ", "TEMPORARY TABLE", "NAMED COLLECTION")
	kind := acceptAny(p, "TABLE", "VIEW", "DICTIONARY", "DATABASE", "ALL")
	parseName := p.parseTableName
	switch kind {
	case "":
		p.failExpected("TABLE, VIEW, DICTIONARY, DATABASE or ALL")
	case "DATABASE":
		parseName = func() TableName { return TableName{Database: p.parseDatabaseName()} }
	}
	if kind != "ALL" {
		if element.Name = parseName(); !isRestore {
			p.refuse("BACKUP ... ", "AS")
		} else if p.accept("AS") {
			element.NewName = parseName()
		}
	}
	if kind == "TABLE" && acceptAny(p, "PARTITIONS", "PARTITION") != "" {
		element.Partitions = parseBackupList(p, p.parsePartition)
	}
	for element.Name.Name == "" && p.accept("EXCEPT") {
		if kind == "ALL" && acceptAny(p, "DATABASES", "DATABASE") != "" {
			element.ExceptDatabases = append(element.ExceptDatabases, parseBackupList(p, p.parseDatabaseName)...)
			continue
		}
		if acceptAny(p, "TABLES", "TABLE") == "" {
			p.failExpected("TABLES")
		}
		element.ExceptTables = append(element.ExceptTables, parseBackupList(p, p.parseTableName)...)
	}
	return element
}

func (p *parser) parseBackupLocation() (location BackupLocation) {
	if location.Engine = acceptAny(p, FileBackupEngine, DiskBackupEngine, S3BackupEngine); location.Engine == "" && p.token.isName() && p.peek().is("(") {
		p.fail(errcode.NotImplemented, "the backup engine %.100s is not supported; use Disk, File or S3", p.token.text)
	} else if location.Engine == "" {
		p.failExpected("Disk('name', 'path'), File('path') or S3('url')")
	}
	p.expect("(")
	if location.Engine == DiskBackupEngine {
		location.DiskName = p.parseString()
		p.expect(",")
	}
	if location.Path = p.parseString(); location.Engine == S3BackupEngine && p.token.is(",") {
		p.fail(errcode.NotImplemented, "credentials in a statement are not supported; write S3('url'), and set the keys in backup_destinations of the cluster file")
	}
	p.expect(")")
	return location
}

var unsupportedBackupSettings = strings.Fields(`password compression_method compression_level structure_only create_table create_database
	allow_different_table_def allow_different_database_def shard_num replica_num shard_num_in_backup replica_num_in_backup s3_storage_class storage_policy`)

func (p *parser) parseBackupSetting(statement *Backup) {
	name := p.parseName("a setting name")
	if slices.Contains(unsupportedBackupSettings, name) {
		p.failUnsupported("the backup setting " + name)
	}
	p.expect("=")
	switch name {
	case "base_backup":
		statement.Base = new(p.parseBackupLocation())
	case "id":
		statement.ID = p.parseString()
	case "apply_deletes_of_clusters":
		statement.DeletingClusterIDs = append([]string{}, strings.Fields(strings.ReplaceAll(p.parseString(), ",", " "))...)
	case "async":
		var err error
		if statement.IsAsync, err = strconv.ParseBool(p.parseSettingValue(name)); err != nil {
			p.fail(errcode.BadArguments, "async must be 0 or 1")
		}
	default:
		statement.Settings = append(statement.Settings, Setting{Name: name, Value: p.parseSettingValue(name)})
	}
}

// RenameSources returns query, a formatted SELECT, with the result of rename for the name of each table in a FROM clause or in cluster().
func RenameSources(query string, rename func(TableName) TableName) (string, error) {
	parsed, err := Parse(query)
	selection, isSelect := parsed.(*Select)
	if err != nil || !isSelect {
		return "", errcode.New(errcode.SyntaxError, "the stored query %.100q is no SELECT: %v", query, err)
	}
	visitSelects(selection, func(nested *Select) {
		for _, source := range nested.listSources() {
			source.Table = rename(source.Table)
			if call := source.Function; call != nil && strings.HasPrefix(strings.ToLower(call.Name), "cluster") {
				if _, name, err := ParseClusterArguments(call); err == nil && rename(name) != name {
					call.Arguments = []Expression{call.Arguments[0], &Literal{Value: rename(name).Database}, &Literal{Value: rename(name).Name}}
				}
			}
		}
	})
	return FormatSelect(selection), nil
}
