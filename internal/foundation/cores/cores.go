// Package cores separates the number of cores, which sizes every pool of CPU-bound workers, from GOMAXPROCS.
//
// While all of its processors run goroutines, the Go scheduler polls the network and preempts only every
// 10 ms. An insert takes about ten wakeups on its way, so during a flood it would wait for most of 100 ms.
// With spare processors, one is usually idle and waits on the network, and the kernel runs it at once.
// journal/insert-admission.md has the measurements.
package cores

import "runtime"

// spareProcessorCount covers the merges, queries and live inserts that run beside a flood on a small node.
const spareProcessorCount = 6

var count = runtime.GOMAXPROCS(0)

// Count returns the GOMAXPROCS with which the process started.
func Count() int { return count }

// AddSpareProcessors raises GOMAXPROCS above Count. A node calls it when it starts.
func AddSpareProcessors() { runtime.GOMAXPROCS(count + spareProcessorCount) }
