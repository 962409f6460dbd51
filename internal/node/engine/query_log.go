package engine

import (
	"context"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/node/querylog"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/query"
)

const selectKind = "Select"

var (
	statementsMetric = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "lodestone_statements_total", Help: "Statements that clients have sent to this node, by their kind and their error code, which is 0 for a success.",
	}, []string{"kind", "code"})
	queryDurationMetric = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "lodestone_query_duration_seconds", Help: "Duration of the SELECT statements that this node has coordinated.", Buckets: prometheus.ExponentialBuckets(0.001, 4, 10),
	})
	queryRowsMetric      = promauto.NewCounter(prometheus.CounterOpts{Name: "lodestone_query_read_rows_total", Help: "Rows that the statements of this node have read in all shards."})
	queryBytesMetric     = promauto.NewCounter(prometheus.CounterOpts{Name: "lodestone_query_read_bytes_total", Help: "Bytes that the statements of this node have read in all shards."})
	staleQueriesMetric   = promauto.NewCounter(prometheus.CounterOpts{Name: "lodestone_stale_queries_total", Help: "Results of this node that were marked stale."})
	droppedRecordsMetric = promauto.NewCounter(prometheus.CounterOpts{Name: "lodestone_query_log_dropped_total", Help: "Statements that system.query_log lacks, because its disk was slow."})
)

// RegisterMetrics exports the present load of the queries of this node.
func (e *Engine) RegisterMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "lodestone_running_queries", Help: "Rows of system.processes: statements, and fragments of those of other nodes."},
		func() float64 { return float64(e.processes.count()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "lodestone_query_memory_bytes", Help: "Memory that queries have reserved on this node."},
		func() float64 { return float64(e.executor.GetMemoryUsage()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "lodestone_admission_threshold", Help: "Least priority that a query of this node needs. It admits a share of exp(-threshold)."},
		e.executor.GetThreshold)
}

// LogStatement records the outcome of a client's request in system.query_log and in the metrics. statement is nil if it was not parsed.
func (e *Engine) LogStatement(session *Session, statement sql.Statement, startTime time.Time, result Result, err error) {
	duration := time.Since(startTime)
	record := querylog.Record{
		StartMicroseconds: startTime.UnixMicro(), DurationMicroseconds: duration.Microseconds(), QueryID: session.QueryID,
		User: session.User.Name, Address: session.ClientAddress, Database: ddl.Qualify(sql.TableName{}, session.Database).Database,
		ReadRows: result.ReadRows, ReadBytes: result.ReadBytes, WrittenRows: result.WrittenRows, WrittenBytes: result.WrittenBytes,
		ResultRows: result.ResultRows, PeakMemoryBytes: result.PeakMemoryBytes, IsStale: result.Stale,
	}
	describeStatement(&record, statement, session, err)
	statementsMetric.WithLabelValues(record.Kind, strconv.Itoa(int(record.ErrorCode))).Inc()
	queryRowsMetric.Add(float64(result.ReadRows))
	queryBytesMetric.Add(float64(result.ReadBytes))
	staleQueriesMetric.Add(float64(column.ToByte(result.Stale)))
	if record.Kind == selectKind {
		queryDurationMetric.Observe(duration.Seconds())
	}
	values := session.Settings
	if statement != nil {
		values, _ = session.GetSettings(statement) // The statement has reported an invalid one.
	}
	if !values.LogQueries {
		return
	}
	if insert, isInsert := statement.(*sql.Insert); isInsert {
		record.Tables = []string{ddl.Qualify(insert.Table, session.Database).String()}
	}
	record.Comment, record.Tables = values.LogComment, append(record.Tables, column.MapSlice(result.TableNames, sql.TableName.String)...)
	if !e.config.QueryLog.Add(record) {
		droppedRecordsMetric.Inc()
	}
}

// describeStatement sets the kind, the text and the error of record. It omits the data of an insert and text that was not parsed. It hides the
// literals of an erasure, and of a statement that has failed before it read a row: any part of that can be the credentials of another system.
func describeStatement(record *querylog.Record, statement sql.Statement, session *Session, err error) {
	text, hidesLiterals := session.QueryText, err != nil && record.ReadRows == 0 || errcode.Is(err, errcode.UnknownFunction)
	switch node := statement.(type) {
	case nil:
		text, hidesLiterals = "", true
	case *sql.Select:
		record.Kind = selectKind
	case *sql.Insert:
		record.Kind, text = querylog.InsertKind, text[:min(len(text), node.DataOffset)]
	default:
		if word := sql.GetFirstWord(text); word != "" { // The parser has accepted it, so there are few.
			record.Kind = strings.ToUpper(word[:1]) + strings.ToLower(word[1:])
		}
		text, hidesLiterals = sql.HideSecrets(text), err != nil || sql.HasKeyword(text, "DELETE")
	}
	if record.Text = text; hidesLiterals {
		record.Text = sql.HideLiterals(text)
	}
	if err != nil {
		record.ErrorCode, record.Error = int32(errcode.Get(err)), err.Error()
		if statement == nil || len(session.Parameters) > 0 || hidesLiterals && sql.HasKeyword(text, "DELETE") { // An error can quote any value.
			record.Error = errcode.Get(err).String()
		}
	}
}

