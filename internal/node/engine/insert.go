package engine

import (
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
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

func (x *execution) beginInsert(ctx context.Context, statement *sql.Insert) (insert *ingest.Insert, err error) {
	options := ingest.Options{
		Columns: statement.Columns, Token: x.settings.InsertDeduplicationToken, Deduplicate: x.settings.InsertDeduplicate,
		ShardID: x.settings.InsertShardID, Priority: x.settings.Priority, IsUnordered: statement.Select != nil,
	}
	err = x.retryWithNewerCatalog(ctx, func() (bool, error) {
		table, err := x.resolve(ctx, statement.Table)
		if err != nil {
			return false, err
		}
		insert, err = x.config.Ingest.Begin(ctx, table, options)
		return true, err
	})
	return insert, err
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
	x.settings.SelectSequentialConsistency = true
	if err := x.runQuery(ctx, statement.Select, &insertWriter{insert: insert}); err != nil {
		return err
	}
	saved, err := insert.Commit(ctx)
	x.result.Duplicate, x.result.WrittenRows, x.result.WrittenBytes, x.result.ResultRows = saved.Duplicate, saved.RowCount, saved.SizeBytes, 0
	return err
}

// insertWriter appends the result of a query to an insert. Columns match by position.
type insertWriter struct {
	insert *ingest.Insert
	fields []column.Field // The names of the insert with the types of the query.
}

func (w *insertWriter) WriteHeader(fields []column.Field) error {
	w.fields = slices.Clone(w.insert.Fields())
	if len(fields) != len(w.fields) {
		return errcode.New(errcode.NumberOfColumnsDoesntMatch, "the SELECT returns %d columns, but the INSERT has %d", len(fields), len(w.fields))
	}
	for index, field := range fields {
		w.fields[index].Type = field.Type
	}
	return nil
}

func (w *insertWriter) WriteBlock(block *column.Block) error {
	batch := &format.Batch{Fields: w.fields, Block: column.NewBlock(w.fields)}
	batch.Block.AppendRange(block, 0, block.RowCount)
	return w.insert.Append(batch)
}

func (w *insertWriter) WriteTotals(*column.Block) error { return nil }
