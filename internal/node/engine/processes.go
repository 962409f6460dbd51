package engine

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"lodestone.example/lodestone.git/internal/statements/query"
)

// process is a running statement.
type process struct {
	// id is unique in the cluster. Clients choose queryID, which can repeat.
	id                                         string
	queryID, text, user, address, databaseName string
	startTime                                  time.Time
	progress                                   query.Progress
	isKilled                                   atomic.Bool
	cancel                                     context.CancelFunc
	done                                       chan struct{} // Closed when the statement has ended.
}

type processList struct {
	mutex     sync.Mutex
	processes map[string]*process // By id.
}

// add registers the current statement of session. Killing it cancels the returned context.
func (l *processList) add(ctx context.Context, session *Session) (context.Context, *process) {
	p := &process{
		id: uuid.NewString(), text: session.QueryText, user: session.User.Name, address: session.ClientAddress,
		databaseName: session.Database, startTime: time.Now(), done: make(chan struct{}),
	}
	p.queryID = cmp.Or(session.QueryID, p.id)
	ctx, p.cancel = context.WithCancel(ctx)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.processes == nil {
		l.processes = map[string]*process{}
	}
	l.processes[p.id] = p
	return ctx, p
}

func (l *processList) remove(p *process) {
	p.cancel()
	close(p.done)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.processes, p.id)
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
		stringColumn("initial_query_id", func(p *process) string { return p.queryID }),
		flagColumn("is_initial_query", constant[*process](true)),
		stringColumn("user", func(p *process) string { return p.user }),
		stringColumn("address", func(p *process) string { return p.address }),
		stringColumn("current_database", func(p *process) string { return p.databaseName }),
		floatColumn("elapsed", func(p *process) float64 { return time.Since(p.startTime).Seconds() }),
		flagColumn("is_cancelled", func(p *process) bool { return p.isKilled.Load() }),
		uint64Column("read_rows", func(p *process) uint64 { return p.progress.GetStatistics().ReadRows }),
		uint64Column("read_bytes", func(p *process) uint64 { return p.progress.GetStatistics().ReadBytes }),
		int64Column("memory_usage", func(p *process) int64 { return p.progress.GetStatistics().PeakMemoryBytes }),
		stringColumn("query", func(p *process) string { return p.text }),
		stringColumn("host_name", constant[*process](e.config.NodeName)),
		stringColumn("process_id", func(p *process) string { return p.id }),
	)
}
