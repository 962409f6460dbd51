package replica

import (
	"errors"
	"fmt"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/diraddress"
	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// bindAddress keeps a copy of a data directory from acting as the original. It precedes every request to etcd or a peer.
func bindAddress(config Config, node topology.Node) error {
	err := diraddress.Bind(config.FS, config.DataDirectory, node.PeerAddress)
	if errors.Is(err, diraddress.ErrRelocated) {
		return fmt.Errorf("%w. If this node replaces the one at the former address, run `lodestone relocate --move` with the flags of this command. "+
			"If the original cluster continues, set a new clone_id in this cluster file, and run `lodestone relocate --clone`", err)
	}
	return err
}

// Relocate binds the data directory of a stopped node to its address in config.Topology. With isClone, the directory also
// leaves the cluster from which it was copied, and joins the clone that config.Topology describes. It can be repeated.
func Relocate(config Config, isClone bool) error {
	filesystem, directory, cluster := config.FS, config.DataDirectory, config.Topology
	node, found := cluster.FindNode(config.NodeName)
	if !found {
		return fmt.Errorf("node %q is not in the cluster's configuration", config.NodeName)
	}
	path := filesystem.PathJoin(directory, identityFile)
	if _, err := filesystem.Stat(path); err != nil {
		return fmt.Errorf("%s is not the data directory of a node: %w", directory, err)
	}
	lock, err := lockDataDirectory(filesystem, directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	var actual identity
	if err := durable.ReadJSON(filesystem, path, &actual); err != nil {
		return err
	}
	expected := actual
	expected.Cluster, expected.ClusterID, expected.Shard, expected.Node = cluster.ClusterName, cluster.ClusterID, node.Shard, node.Name
	relocated := actual
	if isClone {
		originalID, _, _ := strings.Cut(actual.ClusterID, topology.CloneSeparator)
		relocated.ClusterID = topology.AppendCloneID(originalID, cluster.CloneID)
	}
	switch {
	case isClone && cluster.CloneID == "":
		return errors.New(`the cluster file has no clone_id: add one that no other clone has, such as clone_id = "staging", above its first table on every machine of the clone`)
	case relocated != expected:
		return fmt.Errorf("data directory %s belongs to %s, but the cluster file describes %s", directory, actual, expected)
	case isClone && actual == expected:
		if err := diraddress.Bind(filesystem, directory, node.PeerAddress); err != nil {
			return fmt.Errorf("%w; a copy of a clone needs another clone_id than %q", err, cluster.CloneID)
		}
		return nil
	}
	// The identity is last. Until then the directory does not start with the cluster file of the clone.
	if err := diraddress.Replace(filesystem, directory, node.PeerAddress); err != nil {
		return err
	}
	return durable.WriteJSON(filesystem, path, relocated)
}
