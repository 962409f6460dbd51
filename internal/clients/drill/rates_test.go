package drill

import (
	"testing"
	"time"
)

func TestComputeFaultRates(t *testing.T) {
	// The backlog appears in second 1, and under a tenth of it remains after second 9.
	var series []Sample
	for second, rowCount := range []int64{0, 30, 100, 100, 60, 10, 10, 50, 80, 80, 5, 5} {
		series = append(series, Sample{UnixTime: int64(second), Rows: rowCount, BacklogChangeRows: -rowCount})
	}
	series[1].BacklogChangeRows += 530
	newFault := func(startMilliseconds, endMilliseconds int64) Event {
		return Event{Kind: EventFault, Time: time.UnixMilli(startMilliseconds), EndTime: time.UnixMilli(endMilliseconds)}
	}
	for name, test := range map[string]struct {
		timeline []Event
		expected FaultRates
	}{
		"no fault":          {nil, FaultRates{0, 0, 410.0 / 7, 0}},
		"in the drain":      {[]Event{newFault(4500, 7500)}, FaultRates{2, 10, 100, 0.1}},
		"without an end":    {[]Event{{Kind: EventFault, Time: time.UnixMilli(4500)}}, FaultRates{0, 0, 100, 0}},
		"beyond the drain":  {[]Event{newFault(4500, 60_000)}, FaultRates{4, 37.5, 100, 0.375}},
		"the slower of two": {[]Event{newFault(4000, 5000), newFault(6000, 7000)}, FaultRates{1, 10, 100, 0.1}},
		"in the restore": {
			[]Event{newFault(1500, 7200), {Kind: EventResume, Time: time.UnixMilli(7500)}}, FaultRates{5, 56, 80, 0.7},
		},
	} {
		if actual := MergeReports(&Report{Series: series, Timeline: test.timeline}).Figures.FaultRates; actual != test.expected {
			t.Errorf("%s: rates %+v, expected %+v", name, actual, test.expected)
		}
	}
}
