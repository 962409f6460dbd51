package replica

import (
	"testing"
	"time"
)

func TestSchedulingMeterCountsOnlyTimeWithoutCPU(t *testing.T) {
	const lateness = 250 * time.Millisecond
	var starved, busy schedulingMeter
	for index := range 30 {
		starved.recordWakeup(lateness, time.Duration(index)*5*time.Millisecond)
		busy.recordWakeup(lateness, time.Duration(index+1)*lateness)
	}
	if starved.average.Round(time.Millisecond) != 245*time.Millisecond || busy.average != 0 {
		t.Errorf("averages are %s when starved and %s when busy, expected 245ms and 0s", starved.average, busy.average)
	}
	if average := busy.recordWakeup(time.Hour, busy.cpuTime); average != heartbeatTimeout/4 {
		t.Errorf("the average is %s after one long pause, expected %s", average, heartbeatTimeout/4)
	}
}
