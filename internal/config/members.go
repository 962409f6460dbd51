package config

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"

	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// AdoptNodes gives each of nodes, which are those of the running cluster, the addresses and the zone that it has there, and
// appends those that the file lacks. Their order is that of topology.Topology.ListNodes.
func (c *Config) AdoptNodes(nodes []topology.Node) error {
	for _, node := range nodes {
		adopted := Node{Name: node.Name, Shard: node.Shard, Zone: node.Zone}
		err := errors.Join(adopted.parseAddress(node.HTTPAddress, &adopted.HTTPPort), adopted.parseAddress(node.NativeAddress, &adopted.NativePort),
			adopted.parseAddress(node.PeerAddress, &adopted.PeerPort))
		if err != nil {
			return fmt.Errorf("address of node %s: %w", node.Name, err)
		}
		if index := slices.IndexFunc(c.Nodes, func(listed Node) bool { return listed.Name == node.Name }); index >= 0 {
			c.Nodes[index] = adopted
		} else {
			c.Nodes = append(c.Nodes, adopted)
		}
	}
	return c.Validate()
}

func (n *Node) parseAddress(address string, port *int) error {
	host, portText, err := net.SplitHostPort(address)
	if n.Host = host; err == nil {
		*port, err = strconv.Atoi(portText)
	}
	return err
}

// AssignPorts gives node, whose host is set, three consecutive ports from firstPort. With 0, they follow the highest port of
// the nodes on that host, and are the defaults if it has none.
func (c *Config) AssignPorts(node *Node, firstPort int) {
	if firstPort == 0 {
		for _, other := range c.Nodes {
			if other.Host == node.Host && other.PeerPort != 0 {
				firstPort = max(firstPort, other.HTTPPort+1, other.NativePort+1, other.PeerPort+1)
			}
		}
		for _, other := range c.Coordinators {
			if other.Host == node.Host && firstPort != 0 {
				firstPort = max(firstPort, other.ClientPort+1, other.PeerPort+1)
			}
		}
	}
	node.HTTPPort, node.NativePort, node.PeerPort = DefaultHTTPPort, DefaultNativePort, DefaultPeerPort
	if firstPort != 0 {
		node.HTTPPort, node.NativePort, node.PeerPort = firstPort, firstPort+1, firstPort+2
	}
}
