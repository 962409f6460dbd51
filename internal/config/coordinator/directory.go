package coordinator

import (
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"lodestone.example/lodestone.git/internal/foundation/diraddress"
	"lodestone.example/lodestone.git/internal/foundation/durable"
)

func hasLog(dataDirectory string) bool { return wal.Exist(datadir.ToWALDir(dataDirectory)) }

// bindAddress refuses the log of a member at another address. That log lists the peers of its ensemble, so a copy would
// vote there beside the original, and bring its keys into this cluster.
func bindAddress(dataDirectory, peerAddress string) error {
	if err := durable.CreateLocalDirectory(dataDirectory, 0o700); err != nil {
		return err
	}
	if !hasLog(dataDirectory) {
		return diraddress.Replace(vfs.Default, dataDirectory, peerAddress)
	}
	err := diraddress.Bind(vfs.Default, dataDirectory, peerAddress)
	if errors.Is(err, diraddress.ErrRelocated) {
		return fmt.Errorf("%w. Start this coordinator on an empty directory: its peers or the nodes restore the keys", err)
	}
	return err
}

// syncDirectories creates the directories of a member and makes their entries durable, which etcd omits.
func syncDirectories(dataDirectory string) error {
	for _, path := range []string{dataDirectory, datadir.ToMemberDir(dataDirectory), datadir.ToSnapDir(dataDirectory)} {
		if err := durable.CreateLocalDirectory(path, 0o700); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(vfs.Default, datadir.ToSnapDir(dataDirectory))
}

// renameOrphanedDatabase renames a database that has no log. etcd would serve its keys beside those of the ensemble.
func renameOrphanedDatabase(dataDirectory string) error {
	path := datadir.ToBackendFileName(dataDirectory)
	if err := os.Rename(path, path+".orphaned"); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.SyncParent(vfs.Default, path)
}

// recoverDirectory repairs the two states after a crash that etcd does not recover from.
func recoverDirectory(dataDirectory string, logger *slog.Logger) error {
	if !hasLog(dataDirectory) {
		return nil
	}
	logDirectory := datadir.ToWALDir(dataDirectory)
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), logDirectory)
	if err != nil || len(snapshots) == 0 {
		return err
	}
	last := snapshots[len(snapshots)-1]
	if last.GetIndex() == 0 {
		// A log without a term is from an interrupted first start. It has no vote, and lacks the member list.
		state, err := wal.Verify(zap.NewNop(), logDirectory, last)
		if err == nil && state.GetTerm() == 0 {
			return os.RemoveAll(logDirectory)
		}
		return nil // etcd repairs a torn record, and reports other errors.
	}
	// etcd renames a received snapshot over its database without a directory sync, and then writes the new Raft index to
	// the replaced file too. If a power loss has reverted the rename, etcd would serve the old keys under that index.
	snapshotPath, err := snap.New(zap.NewNop(), datadir.ToSnapDir(dataDirectory)).DBFilePath(last.GetIndex())
	if errors.Is(err, snap.ErrNoDBSnapshot) {
		return nil
	} else if err != nil {
		return fmt.Errorf("find the snapshot of index %d: %w", last.GetIndex(), err)
	}
	logger.Warn("completing the installation of a received snapshot", "path", snapshotPath)
	return os.Rename(snapshotPath, datadir.ToBackendFileName(dataDirectory))
}
