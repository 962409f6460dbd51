// Package require holds the assertions that the tests of many packages share. Each ends the test at a failure.
package require

import (
	"strings"
	"testing"
)

// NoError requires that err is nil.
func NoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Contains requires that actual contains each of expectedTexts.
func Contains(t testing.TB, actual string, expectedTexts ...string) {
	t.Helper()
	for _, expected := range expectedTexts {
		if !strings.Contains(actual, expected) {
			t.Fatalf("text %q is absent from:\n%.5000s", expected, actual)
		}
	}
}
