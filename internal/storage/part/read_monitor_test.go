package part

import (
	"io"
	"io/fs"
	"syscall"
	"testing"
	"time"
)

func TestReadMonitorReportsOnlyRecentErrorsAndStalls(t *testing.T) {
	var monitor readMonitor
	now := time.Unix(0, 0)
	checkAfter := func(delay time.Duration, expectsFault bool) {
		t.Helper()
		now = now.Add(delay)
		if err := monitor.checkReads(now); (err != nil) != expectsFault {
			t.Fatalf("error %v, expected a fault: %t", err, expectsFault)
		}
	}
	pending := monitor.beginRead()
	for _, err := range []error{nil, io.EOF, fs.ErrNotExist, nil} { // A read is pending at each check, but never the same one.
		checkAfter(2*readStallTimeout, false)
		next := monitor.beginRead()
		monitor.finishRead(pending, err)
		pending = next
	}
	checkAfter(0, false)
	monitor.finishRead(monitor.beginRead(), nil)
	checkAfter(2*readStallTimeout, true)
	monitor.finishRead(pending, nil)
	checkAfter(0, false)

	monitor.finishRead(monitor.beginRead(), syscall.EIO)
	checkAfter(0, true)
	checkAfter(readErrorLifetime, true)
	checkAfter(time.Second, false)
}
