// Package localcluster runs a whole cluster as child processes on loopback, and injects faults into it.
// `lodestone cluster up`, the drill and the cluster tests share it.
//
// The directory holds lodestone.toml, cluster.json, a data directory for each process, and logs/.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/config/coordinator"
	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// Options configures Start. Zero values keep what an existing Directory has, or else select the default.
type Options struct {
	Binary       string // The lodestone executable. The default is the running one.
	Directory    string
	Shards       int    // Default 1. A higher number adds shards to an existing cluster.
	Coordinators int    // Default 3.
	Restore      string // config.RestoreAuto (default) or config.RestoreManual.
	// BasePort starts a contiguous range: HTTP, native and peer ports for each node, after which come the
	// coordinators. Without it, free ports are reserved.
	BasePort int
	// StandardPorts, without BasePort, gives the first node 8123 and 9000, and the first coordinator 2379.
	StandardPorts bool
	// Secure generates certificates and the users admin, writer and reader, and uses TLS everywhere.
	Secure bool
	// HasZones gives a new cluster the zones a, b and c. Each has one replica of each shard, and every third coordinator.
	HasZones bool
	// NodeCores is the GOMAXPROCS of each node. The default divides the machine, with at least 2 each.
	NodeCores int
	// PinCores binds each node to NodeCores (default 2) CPUs of its own, and the coordinators to the
	// CPUs that remain. It works on Linux only.
	PinCores  bool
	Configure func(*config.Config) // Changes the configuration before it is saved.
	// OnExit is called when a process ends without a call to Kill or Terminate.
	OnExit func(process *Process, err error)
}

// CanSurviveZoneLoss reports whether coordinatorCount coordinators in three zones keep their quorum without any one zone.
func CanSurviveZoneLoss(coordinatorCount int) bool {
	return coordinatorCount == 3 || coordinatorCount == 5
}

// Cluster is a running local cluster.
type Cluster struct {
	Directory    string // Absolute.
	ConfigPath   string
	Config       *config.Config
	Nodes        []*Node // Ordered by shard and replica.
	Coordinators []*Coordinator
	// SpareCPUs lists the CPUs that no node is pinned to. It is nil without Options.PinCores.
	SpareCPUs []int

	options      Options
	reservations []io.Closer // The directory lock and the port reservations.
}

// Node is a storage node.
type Node struct {
	*Process
	Shard         int
	HTTPAddress   string
	NativeAddress string
	// ClientOptions reach the node as an admin, with TLS if the cluster has it.
	ClientOptions client.Options
}

// Coordinator is an etcd member.
type Coordinator struct {
	*Process
	Endpoint string
}

// Start launches every process and returns when the cluster accepts DDL. ctx bounds only the start.
// The children are killed if this process exits without calling Stop.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	cluster := &Cluster{options: options}
	err := cluster.prepareDirectory()
	if err == nil {
		err = cluster.StartAll(ctx)
	}
	if err != nil {
		cluster.Abort()
		return nil, err
	}
	return cluster, nil
}

func (c *Cluster) prepareDirectory() (err error) {
	if c.options.Directory == "" {
		return errors.New("the directory of the cluster is empty")
	}
	if c.Directory, err = filepath.Abs(c.options.Directory); err != nil {
		return err
	}
	if err := durable.CreateLocalDirectory(filepath.Join(c.Directory, "logs"), 0o755); err != nil {
		return err
	}
	lock, err := os.Open(c.Directory)
	if err != nil {
		return err
	}
	c.reservations = append(c.reservations, directoryLock{lock})
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("directory %s is in use by another cluster: %w", c.Directory, err)
	}
	c.ConfigPath = filepath.Join(c.Directory, config.FileName)
	c.removeDescription()
	if err := c.writeConfig(); err != nil {
		return err
	}
	return c.createProcesses()
}

type directoryLock struct{ directory *os.File }

// Close unlocks explicitly, because a child that is being forked can hold a copy of the descriptor.
func (l directoryLock) Close() error {
	return errors.Join(syscall.Flock(int(l.directory.Fd()), syscall.LOCK_UN), l.directory.Close())
}

func (c *Cluster) writeConfig() (err error) {
	options := c.options
	c.Config, err = config.Load(c.ConfigPath)
	if errors.Is(err, fs.ErrNotExist) {
		c.Config = config.New(c.Directory)
		c.Config.GenerateClusterID()
		c.Config.Limits.MemoryMiB = 2048 // The machine is not dedicated to the nodes.
		options.Shards, options.Coordinators = cmp.Or(options.Shards, 1), cmp.Or(options.Coordinators, 3)
	} else if err != nil {
		return err
	} else if err := checkReuse(c.Config, options); err != nil {
		return fmt.Errorf("%s: %w", c.ConfigPath, err)
	} else {
		options.HasZones = c.Config.Nodes[0].Zone != ""
	}
	c.Config.Restore = cmp.Or(options.Restore, c.Config.Restore)
	if err := c.appendHosts(options); err != nil {
		return err
	}
	if options.Secure && c.Config.TLS == nil {
		if err := errors.Join(c.Config.GenerateCertificates(), c.Config.GenerateUsers()); err != nil {
			return err
		}
	}
	if options.Configure != nil {
		options.Configure(c.Config)
	}
	_, err = c.Config.Save()
	return err
}

