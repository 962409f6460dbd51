package localcluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestExitCauseStartsAtCrashOfLatestRun(t *testing.T) {
	directory := t.TempDir()
	outputPath := filepath.Join(directory, "output")
	process := &Process{LogPath: filepath.Join(directory, "log"), Command: []string{"cat", outputPath}}
	stacks := strings.Repeat("goroutine\n", 100)
	for _, test := range []struct{ output, expected string }{
		{"started\nruntime: no thread\nfatal error: newosproc\n" + stacks, "runtime: no thread\nfatal error: newosproc"},
		{"panic: index\n" + stacks, "panic: index\ngoroutine"},
		{"started\nready\nthe disk is full\n", "ready\nthe disk is full"},
	} {
		require.NoError(t, os.WriteFile(outputPath, []byte(test.output), 0o600))
		require.NoError(t, process.Launch())
		<-process.current.Load().exited
		if actual := process.ReadExitCause(2); actual != test.expected {
			t.Errorf("cause %q, expected %q", actual, test.expected)
		}
	}
}
