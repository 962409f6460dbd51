// Package config defines the cluster file. One TOML file lists every host and is the same on every
// machine; a process learns only its name and data directory from the command line.
package config

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"lodestone.example/lodestone.git/internal/config/auth"
	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// FileName is the name under which commands write the cluster file.
const FileName = "lodestone.toml"

// The values of Config.Restore.
const (
	RestoreAuto   = "auto"
	RestoreManual = "manual"
)

// The default host and ports.
const (
	LoopbackHost                 = "127.0.0.1"
	DefaultHTTPPort              = 8123
	DefaultNativePort            = 9000
	DefaultPeerPort              = 9009
	DefaultCoordinatorClientPort = 2379
	DefaultCoordinatorPeerPort   = 2380
)

// Config is the cluster file. docs/configuration.md describes each key.
type Config struct {
	ClusterName string `toml:"cluster_name"`
	// ClusterID is random. It keeps a node from starting on a data directory of another cluster of the same name.
	ClusterID string `toml:"cluster_id,omitempty"`
	// CloneID gives a cluster that starts from copies of the disks of another its own ID and its own keys in etcd.
	CloneID string `toml:"clone_id,omitempty"`
	Restore string `toml:"restore"`
	// ListenHost replaces each process's own host as the address to bind, such as 0.0.0.0.
	ListenHost string `toml:"listen_host,omitempty"`
	LogLevel   string `toml:"log_level"`
	// EtcdEndpoints names an existing etcd cluster, instead of Coordinators.
	EtcdEndpoints []string `toml:"etcd_endpoints,omitempty"`

	Limits       Limits         `toml:"limits"`
	TLS          *TLS           `toml:"tls,omitempty"`
	Users        []auth.Account `toml:"users,omitempty"`
	Coordinators []Coordinator  `toml:"coordinators,omitempty"`

	BackupDestinations []BackupDestination `toml:"backup_destinations,omitempty"`
	// Nodes lists three nodes for each shard. Their order within a shard is their replica index.
	Nodes []Node `toml:"nodes"`

	directory string // Relative file names are resolved against it.
}

// Limits bounds the resources of one storage node.
type Limits struct {
	MemoryMiB int `toml:"memory_mib,omitempty"` // 0 lets each node derive it from its machine.
	// FetchMiBPerSecond caps the download of parts that the node lacks. 0 means no cap.
	FetchMiBPerSecond      int `toml:"fetch_mib_per_second"`
	ShutdownTimeoutSeconds int `toml:"shutdown_timeout_seconds"`
	// DisableDirectIO writes every part through the page cache. It is for a file system on which O_DIRECT is slow (journal/write-cache.md).
	DisableDirectIO bool `toml:"disable_direct_io,omitempty"`
}

// Node is one storage node.
type Node struct {
	Name       string `toml:"name"`
	Shard      int    `toml:"shard"`
	Host       string `toml:"host"`
	Zone       string `toml:"zone,omitempty"`
	HTTPPort   int    `toml:"http_port,omitempty"`
	NativePort int    `toml:"native_port,omitempty"`
	PeerPort   int    `toml:"peer_port,omitempty"`
}

// Coordinator is one member of the embedded etcd cluster.
type Coordinator struct {
	Name       string `toml:"name"`
	Host       string `toml:"host"`
	Zone       string `toml:"zone,omitempty"`
	ClientPort int    `toml:"client_port,omitempty"`
	PeerPort   int    `toml:"peer_port,omitempty"`
}

// New returns the defaults, without hosts, for a file in directory.
func New(directory string) *Config {
	return &Config{
		ClusterName: "main",
		Restore:     RestoreAuto,
		LogLevel:    "info",
		Limits:      Limits{ShutdownTimeoutSeconds: 30},
		directory:   directory,
	}
}

// GenerateClusterID gives a new cluster its ID.
func (c *Config) GenerateClusterID() { c.ClusterID = rand.Text() }

