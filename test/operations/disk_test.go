package operations

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/node/server/admin"
)

const smallDiskBytes = 96 << 20

// permissionErrorPattern matches EPERM, EACCES, and the ENOSPC with which user.max_user_namespaces forbids a namespace.
var permissionErrorPattern = regexp.MustCompile(`(?i)operation not permitted|permission denied|must be superuser|unshare failed: no space left`)

// buildMountCommand returns a command that mounts a small tmpfs over directory, copies its files there, and runs the
// arguments that follow. The mount is in a private namespace, so it ends with the process.
func buildMountCommand(directory string) []string {
	script := fmt.Sprintf(`cd "$0" && mount -t tmpfs -o size=%d tmpfs "$0" && cp -a ./. "$0" && cd / && exec "$@"`, smallDiskBytes)
	return []string{"unshare", "--map-root-user", "--mount", "sh", "-c", script, directory}
}

// moveToSmallDisks restarts each node on a small file system. It returns an error only if the user lacks the permission to mount that.
func (f *fixture) moveToSmallDisks() error {
	f.t.Helper()
	probe := append(buildMountCommand(f.t.TempDir()), "true")
	command := exec.CommandContext(f.t.Context(), probe[0], probe[1:]...)
	command.Env = append(os.Environ(), "LC_ALL=C")
	if output, err := command.CombinedOutput(); err != nil {
		if !permissionErrorPattern.Match(output) {
			f.t.Fatalf("mount a tmpfs: %v: %s", err, output)
		}
		return fmt.Errorf("%w: %s", err, output)
	}
	for _, node := range f.Nodes {
		require.NoError(f.t, node.Terminate())
		node.Command = append(buildMountCommand(node.DataDirectory), node.Command...)
		require.NoError(f.t, node.Start(f.t.Context()))
	}
	f.waitForHealth(admin.Healthy)
	return nil
}

func startFixtureOnSmallDisks(t *testing.T, options localcluster.Options) *fixture {
	t.Helper()
	f := startFixture(t, options)
	if err := f.moveToSmallDisks(); err != nil {
		t.Skipf("this user cannot mount a tmpfs: %v", err)
	}
	return f
}

// getFillerPath returns the path of a file on the small disk of node.
func getFillerPath(node *clustertest.Node) string {
	return fmt.Sprintf("/proc/%d/root%s/filler", node.GetPID(), node.DataDirectory)
}

// limitFreeSpace leaves freeBytes on the small disks of nodes, until release is called.
func (f *fixture) limitFreeSpace(freeBytes uint64, nodes ...*clustertest.Node) (release func()) {
	f.t.Helper()
	for _, node := range nodes {
		usage, err := vfs.Default.GetDiskUsage(filepath.Dir(getFillerPath(node)))
		if err != nil || usage.TotalBytes != smallDiskBytes {
			f.t.Fatalf("the disk of %s has %d bytes and error %v, expected %d", node.Name, usage.TotalBytes, err, smallDiskBytes)
		}
		require.NoError(f.t, os.WriteFile(getFillerPath(node), make([]byte, usage.AvailBytes-freeBytes), 0o600))
	}
	return func() {
		for _, node := range nodes {
			require.NoError(f.t, os.Remove(getFillerPath(node)))
		}
	}
}

// fillDisks inserts into the even partition until the shard refuses an insert for lack of space.
func (f *fixture) fillDisks() {
	f.t.Helper()
	const rowCount = 500_000
	// A running merge would reserve space, and release it later.
	f.Nodes[0].Query(f.t, "SYSTEM STOP MERGES "+table+" PARTITION "+evenPartition)
	for start := 0; ; start += rowCount {
		query := fmt.Sprintf("INSERT INTO %s SELECT '2027-03-01', cityHash64(number) FROM numbers(%d, %d)", table, start, rowCount)
		_, err := f.Nodes[0].Execute(f.t, client.Request{Query: query})
		if client.IsRetryable(err) && strings.Contains(err.Error(), "is full") {
			break
		}
		if err != nil && !client.IsRetryable(err) || start > smallDiskBytes {
			f.t.Fatalf("insert after %d rows: error %v, expected a full disk", start, err)
		}
	}
	requireExit(f.t, f.runCommand("status"), 3, "inserts are refused", "disk is nearly full")
}

