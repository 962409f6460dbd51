package cores

import "time"

// goroutineIdleTimeout is how long a goroutine waits for another task before it exits.
const goroutineIdleTimeout = 10 * time.Second

// tasks is unbuffered. The idle goroutines receive on it.
var tasks = make(chan func())

// Go is the go statement for the short tasks of each insert. It reuses an idle goroutine, because a new one
// copies its stack several times on the way into an RPC (journal/insert-fixed-cost.md).
func Go(task func()) {
	select {
	case tasks <- task:
	default:
		go runTasks(task)
	}
}

// runTasks runs task, and then each that arrives within goroutineIdleTimeout of the last.
func runTasks(task func()) {
	for timeout := time.NewTimer(goroutineIdleTimeout); ; {
		task()
		timeout.Reset(goroutineIdleTimeout)
		select {
		case task = <-tasks:
		case <-timeout.C:
			return
		}
	}
}
