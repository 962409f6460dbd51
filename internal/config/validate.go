package config

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"lodestone.example/lodestone.git/internal/config/auth"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// MaxCoordinatorCount is the size of the largest ensemble.
const MaxCoordinatorCount = 5

const (
	minMemoryMiB = 256
	// maxProblemCount keeps the report readable when one mistake repeats for a thousand nodes.
	maxProblemCount = 20
)

var (
	// Names become parts of file paths and etcd keys.
	namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,62}$`)
	hostPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,252}$`)
)

// validator collects problems, and maps each value that must be unique to the key that has it.
type validator struct {
	problems []error
	usedBy   map[string]string
	// nonLoopbackKey is the first key whose value is not a loopback address.
	nonLoopbackKey string
	// hasZones is whether any process names its zone. zoneByHost holds the zone of each host that has been checked.
	hasZones   bool
	zoneByHost map[string]string
}

// Validate fills in the default hosts and ports, and returns all problems, each with its key.
func (c *Config) Validate() error {
	v := &validator{usedBy: map[string]string{}, zoneByHost: map[string]string{}}
	v.hasZones = slices.ContainsFunc(c.Nodes, func(node Node) bool { return node.Zone != "" }) ||
		slices.ContainsFunc(c.Coordinators, func(member Coordinator) bool { return member.Zone != "" })
	v.checkName("cluster_name", c.ClusterName)
	if c.CloneID != "" {
		v.checkName("clone_id", c.CloneID)
	}
	v.checkCondition(c.Restore == RestoreAuto || c.Restore == RestoreManual, "restore", "value %q, expected auto or manual", c.Restore)
	v.checkCondition(new(slog.Level).UnmarshalText([]byte(c.LogLevel)) == nil, "log_level", "value %q, expected debug, info, warn or error", c.LogLevel)
	if c.Limits.MemoryMiB != 0 {
		v.checkMinimum("limits.memory_mib", c.Limits.MemoryMiB, minMemoryMiB)
	}
	v.checkMinimum("limits.fetch_mib_per_second", c.Limits.FetchMiBPerSecond, 0)
	v.checkMinimum("limits.shutdown_timeout_seconds", c.Limits.ShutdownTimeoutSeconds, 1)
	if c.ListenHost != "" {
		v.checkHost("listen_host", &c.ListenHost)
	}
	v.checkNodes(c.Nodes)
	v.checkCoordinators(c)
	v.checkCredentials(c)
	v.checkBackupDestinations(c.BackupDestinations)
	return errors.Join(v.problems[:min(len(v.problems), maxProblemCount)]...)
}

func (v *validator) checkCondition(isValid bool, key, format string, arguments ...any) {
	if !isValid {
		v.problems = append(v.problems, fmt.Errorf("%s: %s", key, fmt.Sprintf(format, arguments...)))
	}
}

func (v *validator) checkMinimum(key string, value, minimum int) {
	v.checkCondition(value >= minimum, key, "value %d, expected at least %d", value, minimum)
}

func (v *validator) checkUnique(key, description string) {
	previousKey, isUsed := v.usedBy[description]
	v.checkCondition(!isUsed, key, "%s is already used by %s", description, previousKey)
	v.usedBy[description] = key
}

func (v *validator) checkName(key, name string) {
	v.checkCondition(namePattern.MatchString(name), key, "value %q, expected 1 to 63 letters, digits, hyphens or underscores", name)
}

func (v *validator) checkHost(key string, host *string) {
	*host = cmp.Or(*host, LoopbackHost)
	_, err := netip.ParseAddr(*host)
	v.checkCondition(err == nil || hostPattern.MatchString(*host), key, "value %q, expected a host name or an IP address, without a port", *host)
	if !auth.IsLoopback(*host) {
		v.nonLoopbackKey = cmp.Or(v.nonLoopbackKey, fmt.Sprintf("%s = %q", key, *host))
	}
}

func (v *validator) checkProcess(key, name string, host *string, zone string) {
	v.checkName(key+".name", name)
	v.checkUnique(key+".name", "name "+name)
	v.checkHost(key+".host", host)
	if zone == "" {
		v.checkCondition(!v.hasZones, key+".zone", "is required for host %s, because another process has a zone", *host)
		return
	}
	v.checkName(key+".zone", zone)
	otherZone := cmp.Or(v.zoneByHost[*host], zone)
	v.checkCondition(zone == otherZone || auth.IsLoopback(*host), key+".zone", "value %q, but another process on host %s has zone %q", zone, *host, otherZone)
	v.zoneByHost[*host] = otherZone
}

