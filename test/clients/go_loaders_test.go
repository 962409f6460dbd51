package clients_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ClickHouse/ch-go"
	"github.com/ClickHouse/ch-go/proto"
	"github.com/ClickHouse/clickhouse-go/v2"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

type row struct {
	id   uint64
	time time.Time
	kind string
	note *string
	tags []string
}

func makeBatch(batch int) []row {
	rows := make([]row, batchRows)
	for index := range rows {
		id := batch*batchRows + index
		r := row{id: uint64(id), time: time.UnixMilli(1700000000000 + int64(id)), kind: "view"}
		if id%4 == 0 {
			r.kind = "click"
		}
		if id%2 == 1 {
			r.note = new(fmt.Sprint("it's ", id))
		}
		r.tags = []string{"a", r.kind}
		rows[index] = r
	}
	return rows
}

// getCode returns the code of an exception that either Go library received, or 0.
func getCode(err error) errcode.Code {
	if exception, ok := errors.AsType[*clickhouse.Exception](err); ok {
		return errcode.Code(exception.Code)
	}
	if exception, ok := ch.AsException(err); ok {
		return errcode.Code(exception.Code)
	}
	return 0
}

func retryInsert(ctx context.Context, onRetry func(errcode.Code), insert func() error) error {
	policy := client.RetryPolicy{OnError: func(err error) { onRetry(errcode.Get(err)) }}
	return client.Retry(ctx, policy, func(context.Context, int) error {
		if err := insert(); err != nil {
			return errcode.New(getCode(err), "%w", err)
		}
		return nil
	})
}

func withToken(ctx context.Context, batch int) context.Context {
	return clickhouse.Context(ctx, clickhouse.WithSettings(clickhouse.Settings{"insert_deduplication_token": fmt.Sprint("batch-", batch)}))
}

func makeOptions(node *clustertest.Node, protocol clickhouse.Protocol, method clickhouse.CompressionMethod) *clickhouse.Options {
	address := node.NativeAddress
	if protocol == clickhouse.HTTP {
		address = node.HTTPAddress
	}
	return &clickhouse.Options{
		Addr: []string{address}, Protocol: protocol, Compression: &clickhouse.Compression{Method: method, Level: 3}, TLS: node.ClientOptions.TLS,
		Auth: clickhouse.Auth{Username: node.ClientOptions.User, Password: node.ClientOptions.Password},
	}
}

func openConnection(t *testing.T, options *clickhouse.Options) clickhouse.Conn {
	t.Helper()
	connection, err := clickhouse.Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.Ping(t.Context()))
	return connection
}

// driverLoader uses the interface of clickhouse-go.
type driverLoader struct{ clickhouse.Conn }

func newNativeLoader(t *testing.T, node *clustertest.Node) loader {
	return driverLoader{openConnection(t, makeOptions(node, clickhouse.Native, clickhouse.CompressionLZ4))}
}

func newHTTPLoader(t *testing.T, node *clustertest.Node) loader {
	return driverLoader{openConnection(t, makeOptions(node, clickhouse.HTTP, clickhouse.CompressionLZ4))}
}

func (l driverLoader) execute(ctx context.Context, statement string) error {
	return l.Exec(ctx, statement)
}

func (l driverLoader) loadBatch(ctx context.Context, table string, batch int, onRetry func(errcode.Code)) error {
	return retryInsert(ctx, onRetry, func() error {
		insert, err := l.PrepareBatch(withToken(ctx, batch), "INSERT INTO "+table)
		if err != nil {
			return err
		}
		defer insert.Close()
		for _, r := range makeBatch(batch) {
			if err := insert.Append(r.id, r.time, r.kind, r.note, r.tags); err != nil {
				return err
			}
		}
		return insert.Send()
	})
}

func (l driverLoader) report(ctx context.Context, statement string) (string, error) {
	var rowCount, idSum uint64
	err := l.QueryRow(ctx, statement, clickhouse.Named("kind", "click"), clickhouse.Named("first", "500")).Scan(&rowCount, &idSum)
	return fmt.Sprint(rowCount, idSum), err
}

// databaseLoader uses clickhouse-go through database/sql.
type databaseLoader struct{ *sql.DB }

