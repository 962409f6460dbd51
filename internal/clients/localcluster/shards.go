package localcluster

import (
	"context"
	"slices"
	"syscall"

	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// AppendShard adds a shard to the cluster file and to Nodes. It starts no process.
func (c *Cluster) AppendShard() error {
	options, nodeCount := c.options, len(c.Nodes)
	options.Shards = nodeCount/topology.ReplicaCount + 1
	err := c.appendHosts(options)
	if err == nil {
		err = c.createProcesses()
	}
	if err == nil {
		_, err = c.Config.Save()
	}
	if err != nil {
		c.Nodes, c.Config.Nodes = slices.Clip(c.Nodes[:nodeCount]), slices.Clip(c.Config.Nodes[:nodeCount])
	}
	return err
}

// AddShard appends a shard, starts its nodes, and writes cluster.json again. No table uses the shard yet.
func (c *Cluster) AddShard(ctx context.Context) error {
	nodeCount := len(c.Nodes)
	if err := c.AppendShard(); err != nil {
		return err
	}
	if err := startProcesses(ctx, c.listNodeProcesses()[nodeCount:]); err != nil {
		return err
	}
	for _, node := range c.Nodes[:nodeCount] {
		if node.IsRunning() {
			_ = node.current.Load().process.Signal(syscall.SIGHUP) // It fails only if the node has just exited.
		}
	}
	return c.writeDescription()
}
