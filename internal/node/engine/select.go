package engine

import (
	"context"

	"lodestone.example/lodestone.git/internal/config/auth"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/query"
)

func (x *execution) newRequest(statement *sql.Select) query.Request {
	request := query.Request{
		Select: statement, Database: x.qualify(sql.TableName{}).Database, Settings: x.settings, Parameters: x.session.Parameters,
		User: x.session.User.Name, IsAdmin: x.session.User.Role >= auth.Admin, QueryID: x.session.QueryID,
		Admission: x.session.admission, IsForWrite: x.isWrite,
	}
	if x.process != nil {
		request.QueryID, request.QueryText = x.process.queryID, x.process.text
	}
	return request
}

// newUserRequest is newRequest for a SELECT that the user wrote, which must state the scope of the target of a Distributed table.
func (x *execution) newUserRequest(statement *sql.Select) query.Request {
	request := x.newRequest(statement)
	request.CheckUnscopedRead = func(name sql.TableName) error { return x.config.Catalog.GetState().CheckUnscopedRead(name) }
	return request
}

func (x *execution) runQuery(ctx context.Context, statement *sql.Select, output column.BlockWriter) error {
	request, hasStarted := x.newUserRequest(statement), false
	request.Progress = &x.progress
	if output == x.output {
		request.InterruptOutput, request.OutputSlot = x.session.InterruptOutput, x.session.OutputSlot
	}
	request.OnStart = func(stale bool) {
		if hasStarted = true; x.session.OnStart != nil {
			x.session.OnStart(stale)
		}
	}
	return x.retryWithNewerCatalog(ctx, func() (bool, error) {
		statistics, err := x.executor.Run(ctx, request, output)
		x.result = Result{
			Stale: statistics.Stale, ReadRows: statistics.ReadRows, ReadBytes: statistics.ReadBytes, ResultRows: statistics.ResultRows,
			RowsBeforeLimit: statistics.RowsBeforeLimit, PeakMemoryBytes: statistics.PeakMemoryBytes, TableNames: statistics.TableNames,
		}
		return !hasStarted, err
	})
}

func (x *execution) explainQuery(ctx context.Context, statement *sql.Select) error {
	lines, err := planWithCurrentColumns(ctx, x, x.newUserRequest(statement), x.executor.Explain)
	if err != nil {
		return err
	}
	return writeRows(x, lines, stringColumn("explain", func(line string) string { return line }))
}