// Another program takes the last byte of one node's disk, including the journal's reserve.
func TestDiskFilledByAnotherProgram(t *testing.T) {
	t.Parallel()
	f := startFixtureOnSmallDisks(t, localcluster.Options{})
	path := getFillerPath(f.Nodes[0])
	if err := os.WriteFile(path, make([]byte, smallDiskBytes), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("write of %d bytes: error %v, expected ENOSPC", smallDiskBytes, err)
	}
	f.insertBatches(20)
	requireExit(t, f.runCommand("status"), 2, "disk is nearly full")
	require.NoError(t, os.Remove(path))
	f.waitForHealth(admin.Healthy)
	f.verifyContent()
}

// HANG-988. The part has about 8 MB, and 3 MiB are free for merges.
func TestDeleteOfMostRowsOfLargePartFinishesOnFullDisks(t *testing.T) {
	t.Parallel()
	const rowCount = 1_000_000
	f := startFixtureOnSmallDisks(t, localcluster.Options{})
	node := f.Nodes[0]
	node.Query(t, "CREATE TABLE ads.large (day UInt8, id UInt32, hash UInt64) PARTITION BY day ORDER BY id")
	node.Query(t, fmt.Sprintf("INSERT INTO ads.large SELECT 1, number, cityHash64(number) FROM numbers(%d)", rowCount))
	node.Query(t, "OPTIMIZE TABLE ads.large FINAL SETTINGS alter_sync = 2")
	node.Query(t, "SYSTEM SYNC REPLICA ON CLUSTER default ads.large")
	f.limitFreeSpace(smallDiskBytes/3+3<<20, f.Nodes...)
	node.MustExecuteWithRetries(t, client.Request{Query: "DELETE FROM ads.large WHERE id % 100 != 0"})
	node.WaitForResult(t, "SELECT min(is_done) FROM system.mutations WHERE table = 'large'", "1")
	node.WaitForResult(t, "SELECT count(), sum(id) FROM ads.large", "10000\t4999500000")
}

// HANG-936. A hundredth of the rows has nearly all of the part's 8 MB. It is correct that the delete finishes within the 3 MiB that are free for merges.
func TestExpectedFailureDeleteOfFewWideRowsWaitsOnFullDisks(t *testing.T) {
	t.Parallel()
	f := startFixtureOnSmallDisks(t, localcluster.Options{})
	node := f.Nodes[0]
	node.Query(t, "CREATE TABLE ads.wide (id UInt32, payload String) ORDER BY id")
	var rows []byte
	for id := range 10_000 {
		payload := []byte{}
		if id%100 == 0 {
			payload = make([]byte, 80_000)
			_, _ = rand.Read(payload)
		}
		rows = append(binary.AppendUvarint(binary.LittleEndian.AppendUint32(rows, uint32(id)), uint64(len(payload))), payload...)
	}
	node.MustExecuteWithRetries(t, client.Request{Query: "INSERT INTO ads.wide FORMAT RowBinary", Data: rows, Token: "wide"})
	node.Query(t, "OPTIMIZE TABLE ads.wide FINAL SETTINGS alter_sync = 2")
	node.Query(t, "SYSTEM SYNC REPLICA ON CLUSTER default ads.wide")
	release := f.limitFreeSpace(smallDiskBytes/3+3<<20, f.Nodes...)
	node.MustExecuteWithRetries(t, client.Request{Query: "DELETE FROM ads.wide WHERE id % 100 = 0"})
	node.WaitForResult(t, "SELECT is_done, latest_fail_reason LIKE '%is full%' FROM system.mutations WHERE table = 'wide'", "0\t1")
	node.WaitForResult(t, "SELECT count() FROM ads.wide", "9900")
	release()
	node.WaitForResult(t, "SELECT is_done FROM system.mutations WHERE table = 'wide'", "1")
}
