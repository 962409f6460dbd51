package history

import (
	"os"
	"path/filepath"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestRecoveredPanicIsViolation(t *testing.T) {
	const usualRecord = `{"level":"INFO","msg":"the node has started","directory":"/tmp/panics/s1r1"}` + "\n"
	for record, expectedCount := range map[string]int{
		"": 0,
		`{"level":"ERROR","msg":"panic in a query","panic":"index out of range"}`:            1,
		`{"level":"ERROR","msg":"panic in a native connection"}`:                             1,
		`{"level":"ERROR","msg":"peer handler panicked"}`:                                    1,
		`{"level":"WARN","msg":"http: panic serving 127.0.0.1:1: nil pointer dereference"}`:  1,
		`{"level":"WARN","msg":"merge failed","error":"the merge has panicked: nil vector"}`: 1,
		"panic: runtime error": 1,
	} {
		path := filepath.Join(t.TempDir(), "s1r1.log")
		require.NoError(t, os.WriteFile(path, []byte(usualRecord+record+"\n"+usualRecord), 0o644))
		r := newRunner(Options{Log: func(string) {}})
		r.checkLogForPanics(path)
		if violations := Check(r.copyHistory()); len(violations) != expectedCount {
			t.Errorf("record %q: violations %v, expected %d", record, violations, expectedCount)
		}
	}
}
