package clients_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/ClickHouse/ch-go"
	"github.com/ClickHouse/ch-go/proto"
	"github.com/ClickHouse/clickhouse-go/v2"
	"github.com/google/uuid"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

const conversionColumns = `(conversion_id UUID, converted_at DateTime64(3, 'UTC'), clicked_at Nullable(DateTime64(3, 'UTC')),
	kind Enum8('purchase' = 1, 'signup' = 2), revenue Decimal(18, 6), currency FixedString(3),
	coupon LowCardinality(Nullable(String)), client_ip IPv4, consented Bool DEFAULT false, segment_ids Array(UInt32),
	attrs Map(LowCardinality(String), String), day Date MATERIALIZED toDate(converted_at))
	ENGINE = MergeTree PARTITION BY toYYYYMM(converted_at) ORDER BY (toDate(converted_at), conversion_id)`

// The cluster has TLS and passwords, so every subtest covers them.
func TestGoClientFeatures(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{Secure: true}).Nodes[1]
	for protocol, methods := range map[clickhouse.Protocol][]clickhouse.CompressionMethod{
		clickhouse.Native: {clickhouse.CompressionNone, clickhouse.CompressionLZ4, clickhouse.CompressionZSTD},
		clickhouse.HTTP: {
			clickhouse.CompressionNone, clickhouse.CompressionLZ4, clickhouse.CompressionZSTD,
			clickhouse.CompressionGZIP, clickhouse.CompressionDeflate, clickhouse.CompressionBrotli,
		},
	} {
		for _, method := range methods {
			name := fmt.Sprintf("%s_%s", protocol, method)
			t.Run(name, func(t *testing.T) {
				connection := openConnection(t, makeOptions(node, protocol, method))
				checkTypes(t, node, connection, name)
				checkParameters(t, connection)
				checkErrors(t, connection)
			})
		}
		t.Run(protocol.String()+"_wrong_password", func(t *testing.T) {
			options := makeOptions(node, protocol, clickhouse.CompressionNone)
			options.Auth.Password = "wrong"
			connection, err := clickhouse.Open(options)
			require.NoError(t, err)
			defer connection.Close()
			expectCode(t, connection.Ping(t.Context()), errcode.AuthenticationFailed)
		})
	}
	t.Run("bad_block", func(t *testing.T) { checkBadBlock(t, node) })
	t.Run("profile_events", func(t *testing.T) { checkInsertProfileEvents(t, node) })
	t.Run("cancel", func(t *testing.T) { checkCancel(t, node) })
	t.Run("progress", func(t *testing.T) { checkProgress(t, node) })
	t.Run("table_columns", func(t *testing.T) { checkTableColumns(t, node) })
	t.Run("session", func(t *testing.T) { checkNativeSession(t, node) })
}

func expectCode(t *testing.T, err error, expected errcode.Code) {
	t.Helper()
	if getCode(err) != expected {
		t.Errorf("error %v, expected code %d", err, expected)
	}
}

func checkTypes(t *testing.T, node *clustertest.Node, connection clickhouse.Conn, table string) {
	ctx := t.Context()
	require.NoError(t, connection.Exec(ctx, "CREATE TABLE "+table+" "+conversionColumns))
	insert, err := connection.PrepareBatch(ctx, "INSERT INTO "+table)
	require.NoError(t, err)
	id, at := uuid.MustParse("00112233-4455-6677-8899-aabbccddeeff"), time.UnixMilli(1700000000123).UTC()
	require.NoError(t, insert.Append(id, at, nil, "signup", "12.000001", "EUR", "SALE", net.ParseIP("192.0.2.1"), true,
		[]uint32{1, 2}, map[string]string{"k": "v"}))
	require.NoError(t, insert.Flush())
	require.NoError(t, insert.Append(id, at.AddDate(0, 1, 0), at, "purchase", "-1", "USD", nil, net.ParseIP("192.0.2.2"), false,
		[]uint32{}, map[string]string{}))
	require.NoError(t, insert.Send())
	expected := id.String() + "\t2023-11-14 22:13:20.123\t\\N\tsignup\t12.000001\tEUR\tSALE\t192.0.2.1\ttrue\t[1,2]\t{'k':'v'}\n" +
		id.String() + "\t2023-12-14 22:13:20.123\t2023-11-14 22:13:20.123\tpurchase\t-1\tUSD\t\\N\t192.0.2.2\tfalse\t[]\t{}"
	if actual := node.Query(t, "SELECT * FROM "+table+" ORDER BY converted_at"); actual != expected {
		t.Errorf("stored rows:\n%s\nexpected:\n%s", actual, expected)
	}

	var actual struct {
		ID       uuid.UUID         `ch:"conversion_id"`
		At       time.Time         `ch:"converted_at"`
		Kind     string            `ch:"kind"`
		Coupon   *string           `ch:"coupon"`
		IP       net.IP            `ch:"client_ip"`
		Segments []uint32          `ch:"segment_ids"`
		Attrs    map[string]string `ch:"attrs"`
	}
	require.NoError(t, connection.QueryRow(ctx, "SELECT conversion_id, converted_at, kind, coupon, client_ip, segment_ids, attrs FROM "+table+
		" WHERE has(segment_ids, ?) AND currency IN (?) AND converted_at >= ?", 2, []string{"EUR", "GBP"}, at.Add(-time.Hour)).ScanStruct(&actual))
	if text := fmt.Sprintln(actual.ID, actual.At.Equal(at), actual.Kind, *actual.Coupon, actual.IP, actual.Segments, actual.Attrs); text !=
		id.String()+" true signup SALE 192.0.2.1 [1 2] map[k:v]\n" {
		t.Errorf("scanned row: %s", text)
	}

	require.NoError(t, connection.Exec(ctx, "INSERT INTO "+table+" (converted_at, coupon) VALUES (?, ?)", at, "it's"))
	require.NoError(t, connection.Exec(ctx, "INSERT INTO "+table+" (converted_at, coupon) VALUES ({at:DateTime64(3)}, {coupon:String})",
		clickhouse.Named("at", "1700000000.123"), clickhouse.Named("coupon", "it's")))
	if actual := node.Query(t, "SELECT count() FROM "+table+" WHERE coupon = 'it''s' AND day = '2023-11-14'"); actual != "2" {
		t.Errorf("%s rows from VALUES, expected 2", actual)
	}
}

