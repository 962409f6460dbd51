package catalog

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// These tests are expected failures. Each requires the wrong result of its known issue, so that a fix also removes the issue.

// CRASH-303. A disk without a free inode creates no file, and every vote needs one.
func TestExpectedFailureDropNeedsFreeInode(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	c.mustExecute("s1r1", "CREATE TABLE t (a UInt8) ORDER BY a")
	var lacksInodes, hasRefusedVote atomic.Bool
	c.diskErrors = errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpCreate || !lacksInodes.Load() {
			return nil
		}
		if strings.Contains(operation.Path, voteFile) {
			hasRefusedVote.Store(true)
		}
		return syscall.ENOSPC
	})
	for _, node := range c.Topology.ListNodes() {
		c.crashNode(node.Name)
		waitUntil(t, "the catalog is confirmed", c.startNode(node.Name).IsReady)
	}
	lacksInodes.Store(true)
	if err := c.execute(t.Context(), "s1r1", "DROP TABLE t"); !errcode.Is(err, errcode.TableIsReadOnly) || !hasRefusedVote.Load() {
		t.Errorf("error %v and hasRefusedVote = %t, expected TableIsReadOnly after a refused vote", err, hasRefusedVote.Load())
	}
	lacksInodes.Store(false)
	c.mustExecute("s1r1", "DROP TABLE t")
}
