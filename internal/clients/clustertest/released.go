package clustertest

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

// ReleaseDirectoryVariable names the directory with the executables of earlier releases, each as lodestone-COMMIT. The default
// is bin/ of the module. A missing executable is built from the Git history.
const ReleaseDirectoryVariable = "LODESTONE_TEST_RELEASE_DIRECTORY"

// GetReleasedBinary returns the path of the executable of v0.3, which has cluster format version 3.
func GetReleasedBinary(t testing.TB) string {
	t.Helper()
	return getRelease(t, "76083bc")
}

// GetVersion4Binary returns the path of the executable of v0.4, which has cluster format version 4.
func GetVersion4Binary(t testing.TB) string {
	t.Helper()
	return getRelease(t, "81409328")
}

func getRelease(t testing.TB, commit string) string {
	t.Helper()
	moduleDirectory := GetModuleDirectory(t)
	path := filepath.Join(cmp.Or(os.Getenv(ReleaseDirectoryVariable), filepath.Join(moduleDirectory, "bin")), "lodestone-"+commit)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o750))
	// Test packages run as concurrent processes. The lock lets one of them build, and the others wait for it.
	lock, err := os.Create(path + ".lock")
	require.NoError(t, err)
	defer lock.Close()
	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	if _, err := os.Stat(path); err != nil {
		require.NoError(t, buildRelease(moduleDirectory, commit, t.TempDir(), path+".new"))
		require.NoError(t, os.Rename(path+".new", path))
	}
	return path
}

func buildRelease(moduleDirectory, commit, scratchDirectory, outputPath string) error {
	archivePath := filepath.Join(scratchDirectory, "source.tar")
	for _, arguments := range [][]string{
		{"git", "-C", moduleDirectory, "archive", "--output", archivePath, commit},
		{"tar", "-C", scratchDirectory, "-xf", archivePath},
		{"go", "-C", scratchDirectory, "build", "-buildvcs=false", "-ldflags=-w", "-o", outputPath, "./cmd/lodestone"},
	} {
		if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("build release %s, which needs a clone with its history or $%s: %q: %w\n%s", commit, ReleaseDirectoryVariable, arguments, err, output)
		}
	}
	return nil
}
