package admin

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestStatusNamesStalledDiskThatBlocksReport(t *testing.T) {
	t.Parallel()
	observed := observeHealthyCluster()
	observed.reports["s1r2"] = waitForReport(func() *nodeReport { <-t.Context().Done(); return nil }, func() bool { return true })
	problems := evaluateCluster(observed).Problems
	if len(problems) != 1 || problems[0].Node != "s1r2" || problems[0].Action != diskAdvice {
		t.Fatalf("problems %+v, expected one with the advice to check the disk of s1r2", problems)
	}
	require.Contains(t, problems[0].Description, "stalled disk")
}

func TestSlowReportOfWorkingDiskIsReturned(t *testing.T) {
	t.Parallel()
	expected, timedOut := &nodeReport{}, make(chan struct{})
	if actual := waitForReport(func() *nodeReport { <-timedOut; return expected }, func() bool { close(timedOut); return false }); actual != expected {
		t.Errorf("report %+v, expected the result of buildReport", actual)
	}
}
