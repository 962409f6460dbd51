package cores

import (
	"runtime"
	"sync/atomic"
	"time"
)

// Priority is the CPU priority of a task, as an increment of the nice value. Each step is a factor of 1.25
// in CPU share while the cores are contended, so a task is slowed down but never starved.
type Priority int

// The shares are relative to a thread of a query or a live insert.
const (
	ForegroundPriority Priority = 0
	UrgentPriority     Priority = 5  // 33%.
	BulkPriority       Priority = 10 // 11%.
	BackgroundPriority Priority = 14 // 4%.
	IdlePriority       Priority = 19 // 1.5%.
)

// bulkIngestQueryThreadCount halves the latency of a query on 2 cores. journal/flood-scheduling.md has the measurements.
const bulkIngestQueryThreadCount = 4

// threadIdleTimeout is how long a thread waits for another task before it exits.
const threadIdleTimeout = 10 * time.Second

// taskChannels has an unbuffered channel for each priority, on which the idle threads receive.
var taskChannels = map[Priority]chan func(){
	ForegroundPriority: make(chan func()), UrgentPriority: make(chan func()),
	BulkPriority: make(chan func()), BackgroundPriority: make(chan func()), IdlePriority: make(chan func()),
}

// bulkIngestTaskCount counts the running tasks with UrgentPriority or BulkPriority, which a flood causes.
var bulkIngestTaskCount atomic.Int64

// CountQueryThreads returns the default thread count of a query. The kernel shares a core equally among the
// threads of one priority, and in a flood those that receive and store parts outnumber the cores. A query
// then takes more threads, and so a larger share.
func CountQueryThreads() int {
	if bulkIngestTaskCount.Load() > 0 {
		return count + bulkIngestQueryThreadCount
	}
	return count
}

// Run calls task on a thread that has priority, and waits for it. The caller limits the concurrency.
// Goroutines that task starts have ForegroundPriority. task must not hold a lock that inserts need, because
// it can be off the CPU for a long time.
func Run(priority Priority, task func()) {
	if priority == ForegroundPriority {
		task()
		return
	}
	if priority <= BulkPriority {
		bulkIngestTaskCount.Add(1)
		defer bulkIngestTaskCount.Add(-1)
	}
	done := make(chan struct{})
	runTask := func() {
		defer close(done)
		task()
	}
	select {
	case taskChannels[priority] <- runTask:
	default:
		go runThread(priority, runTask)
	}
	<-done
}

// runThread never unlocks its thread, because raising a priority again needs a privilege. The runtime
// therefore terminates the thread when runThread returns.
func runThread(priority Priority, task func()) {
	runtime.LockOSThread()
	lowerThreadPriority(priority)
	runTasks(task, taskChannels[priority])
}

// Go is the go statement for the short tasks of each insert. It reuses an idle goroutine, because a new one
// copies its stack several times on the way into an RPC (journal/insert-fixed-cost.md).
func Go(task func()) {
	select {
	case taskChannels[ForegroundPriority] <- task:
	default:
		go runTasks(task, taskChannels[ForegroundPriority])
	}
}

// runTasks runs task, and then each that arrives on tasks within threadIdleTimeout of the last.
func runTasks(task func(), tasks <-chan func()) {
	for timeout := time.NewTimer(threadIdleTimeout); ; {
		task()
		timeout.Reset(threadIdleTimeout)
		select {
		case task = <-tasks:
		case <-timeout.C:
			return
		}
	}
}
