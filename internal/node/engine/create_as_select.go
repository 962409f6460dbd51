package engine

import (
	"context"
	"strings"

	"github.com/google/uuid"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// createTableAsSelect fills the table under another name, so that its own name never shows it without its rows.
func (x *execution) createTableAsSelect(ctx context.Context, statement sql.CreateTable) error {
	name, source := x.qualify(statement.Table), statement.Select
	switch isTaken, err := x.isNameTaken(ctx, name); {
	case err != nil:
		return err
	case isTaken && statement.IfNotExists:
		return nil
	case isTaken && !statement.OrReplace:
		return errcode.New(errcode.TableAlreadyExists, "Table %s already exists", name)
	}
	if statement.Select = nil; statement.Columns == nil {
		var err error
		if statement.Columns, err = x.describeQuery(ctx, x.newUserRequest(source)); err != nil {
			return err
		}
	}
	if statement.IsEmpty {
		return x.changeCatalog(ctx, &statement)
	}
	if engine := statement.Engine; engine != nil && !strings.HasSuffix(engine.Name, "MergeTree") {
		return errcode.New(errcode.NotImplemented, "CREATE TABLE ... AS SELECT with the engine %.100s is not supported", engine.Name)
	}
	if err := x.config.Host.GetFormatVersion().Require(clusterformat.Version4, "CREATE TABLE ... AS SELECT"); err != nil {
		return err
	}
	staging := statement
	staging.Table, staging.OrReplace = sql.TableName{Database: name.Database, Name: ddl.CreationPrefix + uuid.NewString()}, false
	err := x.changeCatalog(ctx, &staging)
	if err != nil && !errcode.Is(err, errcode.Unfinished) {
		return err
	}
	if err == nil {
		err = x.fillTable(ctx, staging.Table, source)
	}
	if errcode.Is(err, errcode.Unfinished) || errcode.Is(err, errcode.UnknownStatusOfInsert) { // That outcome concerns only the staging table.
		err = errcode.New(errcode.TableIsReadOnly, "the statement was not executed, because a shard is unavailable for the new table")
	}
	if err == nil {
		publication := &ddl.PublishTable{CreateTable: &statement, StagingName: staging.Table}
		if !x.settings.AllowDeletedRows {
			publication.RestoredSources = x.restoredSources
		}
		if err = x.changeCatalog(ctx, publication); err == nil || errcode.Is(err, errcode.Unfinished) {
			x.logRemovals(&statement, err)
			return err
		}
	}
	x.dropStagingTable(staging.Table)
	if statement.IfNotExists && errcode.Is(err, errcode.TableAlreadyExists) {
		return nil
	}
	return err
}

func (x *execution) fillTable(ctx context.Context, name sql.TableName, source *sql.Select) error {
	for _, setting := range source.Settings {
		if err := x.settings.Set(setting.Name, setting.Value); err != nil {
			return err
		}
	}
	return x.insertSelect(ctx, &sql.Insert{Table: name, Select: source})
}

// dropStagingTable also runs after the client has left. If it fails, an operator finds the table by its name.
func (x *execution) dropStagingTable(name sql.TableName) {
	ctx, cancel := context.WithTimeout(context.Background(), settings.Default().DistributedDDLTaskTimeout)
	defer cancel()
	if err := x.config.Catalog.Execute(ctx, &sql.DropTable{Tables: []sql.TableName{name}, IfExists: true}, ""); err != nil {
		x.config.Logger.Warn("the staging table of a failed CREATE TABLE ... AS SELECT may remain; drop it", "table", name.String(), "error", err)
	}
}
