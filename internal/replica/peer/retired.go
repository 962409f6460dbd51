package peer

import (
	"context"
	"fmt"

	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// checkSender returns an error if the caller of a connection has been replaced by a node at another address.
func (s *Server) checkSender(sender topology.Node) error {
	members := s.config.Topology.GetMembers()
	if !members.IsRetired(sender) || sender.Name == s.config.NodeName {
		return nil
	}
	successor, _ := members.FindNode(sender.Name)
	return fmt.Errorf("node %s at %s has been replaced by one at %s", sender.Name, sender.PeerAddress, successor.PeerAddress)
}

// trackSender makes DisconnectRetiredNodes call disconnect once the caller of c has been replaced, until stop is called.
func (s *Server) trackSender(c *connection, disconnect context.CancelFunc) (stop func()) {
	s.connections.Store(c, disconnect)
	if s.checkSender(c.sender) != nil { // It was replaced during the handshake.
		disconnect()
	}
	return func() { s.connections.Delete(c) }
}

// DisconnectRetiredNodes closes the connections of the nodes that the topology has replaced, such as one that is frozen.
func (s *Server) DisconnectRetiredNodes() {
	s.connections.Range(func(c, disconnect any) bool {
		if s.checkSender(c.(*connection).sender) != nil {
			disconnect.(context.CancelFunc)()
		}
		return true
	})
}
