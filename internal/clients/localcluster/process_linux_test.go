package localcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestPauseReturnsAfterProcessHasStopped(t *testing.T) {
	process := &Process{LogPath: filepath.Join(t.TempDir(), "log"), Command: []string{"sleep", "1000"}}
	require.NoError(t, process.Launch())
	defer process.Kill()
	for range 200 {
		require.NoError(t, process.Pause())
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.GetPID()))
		require.NoError(t, err)
		require.Contains(t, string(status), "T (stopped)")
		require.NoError(t, process.Resume())
	}
}
