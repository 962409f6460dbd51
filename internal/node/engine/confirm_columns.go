package engine

import (
	"context"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
	"lodestone.example/lodestone.git/internal/statements/query"
)

// versionReadTimeout is how long resolveCurrentTable waits for one shard before it asks the catalog.
const versionReadTimeout = 500 * time.Millisecond

// resolveCurrentTable returns a definition that is as recent as the one that a query of the table would use.
// Drivers select the fields of an insert by it, so a column that it lacks would silently get its default.
func (x *execution) resolveCurrentTable(ctx context.Context, name sql.TableName) (*schema.Table, error) {
	table, err := x.resolve(ctx, name)
	if err != nil {
		return nil, err
	}
	readContext, cancel := context.WithTimeout(ctx, versionReadTimeout)
	defer cancel()
	// Every shard has logged the DDL that has succeeded.
	loggedVersion, err := x.config.Shards.ReadVersion(readContext, manifest.GroupID{Table: table.UUID, Shard: min(x.node.Shard, table.ShardCount)})
	if err == nil && loggedVersion <= table.Version {
		return table, nil
	}
	cause := errcode.New(errcode.MetadataMismatch, "table %s.%s has version %d", table.Database, table.Name, table.Version)
	if _, err := x.config.Catalog.ConfirmAfterError(ctx, cause); err != nil {
		if err := x.checkTableIsReadable(ctx, name); err != nil {
			return nil, errcode.New(errcode.TableIsReadOnly, "node %s cannot confirm the columns of table %s.%s: %w", x.node.Name, table.Database, table.Name, err)
		}
	}
	return x.resolve(ctx, name)
}

// planWithCurrentColumns returns the result of planQuery, which does not run request, under definitions as recent as those of resolveCurrentColumns.
func planWithCurrentColumns[T any](ctx context.Context, x *execution, request query.Request,
	planQuery func(context.Context, query.Request) ([]T, error),
) (result []T, err error) {
	earlier := x.config.Catalog.GetState()
	request.Progress = &x.progress
	attempt := func() (isRepeatable bool, err error) {
		result, err = planQuery(ctx, request)
		return true, err
	}
	if err := x.retryWithNewerCatalog(ctx, attempt); err != nil {
		return nil, err
	}
	for _, name := range x.progress.GetStatistics().TableNames {
		if _, err := x.resolveCurrentColumns(ctx, name); err != nil {
			return nil, err
		}
	}
	if x.config.Catalog.GetState() != earlier {
		err = x.retryWithNewerCatalog(ctx, attempt)
	}
	return result, err
}

// checkTableIsReadable returns an error unless some shard accepts a query under this node's definition of the table, and none has a newer one.
func (x *execution) checkTableIsReadable(ctx context.Context, name sql.TableName) error {
	request := x.newRequest(&sql.Select{Columns: []sql.Expression{&sql.Function{Name: "count"}}, From: &sql.TableSource{Table: name}})
	request.Settings = settings.Default()
	request.Settings.SkipUnavailableShards, request.Settings.FallbackToStaleReplicas = true, x.settings.FallbackToStaleReplicas
	_, err := x.executor.Run(ctx, request, discardingWriter{})
	return err
}

// discardingWriter is a column.BlockWriter that keeps nothing.
type discardingWriter struct{}

func (discardingWriter) WriteHeader([]column.Field) error { return nil }
func (discardingWriter) WriteBlock(*column.Block) error   { return nil }
func (discardingWriter) WriteTotals(*column.Block) error  { return nil }
