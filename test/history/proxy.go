package history

import (
	"net"
	"sync"

	"lodestone.example/lodestone.git/internal/config"
)

// The directions of a link.
const (
	requestDirection = iota
	replyDirection
)

// link is a TCP proxy for the connections that one node opens to one other process. A blocked direction
// holds its bytes back and delivers them later, as TCP does after a partition.
type link struct {
	source, target string // Process names.
	targetAddress  string
	listener       net.Listener

	mutex       sync.Mutex
	changed     sync.Cond
	blockCounts [2]int // For each direction, the number of faults that block it.
	connections map[net.Conn]bool
}

func openLink(source, target, targetAddress string, listenPort int) (*link, error) {
	listener, err := net.Listen("tcp", config.JoinAddress(config.LoopbackHost, listenPort))
	if err != nil {
		return nil, err
	}
	l := &link{source: source, target: target, targetAddress: targetAddress, listener: listener, connections: map[net.Conn]bool{}}
	l.changed.L = &l.mutex
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go l.serveConnection(connection)
		}
	}()
	return l, nil
}

func (l *link) getPort() int { return l.listener.Addr().(*net.TCPAddr).Port }

func (l *link) serveConnection(incoming net.Conn) {
	defer incoming.Close()
	l.waitUntilOpen(requestDirection)
	outgoing, err := net.Dial("tcp", l.targetAddress)
	if err != nil {
		return
	}
	l.mutex.Lock()
	l.connections[incoming], l.connections[outgoing] = true, true
	l.mutex.Unlock()
	go l.copyBytes(outgoing, incoming, requestDirection)
	l.copyBytes(incoming, outgoing, replyDirection)
}

// copyBytes closes destination at the end of source, which also ends the opposite direction.
func (l *link) copyBytes(destination, source net.Conn, direction int) {
	buffer := make([]byte, 32<<10)
	for {
		count, readError := source.Read(buffer)
		l.waitUntilOpen(direction)
		if _, err := destination.Write(buffer[:count]); err != nil || readError != nil {
			break
		}
	}
	_ = destination.Close() // A reset can have closed it.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.connections, destination)
}

func (l *link) waitUntilOpen(direction int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.blockCounts[direction] > 0 {
		l.changed.Wait()
	}
}

func (l *link) addBlockCount(direction, difference int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.blockCounts[direction] += difference
	l.changed.Broadcast()
}

// resetConnections closes the open connections, and so discards the bytes that are held back.
func (l *link) resetConnections() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for connection := range l.connections {
		_ = connection.Close() // It can be closed already.
	}
}
