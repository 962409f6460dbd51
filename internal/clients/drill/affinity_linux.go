package drill

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// pinProcess binds every thread of this process to cpus, if there are any. New threads inherit the binding.
func pinProcess(cpus []int) error {
	if len(cpus) == 0 {
		return nil
	}
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		return err
	}
	for _, thread := range threads {
		threadID, err := strconv.Atoi(thread.Name())
		if err == nil {
			err = unix.SchedSetaffinity(threadID, &set)
		}
		if err != nil && !errors.Is(err, unix.ESRCH) {
			return fmt.Errorf("bind thread %s to CPUs %v: %w", thread.Name(), cpus, err)
		}
	}
	runtime.GOMAXPROCS(len(cpus))
	return nil
}
