package engine

import (
	"context"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/config/auth"
	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/ingest"
)

// BeginInsert starts an INSERT whose rows the client sends. The caller must call Commit or Abort on the result.
func (e *Engine) BeginInsert(ctx context.Context, session *Session, statement *sql.Insert) (*ingest.Insert, error) {
	x, err := e.authorize(session, statement)
	if err != nil {
		return nil, err
	}
	return x.beginInsert(ctx, statement)
}

// BeginInsertWithCurrentColumns is BeginInsert for a client that selects its values by the fields of the result.
func (e *Engine) BeginInsertWithCurrentColumns(ctx context.Context, session *Session, statement *sql.Insert) (*ingest.Insert, error) {
	x, err := e.authorize(session, statement)
	if err == nil {
		_, err = x.resolveCurrentColumns(ctx, statement.Table)
	}
	if err != nil {
		return nil, err
	}
	return x.beginInsert(ctx, statement)
}

func (x *execution) beginInsert(ctx context.Context, statement *sql.Insert) (insert *ingest.Insert, err error) {
	options := ingest.Options{
		Columns: statement.Columns, Token: x.settings.InsertDeduplicationToken, FallbackToken: x.settings.InsertFallbackToken,
		ShardID: x.settings.InsertShardID, Priority: x.settings.Priority, IsUnordered: statement.Select != nil, HasUnorderedStates: statement.Select != nil,
		MaxPartitionCount: x.settings.MaxPartitionsPerInsert, AllowsMaterialized: x.settings.InsertAllowsMaterialized, User: x.session.User.Name, Origin: x.session.Origin,
		IsFallbackTokenUnused: x.settings.InsertIsFirstAttempt, SourceEndOffset: x.settings.InsertStreamSourceEnd, MustBeEmpty: x.settings.InsertStreamIsEmpty,
		FollowsStart: x.settings.InsertStreamFrom > x.settings.InsertStreamStart,
		Stream:       schema.StreamRange{Name: x.settings.InsertStream, OffsetRange: schema.OffsetRange{From: x.settings.InsertStreamFrom, To: x.settings.InsertStreamTo}},
		ResolveAgain: func(ctx context.Context, cause error) (*schema.Table, error) {
			state, err := x.config.Catalog.ConfirmAfterError(ctx, cause)
			if err != nil {
				return nil, err
			}
			return state.Resolve(x.qualify(statement.Table))
		},
	}
	if options.IsCounted = x.settings.InsertViewMode == "skip"; options.IsCounted && statement.Select == nil {
		return nil, errcode.New(errcode.BadArguments, "insert_view_mode = 'skip' is only for INSERT ... SELECT; load the rows into another table, and copy them from there")
	}
	if ddl.IsKafkaStreamName(options.Stream.Name) { // The consumer would skip the offsets of the batch, as after SKIP STREAM.
		if err := x.session.User.RequireRole(auth.Admin, "an insert into the stream of a Kafka view"); err != nil {
			return nil, err
		}
	}
	if statement.Select != nil {
		source := *statement.Select
		source.Settings = nil
		options.SourceQuery = fmt.Sprintf("%s %q", sql.FormatSelect(&source), x.session.Parameters)
	}
	err = x.retryWithNewerCatalog(ctx, func() (bool, error) {
		switch input, err := x.findInput(ctx, statement.Table); {
		case err != nil:
			return false, err
		case input != nil && options.IsCounted:
			return true, errcode.New(errcode.BadArguments, "table %s stores no rows, so an insert with insert_view_mode = 'skip' would have no effect", x.qualify(statement.Table))
		case input != nil:
			insert, err = input.BeginInsert(ctx, options)
			return true, err
		}
		table, err := x.resolve(ctx, statement.Table)
		if err != nil {
			return false, err
		}
		options.Deduplicate, err = x.allowsDeduplication(statement, table)
		if err != nil {
			return false, err
		}
		insert, err = x.config.Ingest.Begin(ctx, table, options)
		return true, err
	})
	return insert, x.confirmFormatError(ctx, err)
}

