package errcode

import (
	"log/slog"
	"runtime/debug"
	"sync/atomic"
	"time"
)

// lastPanicLogSeconds is the Unix time of the last logged stack. An expression can panic for each row of a table.
var lastPanicLogSeconds atomic.Int64

// CatchPanic calls run, and returns a panic as a LogicalError that names task. It is for work that every replica repeats after each
// start, where one input would otherwise end all processes. run must hold no lock, and change no state that outlives a failure.
func CatchPanic(task string, run func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			if nowSeconds := time.Now().Unix(); lastPanicLogSeconds.Swap(nowSeconds) != nowSeconds {
				slog.Error("recovered from a panic", "task", task, "panic", cause, "stack", string(debug.Stack()))
			}
			err = New(LogicalError, "%s has panicked: %v", task, cause)
		}
	}()
	return run()
}