func checkParameters(t *testing.T, connection clickhouse.Conn) {
	var text string
	var numbers []uint8
	var null *string
	ctx := clickhouse.Context(t.Context(), clickhouse.WithParameters(clickhouse.Parameters{"text": `it's a\\b\tc`, "numbers": "[1,2]", "null": `\N`}))
	require.NoError(t, connection.QueryRow(ctx, "SELECT {text:String}, {numbers:Array(UInt8)}, {null:Nullable(String)}").Scan(&text, &numbers, &null))
	if text != "it's a\\b\tc" || string(numbers) != "\x01\x02" || null != nil {
		t.Errorf("parameters came back as %q, %v and %v", text, numbers, null)
	}
}

func checkErrors(t *testing.T, connection clickhouse.Conn) {
	expectCode(t, connection.Exec(t.Context(), "SELECT * FROM absent"), errcode.UnknownTable)
	rows, err := connection.Query(t.Context(), "SELECT cityHash64(number), intDiv(1, 1000000 - number) FROM numbers(2000000) SETTINGS max_threads = 1")
	require.NoError(t, err)
	defer rows.Close()
	rowCount := 0
	for rows.Next() {
		rowCount++
	}
	if rowCount == 0 {
		t.Error("no row preceded the error")
	}
	expectCode(t, rows.Err(), errcode.IllegalDivision)
}

// checkInsertProfileEvents sends each block only after the answer to the previous one, as Python's clickhouse-driver does.
func checkInsertProfileEvents(t *testing.T, node *clustertest.Node) {
	const blockCount = 3
	node.Query(t, "CREATE TABLE profile_events (id Int64) ENGINE = MergeTree ORDER BY id")
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	values, answers := proto.ColInt64{1}, make(chan struct{}, blockCount+1)
	input := proto.Input{{Name: "id", Data: &values}}
	require.NoError(t, dialLowLevel(t, node).Do(ctx, ch.Query{
		Body: input.Into("profile_events"), Input: input,
		OnProfileEvents: func(context.Context, []ch.ProfileEvent) error { answers <- struct{}{}; return nil },
		OnInput: func(ctx context.Context) error {
			select {
			case <-answers:
			case <-ctx.Done():
				return ctx.Err()
			}
			if values[0]++; values[0] > blockCount {
				values = nil
				return io.EOF
			}
			return nil
		},
	}))
	if actual := node.Query(t, "SELECT count() FROM profile_events"); actual != fmt.Sprint(blockCount) || len(answers) != 1 {
		t.Errorf("%s rows and %d answers to the last, empty block; expected %d and 1", actual, len(answers), blockCount)
	}
}

