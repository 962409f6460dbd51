package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// Free ports come from below the ephemeral range, so no outgoing connection takes the port of a stopped
// node. A launcher reserves a block by listening on its first port, which excludes other launchers.
const (
	firstFreePort  = 12288
	portBlockSize  = 32
	portBlockCount = 640
)

// portAllocator hands out ports that the configuration does not use yet.
type portAllocator struct {
	cluster  *Cluster
	isUsed   map[int]bool
	nextPort int
	// isContiguous takes the ports from nextPort on, without reserving blocks.
	isContiguous bool
}

// appendHosts adds the nodes and coordinators that the configuration lacks.
func (c *Cluster) appendHosts(options Options) error {
	allocator := portAllocator{cluster: c, isUsed: map[int]bool{}, nextPort: options.BasePort, isContiguous: options.BasePort != 0}
	hasStandardPorts := options.StandardPorts && options.BasePort == 0 && len(c.Config.Nodes) == 0
	chooseZone := func(index int) string {
		switch replica := index % topology.ReplicaCount; {
		case !options.HasZones:
			return ""
		case replica < len(c.Config.Nodes):
			return c.Config.Nodes[replica].Zone
		default:
			return string(rune('a' + replica))
		}
	}
	for len(c.Config.Nodes) < options.Shards*topology.ReplicaCount {
		zone := chooseZone(len(c.Config.Nodes))
		c.Config.AppendNode(config.LoopbackHost).Zone = zone
	}
	for len(c.Config.Coordinators) < options.Coordinators {
		zone := chooseZone(len(c.Config.Coordinators))
		c.Config.AppendCoordinator(config.LoopbackHost).Zone = zone
	}
	if hasStandardPorts && len(c.Config.Nodes) > 0 && len(c.Config.Coordinators) > 0 {
		c.Config.Nodes[0].HTTPPort, c.Config.Nodes[0].NativePort = config.DefaultHTTPPort, config.DefaultNativePort
		c.Config.Coordinators[0].ClientPort = config.DefaultCoordinatorClientPort
	}
	var ports []*int
	for index := range c.Config.Nodes {
		node := &c.Config.Nodes[index]
		ports = append(ports, &node.HTTPPort, &node.NativePort, &node.PeerPort)
	}
	for index := range c.Config.Coordinators {
		member := &c.Config.Coordinators[index]
		ports = append(ports, &member.ClientPort, &member.PeerPort)
	}
	for _, port := range ports {
		allocator.isUsed[*port] = true
	}
	for _, port := range ports {
		if *port == 0 {
			if err := allocator.allocatePort(port); err != nil {
				return err
			}
			if !allocator.isContiguous {
				// A second check can fail: a child that is being forked still holds the socket of the first.
				continue
			}
		} else if !allocator.isContiguous && *port >= firstFreePort && *port%portBlockSize != 0 {
			allocator.reserveBlock(*port - *port%portBlockSize) // Fails if this launcher already holds it.
		}
		// Otherwise the readiness check could succeed against another program on that port.
		if err := checkPortIsFree(*port); err != nil {
			return fmt.Errorf("%w; stop the program that uses the port, or choose other ports with --base-port", err)
		}
	}
	return nil
}

// ReservePorts sets each of ports to a distinct free port, which no other launcher takes until c stops.
func (c *Cluster) ReservePorts(ports ...*int) error {
	allocator := portAllocator{cluster: c}
	for _, port := range ports {
		if err := allocator.allocatePort(port); err != nil {
			return err
		}
	}
	return nil
}

func (a *portAllocator) allocatePort(port *int) error {
	for range 100 * portBlockCount {
		if !a.isContiguous && a.nextPort%portBlockSize == 0 {
			if blockStart := firstFreePort + rand.N(portBlockCount)*portBlockSize; a.reserveBlock(blockStart) {
				a.nextPort = blockStart + 1
			}
			continue
		}
		*port = a.nextPort
		a.nextPort++
		if !a.isUsed[*port] && (a.isContiguous || checkPortIsFree(*port) == nil) {
			return nil
		}
	}
	return fmt.Errorf("no free port from %d to %d", firstFreePort, firstFreePort+portBlockCount*portBlockSize-1)
}

func (a *portAllocator) reserveBlock(blockStart int) bool {
	if a.isUsed[blockStart] {
		return false
	}
	listener, err := net.Listen("tcp", config.JoinAddress(config.LoopbackHost, blockStart))
	if err == nil {
		a.cluster.reservations = append(a.cluster.reservations, listener)
	}
	return err == nil
}

// checkPortIsFree binds without listening. A child that is being forked holds a copy of every descriptor
// for a moment, and a copy of a listener would keep the port busy.
func checkPortIsFree(port int) error {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	defer syscall.Close(socket)
	syscall.CloseOnExec(socket)
	if err = syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err == nil {
		err = syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: netip.MustParseAddr(config.LoopbackHost).As4()})
	}
	if err != nil {
		return fmt.Errorf("bind %s: %w", config.JoinAddress(config.LoopbackHost, port), err)
	}
	return nil
}