func (v *validator) checkPort(key, host string, port *int, defaultPort int) {
	*port = cmp.Or(*port, defaultPort)
	v.checkCondition(*port > 0 && *port < 1<<16, key, "value %d, expected 1 to 65535", *port)
	v.checkUnique(key, "address "+JoinAddress(host, *port))
}

func (v *validator) checkNodes(nodes []Node) {
	replicaCounts := map[int]int{}
	for index := range nodes {
		node, key := &nodes[index], fmt.Sprintf("nodes[%d]", index)
		v.checkProcess(key, node.Name, &node.Host, node.Zone)
		v.checkMinimum(key+".shard", node.Shard, 1)
		v.checkPort(key+".http_port", node.Host, &node.HTTPPort, DefaultHTTPPort)
		v.checkPort(key+".native_port", node.Host, &node.NativePort, DefaultNativePort)
		v.checkPort(key+".peer_port", node.Host, &node.PeerPort, DefaultPeerPort)
		replicaCounts[node.Shard]++
	}
	for shard := 1; shard <= max(len(replicaCounts), 1); shard++ {
		v.checkCondition(replicaCounts[shard] == topology.ReplicaCount, "nodes.shard",
			"shard %d has %d nodes, expected %d (shards are numbered from 1 without gaps)", shard, replicaCounts[shard], topology.ReplicaCount)
	}
}

func (v *validator) checkCoordinators(c *Config) {
	count := len(c.Coordinators)
	if len(c.EtcdEndpoints) > 0 {
		v.checkCondition(count == 0, "etcd_endpoints", "cannot be combined with coordinators")
		for index, endpoint := range c.EtcdEndpoints {
			v.checkEndpoint(fmt.Sprintf("etcd_endpoints[%d]", index), endpoint)
		}
		return
	}
	v.checkCondition(count >= 1 && count <= MaxCoordinatorCount, "coordinators", "%d entries, expected 1 to %d, or etcd_endpoints", count, MaxCoordinatorCount)
	for index := range c.Coordinators {
		coordinator, key := &c.Coordinators[index], fmt.Sprintf("coordinators[%d]", index)
		v.checkProcess(key, coordinator.Name, &coordinator.Host, coordinator.Zone)
		v.checkPort(key+".client_port", coordinator.Host, &coordinator.ClientPort, DefaultCoordinatorClientPort)
		v.checkPort(key+".peer_port", coordinator.Host, &coordinator.PeerPort, DefaultCoordinatorPeerPort)
	}
}

// checkEndpoint accepts the forms of etcd's client: a URL, host:port, or the path of a Unix socket.
func (v *validator) checkEndpoint(key, endpoint string) {
	if strings.HasPrefix(endpoint, "unix:") || strings.HasPrefix(endpoint, "unixs:") {
		return
	}
	text := endpoint
	if !strings.Contains(text, "://") {
		text = "https://" + text
	}
	address, err := url.Parse(text)
	if err != nil {
		address = &url.URL{}
	}
	port, err := strconv.ParseUint(address.Port(), 10, 16)
	isValid := err == nil && port != 0 && (address.Scheme == "http" || address.Scheme == "https")
	v.checkCondition(isValid, key, "value %q, expected http://HOST:PORT or https://HOST:PORT with a port from 1 to 65535", endpoint)
	host := address.Hostname()
	v.checkHost(key, &host)
}

func (v *validator) checkCredentials(c *Config) {
	for index, account := range c.Users {
		key := fmt.Sprintf("users[%d]", index)
		v.checkName(key+".name", account.Name)
		v.checkUnique(key+".name", "user "+account.Name)
		v.checkCondition(account.Role >= auth.ReadOnly && account.Role <= auth.Admin, key+".role", "expected read-only, read-write or admin")
		v.checkCondition(auth.ValidatePasswordHash(account.PasswordHash) == nil, key+".password_hash", "expected a bcrypt hash from `lodestone hash-password`")
	}
	if files := c.TLS; files != nil {
		v.checkCondition(files.CAFile != "", "tls.ca_file", "is required")
		v.checkCondition(files.CertificateFile != "", "tls.certificate_file", "is required")
		v.checkCondition(files.KeyFile != "", "tls.key_file", "is required")
		v.checkCondition((files.PublicCertificateFile == "") == (files.PublicKeyFile == ""), "tls.public_key_file", "must be set together with tls.public_certificate_file")
	}
	if v.nonLoopbackKey != "" {
		const reason = "is required, because %s is not a loopback address; `lodestone init` generates credentials"
		v.checkCondition(len(c.Users) > 0, "users", reason, v.nonLoopbackKey)
		v.checkCondition(c.TLS != nil, "tls", reason, v.nonLoopbackKey)
	}
}
