package deletes

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// interruptLoad loads the backup "saved" on f.node, and returns the error of that statement. It calls interrupt during read
// number readIndex of backup.json, which is a named pipe until then. Read 0 is that of the checks, and read 1 that of the load.
func (f *fixture) interruptLoad(readIndex int, interrupt func()) error {
	f.t.Helper()
	paths, err := filepath.Glob(filepath.Join(f.node.DataDirectory, "shadow", "saved", "*", "backup.json"))
	require.NoError(f.t, err)
	path, savedPath := paths[0], filepath.Join(f.node.DataDirectory, "shadow", "saved", "list")
	list, err := os.ReadFile(path)
	require.NoError(f.t, err)
	require.NoError(f.t, os.Rename(path, savedPath))
	require.NoError(f.t, syscall.Mkfifo(path, 0o600))
	result := make(chan error, 1)
	go func() {
		_, err := f.node.Execute(f.t, client.Request{Query: "ALTER TABLE events ATTACH BACKUP 'saved'"})
		result <- err
	}()
	for index := range readIndex + 1 {
		var pipe *os.File
		clustertest.WaitUntil(f.t, "the node reads backup.json", func() (err error) {
			pipe, err = os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0)
			return err
		})
		require.NoError(f.t, os.Remove(path))
		if index < readIndex {
			require.NoError(f.t, syscall.Mkfifo(path, 0o600))
		} else {
			require.NoError(f.t, os.Rename(savedPath, path))
			interrupt()
		}
		_, err = pipe.Write(list)
		require.NoError(f.t, err)
		require.NoError(f.t, pipe.Close())
	}
	return <-result
}

func TestOnlyStatementOfClientInterruptsLoadOfBackup(t *testing.T) {
	f := startFixture(t, 1)
	f.save("first", 1, 2, 3, 4)
	f.run("ALTER TABLE events FREEZE WITH NAME 'saved'")
	// The delete stays pending until finishDelete.
	beginDelete := func(userID int) {
		f.Nodes[2].Kill()
		f.erase(userID, 0)
		f.run("TRUNCATE TABLE events")
	}
	finishDelete := func() {
		f.startNodes(f.Nodes[2])
		f.node.WaitForResult(t, "SELECT min(is_done) FROM system.mutations", "1")
	}
	for readIndex, expectedUsers := range []string{"[2,3,4]", "[3,4]"} {
		beginDelete(readIndex + 1)
		require.NoError(t, f.interruptLoad(readIndex, finishDelete))
		f.expectUsers(expectedUsers)
	}

	beginDelete(3)
	if err := f.interruptLoad(1, func() { finishDelete(); f.run("ALTER TABLE events DROP PARTITION 1") }); !errcode.Is(err, errcode.Unfinished) {
		t.Errorf("a load beside a drop has the error %v, expected code 341", err)
	}
	f.expectResult("SELECT count() FROM events", "0")
}
