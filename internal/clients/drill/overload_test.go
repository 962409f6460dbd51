package drill

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/httpwire"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestCampaignQueryCountsEachAttempt(t *testing.T) {
	const answer, refusal = errcode.Code(0), errcode.TooManySimultaneousQueries
	// The queries are answered at once, answered at the third attempt, refused three times, and fail without a retry.
	codes := []errcode.Code{answer, refusal, refusal, answer, refusal, refusal, refusal, errcode.SyntaxError}
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		if code := codes[(requestCount.Add(1)-1)%int64(len(codes))]; code != answer {
			http.Error(response, httpwire.FormatError(errcode.New(code, "failed")), http.StatusInternalServerError)
		}
	}))
	defer server.Close()
	options := DefaultOptions()
	options.AttemptTimeout = time.Hour
	shards := []*Shard{{Number: 1, Nodes: []*Node{{Client: client.New(client.Options{Address: server.URL})}}}}
	l := newLoad(&Target{Shards: shards}, options)
	for index := range 4 {
		require.NoError(t, l.shards[0].runCampaignQuery(t.Context(), index, time.Now()))
	}
	l.outstandingQueryCount.Store(maxOutstandingQueries)
	require.NoError(t, l.shards[0].runCampaignQuery(t.Context(), 4, time.Now()))

	l.reporter.report.LiveStartTime = l.startTime
	actual := l.reporter.finish().Figures.Stages["total"].Queries
	actual.AnswerLatency, actual.RefusalLatency = LatencyDistribution{}, LatencyDistribution{}
	expected := QueryTraffic{
		OfferedCount: 4, AttemptCount: 8, AnsweredCount: 2, RefusedCount: 5, Errors: map[string]int64{"SYNTAX_ERROR": 1},
		UnsentCount: 1, UnansweredCount: 3,
	}
	if difference := cmp.Diff(expected, actual); difference != "" || requestCount.Load() != expected.AttemptCount {
		t.Errorf("%d requests; queries (-expected +actual):\n%s", requestCount.Load(), difference)
	}
}

// buildBurstReport returns the decoded JSON of a generator that runs for 20 s, with a burst from 5 s to 10 s. Its queries are refused
// from the burst until refusalEnd, and its live inserts are slow until slowEnd.
func buildBurstReport(t *testing.T, refusalEnd, slowEnd int64) *Report {
	const startSeconds = 1000
	reporter := newReporter(Options{SteadyDuration: 5 * time.Second, BurstQueriesPerSecond: 100, BurstStart: 5 * time.Second, BurstDuration: 5 * time.Second})
	reporter.report.LiveStartTime = time.Unix(startSeconds, 0)
	for second := range int64(20) {
		reporter.updateSample(time.Unix(startSeconds+second, 0), func(sample *Sample) {
			sample.LiveRows, sample.Queries.AnsweredCount = 1000, 1
			sample.Queries.AnswerLatency.addLatency(20 * time.Millisecond)
			sample.LiveInsertLatency.addLatency(12_345 * time.Microsecond)
			if second >= 5 && second < refusalEnd {
				sample.Queries.RefusedCount, sample.LeaderChanges, sample.InsertErrors = 50, 1, map[string]int64{"TABLE_IS_READ_ONLY": 2}
				sample.Queries.RefusalLatency.addLatency(time.Millisecond)
			}
			if second >= 5 && second < slowEnd {
				sample.LiveInsertLatency.addLatency(2 * time.Second)
			}
		})
	}
	text, err := json.Marshal(reporter.finish())
	require.NoError(t, err)
	var report Report
	require.NoError(t, json.Unmarshal(text, &report))
	return &report
}

func TestMergedStagesSumAllGenerators(t *testing.T) {
	stages := MergeReports(buildBurstReport(t, 10, 0), buildBurstReport(t, 10, 6)).Figures.Stages
	expected := StageFigures{Seconds: 5, LiveRowsPerSecond: 2000, AnsweredPerSecond: 2, RefusedPerSecond: 100, Traffic: Traffic{
		LiveRows: 10_000, LiveInsertLatency: LatencyDistribution{MedianMilliseconds: 13, P99Milliseconds: 2000},
		InsertErrors: map[string]int64{"TABLE_IS_READ_ONLY": 20}, LeaderChanges: 10,
		Queries: QueryTraffic{
			AnsweredCount: 10, RefusedCount: 500, AnswerLatency: LatencyDistribution{MedianMilliseconds: 20, P99Milliseconds: 20},
			RefusalLatency: LatencyDistribution{MedianMilliseconds: 1, P99Milliseconds: 1},
		},
	}}
	if difference := cmp.Diff(expected, stages["burst"]); difference != "" {
		t.Errorf("burst (-expected +actual):\n%s", difference)
	}
	if steady := stages["steady"]; steady.Seconds != 5 || steady.Queries.RefusedCount != 0 || steady.LiveInsertLatency.P99Milliseconds != 13 {
		t.Errorf("steady stage %+v, expected 5 s without the burst", steady)
	}
}

func TestBurstRecoveryWaitsForQueriesAndInserts(t *testing.T) {
	for _, test := range []struct {
		refusalEnd, slowEnd int64
		expected            *int64
	}{{10, 10, new(int64(0))}, {12, 0, new(int64(2))}, {12, 14, new(int64(4))}, {18, 0, nil}} {
		actual := MergeReports(buildBurstReport(t, test.refusalEnd, 0), buildBurstReport(t, 0, test.slowEnd)).Figures.BurstRecoverySeconds
		if difference := cmp.Diff(test.expected, actual); difference != "" {
			t.Errorf("refusals until %d s and slow inserts until %d s: recovery (-expected +actual):\n%s", test.refusalEnd, test.slowEnd, difference)
		}
	}
}