// checkBadBlock sends a value out of range in the second of three blocks.
func checkBadBlock(t *testing.T, node *clustertest.Node) {
	node.Query(t, "CREATE TABLE bad_block (small UInt8) ENGINE = MergeTree ORDER BY small")
	connection := dialLowLevel(t, node)
	values, remaining := proto.ColInt64{1, 2}, [][]int64{{3, 256}, {5}}
	input := proto.Input{{Name: "small", Data: &values}}
	err := connection.Do(t.Context(), ch.Query{Body: input.Into("bad_block"), Input: input, OnInput: func(context.Context) error {
		if values = nil; len(remaining) == 0 {
			return io.EOF
		}
		values, remaining = remaining[0], remaining[1:]
		return nil
	}})
	if expectCode(t, err, errcode.CannotConvertType); err == nil || !strings.Contains(err.Error(), `row 4, column "small"`) {
		t.Errorf("error %v, expected it to name row 4 and the column", err)
	}
	require.NoError(t, connection.Ping(t.Context()))

	// A client that gives up after some blocks saves none of them.
	values = proto.ColInt64{1}
	errAborted := errors.New("give up")
	err = connection.Do(t.Context(), ch.Query{Body: input.Into("bad_block"), Input: input, OnInput: func(context.Context) error { return errAborted }})
	if !errors.Is(err, errAborted) {
		t.Errorf("error %v, expected %v", err, errAborted)
	}
	if actual := node.Query(t, "SELECT count() FROM bad_block"); actual != "0" {
		t.Errorf("%s rows were stored, expected none", actual)
	}
}

func checkCancel(t *testing.T, node *clustertest.Node) {
	const countQuery = "SELECT count() FROM system.processes WHERE query_id = 'endless'"
	for _, protocol := range []clickhouse.Protocol{clickhouse.Native, clickhouse.HTTP} {
		connection := openConnection(t, makeOptions(node, protocol, clickhouse.CompressionNone))
		ctx, cancel := context.WithCancel(clickhouse.Context(t.Context(), clickhouse.WithQueryID("endless")))
		done := make(chan error, 1)
		go func() {
			done <- connection.Exec(ctx, "SELECT sum(cityHash64(number)) FROM numbers(1000000000000000) SETTINGS max_threads = 1")
		}()
		node.WaitForResult(t, countQuery, "1")
		cancel()
		if err := <-done; !errors.Is(err, context.Canceled) {
			t.Errorf("%s: error %v, expected cancellation", protocol, err)
		}
		node.WaitForResult(t, countQuery, "0")
	}
}

func checkNativeSession(t *testing.T, node *clustertest.Node) {
	connection := dialLowLevel(t, node)
	for _, statement := range []string{"CREATE DATABASE session", "USE session", "SET limit = 2"} {
		require.NoError(t, connection.Do(t.Context(), ch.Query{Body: statement, Settings: []ch.Setting{{Key: "offset", Value: "9"}}}))
	}
	var names proto.ColStr
	require.NoError(t, connection.Do(t.Context(), ch.Query{
		Body: "SELECT currentDatabase() AS name FROM numbers(10)", Result: proto.Results{{Name: "name", Data: &names}},
	}))
	if names.Rows() != 2 || names.Row(0) != "session" {
		t.Errorf("%d rows, expected 2 with the database of USE", names.Rows())
	}
}

// checkProgress cancels an endless query when it reports rows.
func checkProgress(t *testing.T, node *clustertest.Node) {
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	ctx = clickhouse.Context(ctx, clickhouse.WithProgress(func(progress *clickhouse.Progress) {
		if progress.Rows > 0 {
			cancel()
		}
	}))
	connection := openConnection(t, makeOptions(node, clickhouse.Native, clickhouse.CompressionLZ4))
	if err := connection.Exec(ctx, "SELECT sum(cityHash64(number)) FROM system.numbers"); !errors.Is(err, context.Canceled) {
		t.Errorf("error %v, expected the cancellation after a Progress packet", err)
	}
}

// recordingSocket keeps the bytes that a client reads.
type recordingSocket struct {
	net.Conn
	received strings.Builder
}

func (s *recordingSocket) Read(buffer []byte) (int, error) {
	return io.TeeReader(s.Conn, &s.received).Read(buffer)
}

func checkTableColumns(t *testing.T, node *clustertest.Node) {
	node.Query(t, "CREATE TABLE table_columns (id UInt8, name String DEFAULT 'none') ENGINE = ReplicatedMergeTree ORDER BY id + 1")
	options, socket := makeOptions(node, clickhouse.Native, clickhouse.CompressionNone), &recordingSocket{}
	options.DialContext = func(ctx context.Context, address string) (_ net.Conn, err error) {
		socket.Conn, err = (&tls.Dialer{Config: options.TLS}).DialContext(ctx, "tcp", address)
		return socket, err
	}
	batch, err := openConnection(t, options).PrepareBatch(t.Context(), "INSERT INTO table_columns")
	require.NoError(t, err)
	require.NoError(t, errors.Join(batch.Append(uint8(1), "a"), batch.Send()))
	const expected = "columns format version: 1\n2 columns:\n`id` UInt8\n`name` String\tDEFAULT\t\\'none\\'\n"
	if actual := socket.received.String(); !strings.Contains(actual, expected) {
		t.Errorf("the client received %q, expected %q in it", actual, expected)
	}
}
