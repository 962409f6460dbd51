package clientconn

import "golang.org/x/sys/unix"

const stateEstablished = 4 // TCPS_ESTABLISHED in netinet/tcp_fsm.h.

func isClosedByPeer(descriptor int) bool {
	info, err := unix.GetsockoptTCPConnectionInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	return err != nil || info.State != stateEstablished
}
