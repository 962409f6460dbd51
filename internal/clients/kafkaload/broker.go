// Package kafkaload has a stand-in for a Kafka cluster, and a producer, for the drill and for tests.
package kafkaload

import (
	"net"
	"sync"

	"github.com/twmb/franz-go/pkg/kfake"
)

// Broker is franz-go's kfake, which keeps its topics in memory, with connections that can be cut.
type Broker struct {
	*kfake.Cluster
	mutex       sync.Mutex
	connections []net.Conn
	isCut       bool
}

// StartBroker listens on loopback.
func StartBroker(options ...kfake.Opt) (*Broker, error) {
	b := &Broker{}
	listen := func(network, address string) (net.Listener, error) {
		listener, err := net.Listen(network, address)
		return cuttableListener{listener, b}, err
	}
	var err error
	b.Cluster, err = kfake.NewCluster(append(options, kfake.ListenFn(listen))...)
	return b, err
}

// SetCut closes every connection. While isCut holds, each new one is closed too.
func (b *Broker) SetCut(isCut bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, connection := range b.connections {
		connection.Close()
	}
	b.connections, b.isCut = nil, isCut
}

type cuttableListener struct {
	net.Listener
	broker *Broker
}

func (l cuttableListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.broker.mutex.Lock()
	defer l.broker.mutex.Unlock()
	if l.broker.isCut {
		connection.Close()
	} else {
		l.broker.connections = append(l.broker.connections, connection)
	}
	return connection, nil
}
