package engine

import (
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// minProgressInterval bounds the rate of reports that a client can request.
const minProgressInterval = 10 * time.Millisecond

// progressReporter calls Session.OnProgress periodically. It wraps the output and Session.OnStart, so that a server never sees two of
// these calls at once.
type progressReporter struct {
	mutex     sync.Mutex
	output    column.BlockWriter
	timer     *time.Timer
	isStopped bool
}

// startProgress starts the reports that the session requests. None runs after the returned function has returned.
func (x *execution) startProgress() (stop func()) {
	onProgress, onStart := x.session.OnProgress, x.session.OnStart
	if onProgress == nil {
		return func() {}
	}
	r, interval := &progressReporter{output: x.output}, max(x.session.ProgressInterval, minProgressInterval)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.timer = time.AfterFunc(interval, func() {
		statistics := x.progress.GetStatistics()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if !r.isStopped {
			onProgress(Result{ReadRows: statistics.ReadRows, ReadBytes: statistics.ReadBytes})
			r.timer.Reset(interval)
		}
	})
	x.output = r
	if onStart != nil {
		x.session.OnStart = func(isStale bool) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			onStart(isStale)
		}
	}
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.isStopped, x.session.OnStart = true, onStart
		r.timer.Stop()
	}
}

func (r *progressReporter) WriteHeader(fields []column.Field) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.output.WriteHeader(fields)
}

func (r *progressReporter) WriteBlock(block *column.Block) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.output.WriteBlock(block)
}

func (r *progressReporter) WriteTotals(block *column.Block) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.output.WriteTotals(block)
}
