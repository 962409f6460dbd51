package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

// The nodes of TestRunbook run as the user of its commands, so it cannot detect a copy with the wrong owner.
func TestRunbookGivesBackupCopyToUserOfNode(t *testing.T) {
	t.Parallel()
	workingDirectory, nodeUserID, nodeGroupID := t.TempDir(), os.Geteuid()+1, os.Getegid()+1
	nodeDirectory := filepath.Join(workingDirectory, "s1r3")
	require.NoError(t, os.MkdirAll(filepath.Join(nodeDirectory, "tables"), 0o700))
	if err := os.Chown(filepath.Join(nodeDirectory, "tables"), nodeUserID, nodeGroupID); err != nil {
		t.Skipf("this user cannot change the owner of a directory: %v", err)
	}
	require.NoError(t, os.MkdirAll(filepath.Join(workingDirectory, "nightly", "table"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(workingDirectory, "nightly", "table", "part"), nil, 0o600))

	blocks := blockPattern.FindAllStringSubmatch(readRepositoryFile(t, "docs/runbook.md"), -1)
	index := slices.IndexFunc(blocks, func(match []string) bool { return strings.Contains(match[1], "ATTACH BACKUP") })
	if index < 0 {
		t.Fatal("the runbook has no block with ATTACH BACKUP")
	}
	copyCommands, _, _ := strings.Cut(blocks[index][1], "lodestone sql")
	command := exec.CommandContext(t.Context(), "bash", "-u", "-c", copyCommands)
	command.Dir, command.Env = workingDirectory, append(os.Environ(), "DATA="+workingDirectory, "NODE=s1r3")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v from:\n%s\n%s", err, copyCommands, output)
	}
	for _, path := range []string{"shadow", "shadow/load", "shadow/load/table", "shadow/load/table/part"} {
		var status syscall.Stat_t
		require.NoError(t, syscall.Stat(filepath.Join(nodeDirectory, path), &status))
		if int(status.Uid) != nodeUserID || int(status.Gid) != nodeGroupID {
			t.Errorf("%s has the owner %d:%d, expected %d:%d", path, status.Uid, status.Gid, nodeUserID, nodeGroupID)
		}
	}
}
