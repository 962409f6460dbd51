package node

import "lodestone.example/lodestone.git/internal/config"

// reloadConfiguration takes the users, the addresses and the appended shards of the cluster file.
func (n *node) reloadConfiguration() {
	cluster, err := n.LoadCluster()
	if err != nil {
		n.Logger.Error("kept the previous configuration", "error", err)
		return
	}
	n.authenticator.SetAccounts(cluster.Users)
	if err := n.updateTopology(cluster); err != nil {
		n.Logger.Error("kept the previous shards", "error", err)
	}
	n.Logger.Info("reloaded the users and the node addresses", "user_count", len(cluster.Users))
}

// reloadTopology leaves the users to the operator's signal.
func (n *node) reloadTopology() error {
	cluster, err := n.LoadCluster()
	if err != nil {
		return err
	}
	return n.updateTopology(cluster)
}

func (n *node) updateTopology(cluster *config.Config) error {
	n.reloadMutex.Lock()
	defer n.reloadMutex.Unlock()
	previousCount := n.topology.CountShards()
	err := n.topology.Update(cluster.BuildTopology())
	n.peerClient.UpdateNodes()
	if shardCount := n.topology.CountShards(); shardCount > previousCount {
		n.Logger.Info("the cluster file has new shards", "shard_count", shardCount)
	}
	return err
}