func newDatabaseLoader(t *testing.T, node *clustertest.Node) loader {
	database, err := sql.Open("clickhouse", "clickhouse://"+node.NativeAddress+"/default?compress=zstd")
	require.NoError(t, err)
	t.Cleanup(func() { _ = database.Close() })
	require.NoError(t, database.PingContext(t.Context()))
	return databaseLoader{database}
}

func (l databaseLoader) execute(ctx context.Context, statement string) error {
	_, err := l.ExecContext(ctx, statement)
	return err
}

func (l databaseLoader) loadBatch(ctx context.Context, table string, batch int, onRetry func(errcode.Code)) error {
	return retryInsert(ctx, onRetry, func() error {
		transaction, err := l.BeginTx(ctx, nil)
		if err != nil {
			return err
		}
		defer transaction.Rollback() //nolint:errcheck // It fails after Commit.
		insert, err := transaction.PrepareContext(withToken(ctx, batch), "INSERT INTO "+table+" (tags, note, kind, time, id)")
		if err != nil {
			return err
		}
		defer insert.Close()
		for _, r := range makeBatch(batch) {
			if _, err := insert.ExecContext(ctx, r.tags, r.note, r.kind, r.time, r.id); err != nil {
				return err
			}
		}
		return transaction.Commit()
	})
}

func (l databaseLoader) report(ctx context.Context, statement string) (string, error) {
	var rowCount, idSum uint64
	err := l.QueryRowContext(ctx, statement, clickhouse.Named("kind", "click"), clickhouse.Named("first", "500")).Scan(&rowCount, &idSum)
	return fmt.Sprint(rowCount, idSum), err
}

// lowLevelLoader uses ch-go, on one connection that must outlast the refusals.
type lowLevelLoader struct{ *ch.Client }

func dialLowLevel(t *testing.T, node *clustertest.Node) *ch.Client {
	t.Helper()
	connection, err := ch.Dial(t.Context(), ch.Options{
		Address: node.NativeAddress, Compression: ch.CompressionLZ4, TLS: node.ClientOptions.TLS,
		User: node.ClientOptions.User, Password: node.ClientOptions.Password,
	})
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.Ping(t.Context()))
	return connection
}

func newLowLevelLoader(t *testing.T, node *clustertest.Node) loader {
	return lowLevelLoader{dialLowLevel(t, node)}
}

func (l lowLevelLoader) execute(ctx context.Context, statement string) error {
	return l.Do(ctx, ch.Query{Body: statement})
}

func (l lowLevelLoader) loadBatch(ctx context.Context, table string, batch int, onRetry func(errcode.Code)) error {
	var ids proto.ColUInt64
	var kinds proto.ColStr // The table has LowCardinality(String).
	times := new(proto.ColDateTime64).WithPrecision(proto.PrecisionMilli)
	notes, tags := new(proto.ColStr).Nullable(), new(proto.ColStr).Array()
	for _, r := range makeBatch(batch) {
		ids.Append(r.id)
		times.Append(r.time)
		kinds.Append(r.kind)
		tags.Append(r.tags)
		if r.note == nil {
			notes.Append(proto.Null[string]())
		} else {
			notes.Append(proto.NewNullable(*r.note))
		}
	}
	input := proto.Input{
		{Name: "id", Data: &ids}, {Name: "time", Data: times}, {Name: "kind", Data: &kinds}, {Name: "note", Data: notes}, {Name: "tags", Data: tags},
	}
	settings := []ch.Setting{{Key: "insert_deduplication_token", Value: fmt.Sprint("batch-", batch)}}
	return retryInsert(ctx, onRetry, func() error { return l.Do(ctx, ch.Query{Body: input.Into(table), Input: input, Settings: settings}) })
}

func (l lowLevelLoader) report(ctx context.Context, statement string) (string, error) {
	var rowCount, idSum proto.ColUInt64
	err := l.Do(ctx, ch.Query{
		Body: statement, Parameters: ch.Parameters(map[string]any{"kind": "click", "first": 500}),
		Result: proto.Results{{Name: "row_count", Data: &rowCount}, {Name: "id_sum", Data: &idSum}},
	})
	if err != nil {
		return "", err
	}
	return fmt.Sprint(rowCount.Row(0), idSum.Row(0)), nil
}
