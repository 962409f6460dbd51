package drill

import "testing"

func TestLackNeedsEveryBaselineAndLaggingReplica(t *testing.T) {
	buildBaseline := func(todayRows, lagRows int64) baseline {
		return baseline{partitions: []partSummary{{rowCount: todayRows}, {rowCount: lagRows}}}
	}
	for name, test := range map[string]struct {
		third    baseline
		expected bool
	}{
		"replica that has missed the lag rows": {buildBaseline(100, 0), true},
		"replica that is down":                 {baseline{}, false},
		"inserts in flight":                    {buildBaseline(450, 990), false},
	} {
		if actual := canMeasureLack([]baseline{buildBaseline(500, 1000), buildBaseline(490, 1000), test.third}, 1000); actual != test.expected {
			t.Errorf("%s: canMeasureLack is %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestFetchRatioOmitsShardsWithoutMeasuredLack(t *testing.T) {
	figures := computeFigures(&Report{Shards: []ShardResult{{FetchedBytes: 11, LackedBytes: 10}, {FetchedBytes: 5000}}})
	if figures.FetchedPerLackedByte != 1.1 || figures.FetchedBytes != 5011 {
		t.Errorf("ratio %v of %d fetched bytes, expected 1.1 and 5011", figures.FetchedPerLackedByte, figures.FetchedBytes)
	}
}