// Load reads and validates the cluster file at path.
func Load(path string) (*Config, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	config, err := Parse(data, filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// Parse decodes and validates a cluster file that is stored in directory. Each error names its key.
func Parse(data []byte, directory string) (*Config, error) {
	config := New(directory)
	reader := bytes.NewReader(bytes.TrimPrefix(data, []byte("\ufeff")))
	if err := toml.NewDecoder(reader).DisallowUnknownFields().Decode(config); err != nil {
		return nil, describeDecodeError(err)
	}
	if err := config.Validate(); err != nil {
		return nil, err
	}
	return config, nil
}

// describeDecodeError names the key and line. It omits the library's excerpt, which can show a hash.
func describeDecodeError(err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %s", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	invalid, ok := errors.AsType[*toml.DecodeError](err)
	if !ok {
		return err
	}
	line, column := invalid.Position()
	if key := invalid.Key(); len(key) > 0 {
		return fmt.Errorf("line %d: %s: %w", line, strings.Join(key, "."), err)
	}
	return fmt.Errorf("line %d, column %d: %w", line, column, err)
}

// Save validates the configuration and writes it to FileName in its directory. It returns the path.
func (c *Config) Save() (string, error) {
	path := c.ResolvePath(FileName)
	return path, c.SaveAs(path)
}

// SaveAs validates the configuration and writes it to path.
func (c *Config) SaveAs(path string) error {
	if err := c.Validate(); err != nil {
		return err
	}
	data, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	return durable.WriteLocalFile(path, data, 0o600)
}

// ResolvePath returns the path of a file that the configuration names.
func (c *Config) ResolvePath(name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(c.directory, name)
}

// AppendNode adds a node on host with default ports, under the next name of the form s1r1.
func (c *Config) AppendNode(host string) *Node {
	shard, replica := len(c.Nodes)/topology.ReplicaCount+1, len(c.Nodes)%topology.ReplicaCount+1
	c.Nodes = append(c.Nodes, Node{Name: fmt.Sprintf("s%dr%d", shard, replica), Shard: shard, Host: host})
	return &c.Nodes[len(c.Nodes)-1]
}

// AppendCoordinator adds a coordinator on host with default ports, under the next name of the form c1.
func (c *Config) AppendCoordinator(host string) *Coordinator {
	c.Coordinators = append(c.Coordinators, Coordinator{Name: fmt.Sprintf("c%d", len(c.Coordinators)+1), Host: host})
	return &c.Coordinators[len(c.Coordinators)-1]
}

// BuildTopology returns the topology of a validated configuration.
func (c *Config) BuildTopology() *topology.Topology {
	shards := make([][topology.ReplicaCount]topology.Node, len(c.Nodes)/topology.ReplicaCount)
	replicaCounts := make([]int, len(shards))
	for _, node := range c.Nodes {
		replica := replicaCounts[node.Shard-1]
		replicaCounts[node.Shard-1]++
		shards[node.Shard-1][replica] = topology.Node{
			Name:          node.Name,
			Shard:         node.Shard,
			Replica:       replica,
			Zone:          node.Zone,
			PeerAddress:   JoinAddress(node.Host, node.PeerPort),
			HTTPAddress:   JoinAddress(node.Host, node.HTTPPort),
			NativeAddress: JoinAddress(node.Host, node.NativePort),
		}
	}
	return &topology.Topology{
		ClusterName: c.ClusterName, ClusterID: topology.AppendCloneID(c.ClusterID, c.CloneID), CloneID: c.CloneID,
		IsEtcdExternal: len(c.EtcdEndpoints) > 0, InitialShards: shards,
	}
}

// FindNode returns the storage node with the given name.
func (c *Config) FindNode(name string) (Node, error) {
	for _, node := range c.Nodes {
		if node.Name == name {
			return node, nil
		}
	}
	return Node{}, fmt.Errorf("nodes: no entry has the name %q", name)
}

// FindCoordinator returns the coordinator with the given name.
func (c *Config) FindCoordinator(name string) (Coordinator, error) {
	for _, coordinator := range c.Coordinators {
		if coordinator.Name == name {
			return coordinator, nil
		}
	}
	return Coordinator{}, fmt.Errorf("coordinators: no entry has the name %q", name)
}

// GetListenAddress returns the address that a process on host binds for port.
func (c *Config) GetListenAddress(host string, port int) string {
	return JoinAddress(cmp.Or(c.ListenHost, host), port)
}

// JoinAddress returns host:port.
func JoinAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
