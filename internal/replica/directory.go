package replica

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// The layout of a data directory. docs/storage-format.md describes it.
const (
	lockFile         = "lock"
	identityFile     = "identity.json"
	processesFile    = "processes.json"
	restoresFile     = "restores.json"
	journalDirectory = "journal"
	tablesDirectory  = "tables"
	shadowDirectory  = "shadow"

	minDirectoryVersion = 1
	// rollbackDirectoryVersion is the highest that 76083bc opens. A directory has it until its first finalization.
	rollbackDirectoryVersion = 4
	directoryVersion         = int(clusterformat.Current) + 1
)

// getDirectoryVersion returns the highest directory version that the release of a cluster format version opens. Earlier releases refuse it.
func getDirectoryVersion(version clusterformat.Version) int { return int(version) + 1 }

// identity binds a data directory to one replica.
type identity struct {
	FormatVersion int    `json:"format_version"`
	Cluster       string `json:"cluster"`
	ClusterID     string `json:"cluster_id,omitempty"`
	Shard         int    `json:"shard"`
	Node          string `json:"node"`
	DiskID        uint64 `json:"disk_id,string"`
	// ClusterFormatVersion is the highest that the node has adopted, or 0 before the first finalization.
	ClusterFormatVersion clusterformat.Version `json:"cluster_format_version,omitempty"`
}

func (i identity) String() string {
	return fmt.Sprintf("node %s of shard %d in cluster %s with cluster_id %q", i.Node, i.Shard, i.Cluster, i.ClusterID)
}

func lockDataDirectory(filesystem vfs.FS, directory string) (io.Closer, error) {
	lock, err := filesystem.Lock(filesystem.PathJoin(directory, lockFile))
	if err != nil {
		return nil, fmt.Errorf("data directory %s is in use by another process: %w", directory, err)
	}
	return lock, nil
}

// openDataDirectory locks the directory, and checks, creates or migrates its identity.
func openDataDirectory(config Config, node topology.Node) (lock io.Closer, actual identity, err error) {
	filesystem, directory := config.FS, config.DataDirectory
	if err := durable.CreateDirectory(filesystem, directory); err != nil {
		return nil, actual, err
	}
	if lock, err = lockDataDirectory(filesystem, directory); err != nil {
		return nil, actual, err
	}
	expected := identity{
		Cluster: config.Topology.ClusterName, ClusterID: config.Topology.ClusterID, Shard: node.Shard, Node: node.Name, DiskID: rand.Uint64(),
	}
	path := filesystem.PathJoin(directory, identityFile)
	err = durable.ReadJSON(filesystem, path, &actual)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		actual, err = migrateDirectory(config, expected)
	case actual.FormatVersion > directoryVersion || err == nil && actual.FormatVersion < minDirectoryVersion:
		err = fmt.Errorf("data directory %s has format version %d, and this build reads versions %d to %d: see docs/upgrades.md",
			directory, actual.FormatVersion, minDirectoryVersion, directoryVersion)
	case err != nil:
	case actual.String() != expected.String():
		err = fmt.Errorf("data directory %s belongs to %s, but this process is %s", directory, actual, expected)
		if config.Topology.CloneID != "" {
			err = fmt.Errorf("%w; `lodestone relocate --clone` makes a copy of that node's directory part of this clone", err)
		}
	case actual.FormatVersion < rollbackDirectoryVersion:
		actual, err = migrateDirectory(config, actual)
	}
	if err == nil {
		err = durable.CreateDirectory(filesystem, filesystem.PathJoin(directory, tablesDirectory))
	}
	return lock, actual, err
}