// allowsDeduplication reports whether the settings let table recognize statement by its content.
func (x *execution) allowsDeduplication(statement *sql.Insert, table *schema.Table) (bool, error) {
	s, query := &x.settings, statement.Select
	isForced := query != nil && s.DeduplicateInsertSelect == "force_enable"
	isDisabled := !isForced && (s.DeduplicateInsert == "disable" || query != nil && s.DeduplicateInsertSelect == "disable")
	if isDisabled && s.InsertDeduplicationToken != "" {
		return false, errcode.New(errcode.BadArguments, "an insert with an insert_deduplication_token is always deduplicated; "+
			"remove the token, or the value 'disable' of deduplicate_insert or deduplicate_insert_select")
	}
	isEnabled := !isDisabled && s.AllowsDeduplication(s.AsyncInsert && query == nil)
	if query == nil {
		return isEnabled, x.checkAsynchronousIdentity(table)
	}
	// ClickHouse takes only this clause as proof that a query returns the same rows again.
	isStable := query.OrderByAll && len(query.UnionAll) == 0 || s.InsertDeduplicationToken != "" || !table.Deduplication.FollowsEngine
	if isForced && !isStable {
		return false, errcode.New(errcode.DeduplicationIsNotPossible,
			"deduplicate_insert_select = 'force_enable' needs ORDER BY ALL or an insert_deduplication_token")
	}
	return isForced || isEnabled && (isStable || s.DeduplicateInsertSelect == "enable_even_for_bad_queries"), nil
}

// checkAsynchronousIdentity refuses an insert that 76083bc identifies by its content, and this release by its insert_fallback_token.
// A retry on a node of the other release would be stored again.
func (x *execution) checkAsynchronousIdentity(table *schema.Table) error {
	s := &x.settings
	if s.InsertFallbackToken == "" || s.InsertDeduplicationToken != "" || s.IsAsyncInsertDeduplicateSet || s.AllowsDeduplication(s.AsyncInsert) == s.AllowsDeduplication(false) {
		return nil
	}
	if seconds, insertCount := table.GetDeduplicationWindow(); seconds == 0 && insertCount == 0 {
		return nil
	}
	return x.config.Host.GetFormatVersion().Require(clusterformat.Version4,
		"an insert with async_insert = 1 and an insert_fallback_token that does not set async_insert_deduplicate, whose default was 1 in v0.3,")
}

// insertSelect runs INSERT ... SELECT as one atomic insert.
func (x *execution) insertSelect(ctx context.Context, statement *sql.Insert) error {
	if statement.Select == nil {
		return errcode.New(errcode.NoDataToInsert, "the INSERT has no data")
	}
	insert, err := x.beginInsert(ctx, statement)
	if err != nil {
		return err
	}
	defer insert.Abort()
	// Stale input would be saved permanently, and a client does not expect a warning header on an INSERT.
	// The executor applies the SETTINGS clause of the query last, so these follow it.
	source := *statement.Select
	source.Settings = append(slices.Clip(source.Settings),
		sql.Setting{Name: "select_sequential_consistency", Value: "1"}, sql.Setting{Name: "skip_unavailable_shards", Value: "0"})
	writer := &insertWriter{insert: insert, checkSources: func(fields []column.Field) error {
		copies, err := x.checkCopy(statement)
		if err != nil {
			return err
		}
		return x.checkCopiedPositions(ctx, &source, fields, insert, copies)
	}}
	if err := x.runQuery(ctx, &source, writer); err != nil {
		insert.ReportSourceFailure(ctx, err)
		return err
	}
	if err := x.checkLaterDeletes(ctx, insert); err != nil {
		return err
	}
	saved, err := insert.Commit(ctx)
	x.result.Duplicate, x.result.WrittenRows, x.result.WrittenBytes, x.result.ResultRows = saved.Duplicate, saved.RowCount, saved.SizeBytes, 0
	x.result.IsQueued = saved.IsQueued
	return err
}

// insertWriter appends the result of a query to an insert. Columns match by position.
type insertWriter struct {
	insert *ingest.Insert
	fields []column.Field // The names of the insert with the types of the query.
	// checkSources, if not nil, is called with the fields of the query once that is planned.
	checkSources func([]column.Field) error
}

func (w *insertWriter) WriteHeader(fields []column.Field) error {
	if w.checkSources != nil {
		if err := w.checkSources(fields); err != nil {
			return err
		}
	}
	w.fields = slices.Clone(w.insert.Fields())
	if len(fields) != len(w.fields) {
		return w.insert.ExplainInputError(errcode.New(errcode.NumberOfColumnsDoesntMatch,
			"the SELECT returns %d columns, but the INSERT has %d", len(fields), len(w.fields)))
	}
	for index, field := range fields {
		w.fields[index].Type = field.Type
	}
	return nil
}

func (w *insertWriter) WriteBlock(block *column.Block) error {
	return w.insert.ExplainInputError(w.insert.AppendCopy(w.fields, block))
}

func (w *insertWriter) WriteTotals(*column.Block) error { return nil }
