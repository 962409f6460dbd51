package node

import (
	"fmt"
	"syscall"
)

const (
	// maxOpenParts covers the parts that dashboards read repeatedly. An open file costs about 1 KiB.
	maxOpenParts = 8192
	// connectionsPerMiB of limits.memory_mib bounds the buffers and stacks of idle connections.
	connectionsPerMiB = 2
	// maxPeerHandshakes covers the cold start of 999 nodes.
	maxPeerHandshakes = 8192
)

// descriptorBudget divides the file descriptors of the process. The rest is for peers, the journal and new parts.
type descriptorBudget struct{ openPartCount, clientConnectionCount, peerHandshakeCount int }

func divideDescriptors(memoryMiB int) (descriptorBudget, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return descriptorBudget{}, fmt.Errorf("read the limit of open files: %w", err)
	}
	maxConnections := uint64(memoryMiB) * connectionsPerMiB
	return descriptorBudget{
		openPartCount:         int(min(limit.Cur/4, maxOpenParts)),
		clientConnectionCount: int(min(limit.Cur/4, maxConnections)),
		peerHandshakeCount:    int(min(limit.Cur/8, maxPeerHandshakes)),
	}, nil
}
