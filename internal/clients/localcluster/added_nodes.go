package localcluster

import (
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// AddShards appends shards to the cluster file until it has shardCount, and starts their nodes. They then join the cluster by themselves.
func (c *Cluster) AddShards(ctx context.Context, shardCount int) error {
	for index := len(c.Config.Nodes); index < shardCount*topology.ReplicaCount; index++ {
		node := c.Config.AppendNode(config.LoopbackHost)
		node.Zone = c.Config.Nodes[index%topology.ReplicaCount].Zone
		if err := c.ReservePorts(&node.HTTPPort, &node.NativePort, &node.PeerPort); err != nil {
			return err
		}
	}
	if _, err := c.Config.Save(); err != nil {
		return err
	}
	_, err := c.StartAddedNodes(ctx)
	return err
}

// StartAddedNodes starts and returns the nodes that have been appended to the cluster file. It must not run beside another use of c.Nodes.
func (c *Cluster) StartAddedNodes(ctx context.Context) (added []*Node, err error) {
	updated, err := config.Load(c.ConfigPath)
	if err != nil || len(updated.Nodes) <= len(c.Nodes) {
		return nil, err
	}
	c.Config = updated
	nodeCount := len(c.Nodes)
	if err := c.createNodes(); err != nil {
		return nil, err
	}
	added = c.Nodes[nodeCount:]
	for _, node := range added {
		node.Environment = slices.Clone(c.Nodes[0].Environment)
	}
	if err := startProcesses(ctx, c.listNodeProcesses()[nodeCount:]); err != nil {
		return nil, err
	}
	return added, c.writeDescription()
}
