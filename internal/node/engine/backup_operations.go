package engine

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/google/uuid"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/httpwire"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/backup"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/query"
)

// maximumFinishedBackupOperations bounds system.backups.
const maximumFinishedBackupOperations = 1000

// The values of backupStatusType.
const (
	creatingBackup int8 = iota
	backupCreated
	backupFailed
	restoring
	restored
	restoreFailed
	backupCancelled
	restoreCancelled
)

var backupStatusType, _ = column.ParseType("Enum8('CREATING_BACKUP' = 0, 'BACKUP_CREATED' = 1, 'BACKUP_FAILED' = 2, 'RESTORING' = 3, 'RESTORED' = 4, " +
	"'RESTORE_FAILED' = 5, 'BACKUP_CANCELLED' = 6, 'RESTORE_CANCELLED' = 7)")

// backupOperation is a row of system.backups.
type backupOperation struct {
	id, name, baseName, queryID string
	isRestore                   bool
	startTime, endTime          time.Time
	err                         error
	progress                    *backup.Progress
}

func (o backupOperation) getStatus() int8 {
	statuses := [...]int8{creatingBackup, backupCreated, backupCancelled, backupFailed}
	if o.isRestore {
		statuses = [...]int8{restoring, restored, restoreCancelled, restoreFailed}
	}
	return statuses[slices.Index([]bool{o.endTime.IsZero(), o.err == nil, errcode.Is(o.err, errcode.QueryWasCancelled), true}, true)]
}

// backupOperations holds the BACKUP and RESTORE statements of this process, in the order of their starts.
type backupOperations struct {
	mutex      sync.Mutex
	operations []*backupOperation
}

func (l *backupOperations) add(added *backupOperation) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if slices.ContainsFunc(l.operations, func(o *backupOperation) bool { return o.id == added.id && o.endTime.IsZero() }) {
		return errcode.New(errcode.BadArguments, "an operation with the id %.100q is running", added.id)
	}
	excessCount := len(l.operations) - maximumFinishedBackupOperations
	l.operations = append(slices.DeleteFunc(l.operations, func(o *backupOperation) bool {
		excessCount--
		return !o.endTime.IsZero() && (excessCount >= 0 || o.id == added.id)
	}), added)
	return nil
}

func (l *backupOperations) finish(operation *backupOperation, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	operation.endTime, operation.err = time.Now(), err
}

func (l *backupOperations) listVisible(_ context.Context, request query.VirtualRead) ([]backupOperation, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !request.IsAdmin {
		return nil, nil
	}
	return column.MapSlice(l.operations, func(o *backupOperation) backupOperation { return *o }), nil
}

// GetBackups returns the service of BACKUP and RESTORE.
func (e *Engine) GetBackups() *backup.Service { return e.backups }

// runBackup runs BACKUP or RESTORE.
func (x *execution) runBackup(ctx context.Context, statement *sql.Backup) (err error) {
	operation := &backupOperation{
		id: cmp.Or(statement.ID, uuid.NewString()), queryID: x.process.queryID, isRestore: statement.IsRestore, startTime: time.Now(), progress: &backup.Progress{},
	}
	if operation.name, err = x.backups.DescribeLocation(statement.Location); err == nil && statement.Base != nil {
		operation.baseName, err = x.backups.DescribeLocation(*statement.Base)
	}
	if err != nil {
		return err
	}
	if err := x.backupOperations.add(operation); err != nil {
		return err
	}
	request := backup.Request{
		Backup: statement, Database: x.session.Database, AllowsDeletedRows: x.settings.AllowDeletedRows, Progress: operation.progress,
		DDLTimeout: x.getDDLTimeout(), IdleTimeout: cmp.Or(x.settings.ReceiveTimeout, settings.Default().ReceiveTimeout),
	}
	p := x.process
	run := func(ctx context.Context) error {
		err := x.backups.Execute(ctx, request)
		x.backupOperations.finish(operation, err)
		x.config.Logger.Info("a backup operation has ended", "id", operation.id, "is_restore", operation.isRestore, "backup", operation.name, "user", p.user, "error", err)
		return err
	}
	result := *operation
	if statement.IsAsync {
		background := &process{queryID: p.queryID, text: p.text, user: p.user, address: p.address, databaseName: p.databaseName, getStatistics: p.getStatistics}
		go func() { _ = x.runProcess(context.Background(), background, run) }() // system.backups has the error.
	} else if err, result = run(ctx), *operation; err != nil {
		return err
	}
	return writeRows(x, []backupOperation{result}, backupIDColumn, backupStatusColumn)
}

// forgetBackupDestination runs ALTER TABLE ... FORGET BACKUP DESTINATION.
func (x *execution) forgetBackupDestination(ctx context.Context, statement *sql.AlterTable) error {
	table, err := x.resolveCurrentTable(ctx, statement.Table)
	if err != nil {
		return err
	}
	return x.changeCatalog(ctx, &ddl.ForgetBackupDestination{TableUUID: table.UUID, Destination: statement.Commands[0].BackupName})
}

var (
	backupIDColumn     = stringColumn("id", func(o backupOperation) string { return o.id })
	backupStatusColumn = fixedColumn("status", backupStatusType, backupOperation.getStatus)
)

func (e *Engine) defineBackups() *query.VirtualTable {
	type row = backupOperation
	// createCounter returns a column of the transfers of backups, or of restores.
	createCounter := func(name string, isRestore bool, get func(*backup.Progress) uint64) rowColumn[row] {
		return uint64Column(name, func(o row) uint64 { return get(o.progress) * uint64(column.ToByte(o.isRestore == isRestore)) })
	}
	getFileCount := func(p *backup.Progress) uint64 { return p.TransferredFileCount.Load() }
	getBytes := func(p *backup.Progress) uint64 { return p.TransferredBytes.Load() }
	return newVirtualTable(e.backupOperations.listVisible,
		backupIDColumn,
		stringColumn("name", func(o row) string { return o.name }),
		stringColumn("base_backup_name", func(o row) string { return o.baseName }),
		stringColumn("query_id", func(o row) string { return o.queryID }),
		backupStatusColumn,
		stringColumn("error", func(o row) string {
			if o.err == nil {
				return ""
			}
			return httpwire.FormatError(o.err)
		}),
		timeColumn("start_time", func(o row) time.Time { return o.startTime }),
		timeColumn("end_time", func(o row) time.Time { return o.endTime }),
		uint64Column("num_files", func(o row) uint64 { return o.progress.FileCount.Load() }),
		uint64Column("total_size", func(o row) uint64 { return o.progress.SizeBytes.Load() }),
		createCounter("num_entries", false, getFileCount),
		createCounter("uncompressed_size", false, getBytes),
		createCounter("compressed_size", false, getBytes),
		createCounter("files_read", true, getFileCount),
		createCounter("bytes_read", true, getBytes),
	)
}
