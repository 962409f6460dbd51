package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

const (
	// ReleasedBinaryVariable names an executable of the previous release. Without it, a test package builds one from the Git history.
	ReleasedBinaryVariable = "LODESTONE_TEST_RELEASED_BINARY"
	releasedCommit         = "76083bc"
)

var releasedBuild struct {
	once sync.Once
	path string
	err  error
}

// GetReleasedBinary returns the path of the executable of the previous release, and builds it on first use.
func GetReleasedBinary(t testing.TB) string {
	t.Helper()
	if path := os.Getenv(ReleasedBinaryVariable); path != "" {
		return path
	}
	moduleDirectory := GetModuleDirectory(t)
	releasedBuild.once.Do(func() { releasedBuild.path, releasedBuild.err = buildRelease(moduleDirectory) })
	require.NoError(t, releasedBuild.err)
	return releasedBuild.path
}

func buildRelease(moduleDirectory string) (path string, err error) {
	sourceDirectory, archivePath := filepath.Join(buildDirectory, releasedCommit), filepath.Join(buildDirectory, releasedCommit+".tar")
	path = filepath.Join(buildDirectory, "lodestone-"+releasedCommit)
	for _, arguments := range [][]string{
		{"git", "-C", moduleDirectory, "archive", "--prefix", releasedCommit + "/", "--output", archivePath, releasedCommit},
		{"tar", "-C", buildDirectory, "-xf", archivePath},
		{"go", "-C", sourceDirectory, "build", "-buildvcs=false", "-ldflags=-w", "-o", path, "./cmd/lodestone"},
	} {
		if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			return "", fmt.Errorf("build release %s, which needs a clone with its history or $%s: %q: %w\n%s", releasedCommit, ReleasedBinaryVariable, arguments, err, output)
		}
	}
	return path, nil
}