func (e *Engine) defineQueryLog() *query.VirtualTable {
	type row = *querylog.Record
	getEnd := func(r row) int64 { return r.StartMicroseconds + r.DurationMicroseconds }
	getUser, getQueryID := func(r row) string { return r.User }, func(r row) string { return r.QueryID }
	microsecondsType := &column.Type{Kind: column.KindDateTime64, Scale: 6}
	outcomeType, _ := column.ParseType("Enum8('QueryStart' = 1, 'QueryFinish' = 2, 'ExceptionBeforeStart' = 3, 'ExceptionWhileProcessing' = 4)")
	columns := []rowColumn[row]{
		stringColumn("hostname", constant[row](e.config.NodeName)),
		fixedColumn("type", outcomeType, func(r row) int8 {
			switch {
			case r.ErrorCode == 0:
				return 2
			case r.ReadRows == 0:
				return 3
			}
			return 4
		}),
		fixedColumn("event_date", column.Date, func(r row) uint16 { return uint16(getEnd(r) / (24 * time.Hour).Microseconds()) }),
		timeColumn("event_time", func(r row) time.Time { return time.UnixMicro(getEnd(r)) }),
		fixedColumn("event_time_microseconds", microsecondsType, getEnd),
		timeColumn("query_start_time", func(r row) time.Time { return time.UnixMicro(r.StartMicroseconds) }),
		fixedColumn("query_start_time_microseconds", microsecondsType, func(r row) int64 { return r.StartMicroseconds }),
		uint64Column("query_duration_ms", func(r row) int64 { return r.DurationMicroseconds / 1000 }),
		uint64Column("read_rows", func(r row) uint64 { return r.ReadRows }),
		uint64Column("read_bytes", func(r row) uint64 { return r.ReadBytes }),
		uint64Column("written_rows", func(r row) uint64 { return r.WrittenRows }),
		uint64Column("written_bytes", func(r row) uint64 { return r.WrittenBytes }),
		uint64Column("result_rows", func(r row) uint64 { return r.ResultRows }),
		uint64Column("memory_usage", func(r row) int64 { return r.PeakMemoryBytes }),
		stringColumn("current_database", func(r row) string { return r.Database }),
		stringColumn("query", func(r row) string { return r.Text }),
		uint64Column("normalized_query_hash", func(r row) uint64 { return xxh3.HashString(sql.HideLiterals(r.Text)) }),
		stringColumn("query_kind", func(r row) string { return r.Kind }),
		stringArrayColumn("tables", func(r row) []string { return r.Tables }),
		fixedColumn("exception_code", column.Int32, func(r row) int32 { return r.ErrorCode }),
		stringColumn("exception", func(r row) string { return r.Error }),
		flagColumn("is_initial_query", constant[row](true)),
		flagColumn("is_stale", func(r row) bool { return r.IsStale }),
		stringColumn("user", getUser), stringColumn("initial_user", getUser),
		stringColumn("query_id", getQueryID), stringColumn("initial_query_id", getQueryID),
		stringColumn("address", func(r row) string { return r.Address }),
		stringColumn("log_comment", func(r row) string { return r.Comment }),
	}
	read := func(ctx context.Context, request query.VirtualRead, emit func(*column.Block) error) error {
		const blockTextBytes = 1 << 20
		var rows []row
		textBytes := 0
		emitRows := func() error {
			block := buildBlock(columns, rows, func(name string) bool { return request.UsedColumns[name] })
			rows, textBytes = rows[:0], 0
			return emit(block)
		}
		err := e.config.QueryLog.Visit(func(record row) error {
			if request.IsAdmin || record.User == request.User {
				rows, textBytes = append(rows, record), textBytes+len(record.Text)+len(record.Error)+len(record.Comment)
			}
			if len(rows) == rowsPerBlock || textBytes >= blockTextBytes {
				return emitRows()
			}
			return ctx.Err()
		})
		if err != nil {
			return err
		}
		return emitRows()
	}
	return &query.VirtualTable{Fields: listFields(columns), Read: read}
}