// checkReuse refuses the options that an existing cluster cannot follow.
func checkReuse(existing *config.Config, options Options) error {
	switch shardCount := len(existing.Nodes) / topology.ReplicaCount; {
	case options.Shards != 0 && options.Shards < shardCount:
		return fmt.Errorf("the cluster has %d shards and cannot shrink to %d", shardCount, options.Shards)
	case options.Coordinators != 0 && options.Coordinators != len(existing.Coordinators):
		return fmt.Errorf("the cluster has %d coordinators and cannot change to %d", len(existing.Coordinators), options.Coordinators)
	case options.BasePort != 0 && options.BasePort != existing.Nodes[0].HTTPPort:
		return fmt.Errorf("the cluster's ports start at %d and cannot move to %d", existing.Nodes[0].HTTPPort, options.BasePort)
	case options.Secure && existing.TLS == nil:
		return errors.New("the cluster was created without TLS")
	}
	return nil
}

// createNodes appends the nodes of the cluster file that c.Nodes lacks.
func (c *Cluster) createNodes() error {
	clientOptions, err := c.loadClientOptions()
	if err != nil {
		return err
	}
	for _, member := range c.Config.BuildTopology().ListNodes()[len(c.Nodes):] {
		clientOptions.Address = member.HTTPAddress
		node := &Node{Process: c.newProcess(c.options.Binary, "server", member.Name), Shard: member.Shard,
			HTTPAddress: member.HTTPAddress, NativeAddress: member.NativeAddress, ClientOptions: clientOptions}
		node.Zone = member.Zone
		node.checkReady = func(ctx context.Context) error { return node.requestPath(ctx, "/health/ready") }
		c.Nodes = append(c.Nodes, node)
	}
	return nil
}

func (c *Cluster) createProcesses() (err error) {
	if c.options.Binary == "" {
		if c.options.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	if err := c.createNodes(); err != nil {
		return err
	}
	for _, member := range c.Config.Coordinators {
		process := c.newProcess(c.options.Binary, "coordinator", member.Name)
		process.Zone = member.Zone
		endpoint := config.JoinAddress(member.Host, member.ClientPort)
		process.checkReady = func(ctx context.Context) error { return coordinator.CheckMember(ctx, c.Config, member) }
		c.Coordinators = append(c.Coordinators, &Coordinator{Process: process, Endpoint: endpoint})
	}
	return c.assignCores()
}

func (c *Cluster) loadClientOptions() (options client.Options, err error) {
	if password, err := os.ReadFile(c.Config.GetPasswordPath(config.AdminUserName)); err == nil {
		options.User, options.Password = config.AdminUserName, string(password)
	}
	options.TLS, err = c.Config.LoadClientTLS()
	return options, err
}

func (n *Node) requestPath(ctx context.Context, path string) error {
	connection := client.New(n.ClientOptions)
	defer connection.Close()
	response, err := connection.Send(ctx, http.MethodGet, path, nil, nil)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// StartAll starts every process that is not running, waits until the cluster accepts DDL, and writes
// cluster.json.
func (c *Cluster) StartAll(ctx context.Context) error {
	if err := startProcesses(ctx, append(c.listCoordinatorProcesses(), c.listNodeProcesses()...)); err != nil {
		return err
	}
	// In manual mode a damaged catalog stays read-only until a restore, so the wait must end by itself.
	catalogCtx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	_ = c.Nodes[0].waitUntil(catalogCtx, func(ctx context.Context) error { return c.Nodes[0].requestPath(ctx, "/health/catalog") })
	return cmp.Or(ctx.Err(), c.writeDescription())
}

const catalogTimeout = 15 * time.Second

// startConcurrency keeps a thousand starting processes from starving each other into timeouts. It
// exceeds the number of coordinators, which become ready only together.
const startConcurrency = 48

func startProcesses(ctx context.Context, processes []*Process) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(startConcurrency)
	for _, process := range processes {
		group.Go(func() error { return process.Start(ctx) })
	}
	return group.Wait()
}

// FindNode returns the node with the given name, or nil.
func (c *Cluster) FindNode(name string) *Node {
	for _, node := range c.Nodes {
		if node.Name == name {
			return node
		}
	}
	return nil
}

// GetReplicas returns the three nodes of shard, which counts from 1.
func (c *Cluster) GetReplicas(shard int) []*Node {
	return c.Nodes[(shard-1)*topology.ReplicaCount : shard*topology.ReplicaCount]
}

// ConnectRegistry returns an etcd client, which the caller closes.
func (c *Cluster) ConnectRegistry() (*clientv3.Client, error) { return coordinator.Connect(c.Config) }

// Stop shuts down the nodes and then the coordinators with SIGTERM. It keeps the directory.
func (c *Cluster) Stop() {
	stopProcesses(c.listNodeProcesses(), (*Process).Terminate)
	stopProcesses(c.listCoordinatorProcesses(), (*Process).Terminate)
	c.Abort()
}

// Abort ends the cluster like Stop, but with SIGKILL.
func (c *Cluster) Abort() {
	c.KillAll()
	if c.ConfigPath != "" {
		c.removeDescription()
	}
	for _, reservation := range c.reservations {
		_ = reservation.Close()
	}
	c.reservations = nil
}

func stopProcesses(processes []*Process, stop func(*Process) error) {
	var group errgroup.Group
	for _, process := range processes {
		group.Go(func() error { return stop(process) })
	}
	_ = group.Wait() // Each process has ended, whatever its exit status.
}

func (c *Cluster) listNodeProcesses() (processes []*Process) {
	for _, node := range c.Nodes {
		processes = append(processes, node.Process)
	}
	return processes
}

func (c *Cluster) listCoordinatorProcesses() (processes []*Process) {
	for _, member := range c.Coordinators {
		processes = append(processes, member.Process)
	}
	return processes
}
