package main

import (
	"fmt"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readProcessCPU returns the user and system time of a process. The clock ID is what clock_getcpuclockid(3)
// returns on Linux. Unlike /proc/PID/stat, it is not rounded to 10 ms.
func readProcessCPU(processID int) (time.Duration, error) {
	const schedulerClock = 2
	var value unix.Timespec
	if err := unix.ClockGettime(int32(^processID<<3|schedulerClock), &value); err != nil {
		return 0, fmt.Errorf("read the CPU time of process %d: %w", processID, err)
	}
	return time.Duration(value.Nano()), nil
}

// readLodestoneCPU returns the CPU time of the nodes and that of the coordinators.
func (s *systems) readLodestoneCPU() (nodes, coordinators time.Duration, err error) {
	add := func(sum *time.Duration, processID int) {
		if err == nil {
			var cpuTime time.Duration
			cpuTime, err = readProcessCPU(processID)
			*sum += cpuTime
		}
	}
	for _, node := range s.cluster.Nodes {
		add(&nodes, node.GetPID())
	}
	for _, member := range s.cluster.Coordinators {
		add(&coordinators, member.GetPID())
	}
	return nodes, coordinators, err
}

// readClickHouseCPU returns the CPU time of ClickHouse's merge threads, and that of its other threads.
func (s *systems) readClickHouseCPU() (merges, others time.Duration, err error) {
	threads, err := procfs.AllThreads(s.clickHouse.ProcessID())
	if err != nil {
		return 0, 0, err
	}
	for _, thread := range threads {
		// An error means that the thread has ended, which a merge thread never does.
		if name, err := thread.Comm(); err == nil && name == "MergeMutate" {
			statistics, err := thread.Schedstat()
			if err != nil {
				return 0, 0, err
			}
			merges += time.Duration(statistics.RunningNanoseconds)
		}
	}
	total, err := readProcessCPU(s.clickHouse.ProcessID())
	return merges, total - merges, err
}
