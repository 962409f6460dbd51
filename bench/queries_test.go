package main

import "testing"

func TestCompareAnswers(t *testing.T) {
	for _, test := range []struct {
		actual, expected string
		tolerances       []float64
		isEqual          bool
	}{
		{"a\t1\n", "a\t1\n", nil, true},
		{"a\t1\n", "b\t1\n", []float64{1}, false},
		{"1\n2\n", "1\n", nil, false},
		{"1\t2", "1", nil, false},
		{"18446744073709551614", "18446744073709551615", nil, false},
		{"0.30000000000000004", "0.3", nil, true},
		{"0.31", "0.3", nil, false},
		{"101\t7", "100\t7", []float64{uniqTolerance}, true},
		{"100\t701", "100\t700", []float64{uniqTolerance}, false},
		{"[11,20]", "[10,20]", []float64{quantileTolerance}, true},
		{"[10,30]", "[10,20]", []float64{quantileTolerance}, false},
	} {
		if err := compareAnswers(test.actual, test.expected, test.tolerances); (err == nil) != test.isEqual {
			t.Errorf("compare %q with %q at tolerances %v: error %v, expected equality %t",
				test.actual, test.expected, test.tolerances, err, test.isEqual)
		}
	}
}
