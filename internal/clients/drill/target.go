package drill

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/config/coordinator"
)

// Target is the cluster under test.
type Target struct {
	Shards []*Shard
	// Coordinators reach the /metrics endpoints of the etcd members.
	Coordinators []*client.Client
	Registry     *clientv3.Client
	// Processes is nil unless the drill controls the cluster's processes.
	Processes *localcluster.Cluster

	balancer *balancer
}

// Connect returns the target that cluster describes. credentials apply to every node; its Address is
// ignored. Connect does not wait for any process.
func Connect(cluster *config.Config, credentials client.Options) (*Target, error) {
	memberTLS, err := cluster.LoadMemberTLS()
	if err != nil {
		return nil, err
	}
	target := &Target{}
	if target.Registry, err = coordinator.Connect(cluster); err != nil {
		return nil, err
	}
	for _, endpoint := range target.Registry.Endpoints() {
		target.Coordinators = append(target.Coordinators, client.New(client.Options{Address: endpoint, TLS: memberTLS}))
	}
	for index, replicas := range cluster.BuildTopology().ListShards() {
		shard := &Shard{Number: index + 1}
		for _, replica := range replicas {
			credentials.Address = replica.HTTPAddress
			shard.Nodes = append(shard.Nodes, &Node{Name: replica.Name, Client: client.New(credentials)})
		}
		target.Shards = append(target.Shards, shard)
	}
	target.balancer = newBalancer(target.Shards)
	return target, nil
}

// ConnectLocal returns a target that controls the processes of cluster.
func ConnectLocal(cluster *localcluster.Cluster) (*Target, error) {
	target, err := Connect(cluster.Config, cluster.Nodes[0].ClientOptions)
	if err == nil {
		target.Processes = cluster
	}
	return target, err
}

// Close closes the connections.
func (t *Target) Close() {
	_ = t.Registry.Close() // It reports only that its context was cancelled.
	for _, endpoint := range t.Coordinators {
		endpoint.Close()
	}
	for _, shard := range t.Shards {
		for _, node := range shard.Nodes {
			node.Client.Close()
		}
	}
}

func (t *Target) validate(options Options) error {
	return options.validate(len(t.Shards), t.Processes != nil)
}

func (t *Target) selectShards(options Options) []*Shard {
	return t.Shards[options.FirstShard-1 : options.LastShard]
}

func (t *Target) getSnapshotPath() string {
	return filepath.Join(t.Processes.Directory, "etcd-snapshot.db")
}

func (t *Target) findCoordinatorLeader(ctx context.Context) (*localcluster.Process, error) {
	for _, member := range t.Processes.Coordinators {
		statusContext, cancel := context.WithTimeout(ctx, time.Second)
		status, err := t.Registry.Status(statusContext, member.Endpoint)
		cancel()
		if err == nil && status.Leader == status.Header.MemberId {
			return member.Process, nil
		}
	}
	return nil, errors.New("no coordinator reports that it is the etcd leader")
}
