package engine

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/query"
)

// process is a running statement, or a fragment of the statement of another node.
type process struct {
	// id is unique in the cluster. Clients choose queryID, which can repeat.
	id                                         string
	queryID, text, user, address, databaseName string
	startTime                                  time.Time
	initialQueryID                             string
	getStatistics                              func() query.Statistics
	isKilled                                   atomic.Bool
	cancel                                     context.CancelFunc
	done                                       chan struct{} // Closed when the statement has ended.
}

func (p *process) isInitial() bool { return p.queryID == p.initialQueryID }

type processList struct {
	mutex     sync.Mutex
	processes map[string]*process // By id.
}

// runProcess lists p while run runs, and lets KILL QUERY cancel it. It logs a statement that is killed or exceeds a limit.
func (e *Engine) runProcess(ctx context.Context, p *process, run func(context.Context) error) error {
	p.id, p.startTime, p.done = uuid.NewString(), time.Now(), make(chan struct{})
	p.queryID = cmp.Or(p.queryID, p.id)
	p.initialQueryID = cmp.Or(p.initialQueryID, p.queryID)
	ctx, p.cancel = context.WithCancel(ctx)
	e.processes.add(p)
	defer e.processes.remove(p)
	err := run(ctx)
	if p.isKilled.Load() && errcode.Is(err, errcode.TableIsReadOnly) && errors.Is(err, context.Canceled) {
		err = context.Canceled // The kill ended a wait for the catalog, and a client would repeat the statement after that refusal.
	}
	var message string
	switch {
	case errcode.Is(err, errcode.QueryWasCancelled) && (p.isKilled.Load() || errcode.IsPermanent(err)): // p or one of its fragments.
		message, err = "query killed", errcode.NewPermanent(errcode.QueryWasCancelled, "the statement was cancelled by KILL QUERY")
	case errcode.Is(err, errcode.MemoryLimitExceeded):
		message = "query exceeded a memory limit"
	case errcode.Is(err, errcode.TimeoutExceeded) && p.isInitial():
		message = "query timed out"
	default:
		return err
	}
	statistics := p.getStatistics()
	e.config.Logger.Warn(message, "query_id", p.initialQueryID, "user", p.user, "tables", strings.Join(column.MapSlice(statistics.TableNames, sql.TableName.String), ","),
		"elapsed", time.Since(p.startTime), "read_rows", statistics.ReadRows, "peak_memory_bytes", statistics.PeakMemoryBytes, "error", err)
	return err
}

// runFragment implements query.Config.RunFragment.
func (e *Engine) runFragment(ctx context.Context, fragment query.Fragment, run func(context.Context) error) error {
	if fragment.Table == (sql.TableName{Database: ddl.SystemDatabase, Name: "processes"}) {
		return run(ctx) // KILL QUERY ON CLUSTER would find its own search.
	}
	return e.runProcess(ctx, &process{
		initialQueryID: fragment.QueryID, text: fragment.QueryText, user: fragment.User, databaseName: fragment.Database,
		getStatistics: fragment.GetStatistics,
	}, run)
}

func (l *processList) add(p *process) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.processes == nil {
		l.processes = map[string]*process{}
	}
	l.processes[p.id] = p
}

func (l *processList) remove(p *process) {
	p.cancel()
	close(p.done)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.processes, p.id)
}

func (l *processList) count() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.processes)
}

func (l *processList) find(id string) *process {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.processes[id]
}

// listVisible returns the processes that the user of request may see, oldest first.
func (l *processList) listVisible(_ context.Context, request query.VirtualRead) ([]*process, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	processes := slices.SortedFunc(maps.Values(l.processes), func(a, b *process) int { return a.startTime.Compare(b.startTime) })
	return slices.DeleteFunc(processes, func(p *process) bool { return !request.IsAdmin && p.user != request.User }), nil
}

func (e *Engine) defineProcesses() *query.VirtualTable {
	return newVirtualTable(e.processes.listVisible,
		stringColumn("query_id", func(p *process) string { return p.queryID }),
		stringColumn("initial_query_id", func(p *process) string { return p.initialQueryID }),
		flagColumn("is_initial_query", (*process).isInitial),
		stringColumn("user", func(p *process) string { return p.user }),
		stringColumn("address", func(p *process) string { return p.address }),
		stringColumn("current_database", func(p *process) string { return p.databaseName }),
		floatColumn("elapsed", func(p *process) float64 { return time.Since(p.startTime).Seconds() }),
		flagColumn("is_cancelled", func(p *process) bool { return p.isKilled.Load() }),
		uint64Column("read_rows", func(p *process) uint64 { return p.getStatistics().ReadRows }),
		uint64Column("read_bytes", func(p *process) uint64 { return p.getStatistics().ReadBytes }),
		int64Column("memory_usage", func(p *process) int64 { return p.getStatistics().PeakMemoryBytes }),
		stringColumn("query", func(p *process) string { return p.text }),
		stringColumn("host_name", constant[*process](e.config.NodeName)),
		stringColumn("process_id", func(p *process) string { return p.id }),
	)
}
