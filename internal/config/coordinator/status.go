package coordinator

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"lodestone.example/lodestone.git/internal/config"
)

const statusTimeout = time.Second

// MemberStatus describes one etcd endpoint.
type MemberStatus struct {
	Name      string `json:"name"`
	Zone      string `json:"zone,omitempty"`
	HasQuorum bool   `json:"has_quorum"` // It answers, and knows a leader.
	SizeBytes int64  `json:"size_bytes"`
	Error     string `json:"error,omitempty"` // Includes alarms, such as NOSPACE.
	// IsDivergent says that the member lacks revisions that another member has served, or has other keys at one revision.
	IsDivergent bool `json:"is_divergent,omitempty"`
	// HasAlarm says that the ensemble refuses writes, because of NOSPACE or CORRUPT.
	HasAlarm bool `json:"has_alarm,omitempty"`
	// IsStalled says that the member has reported stallMessage. HasQuorum is then false.
	IsStalled bool `json:"is_stalled,omitempty"`
}

// Monitor checks the members of an ensemble. Its zero value is ready for use.
type Monitor struct{ comparison hashComparison }

// ListMembers asks each endpoint of client, which Connect made from cluster, for its status.
func (m *Monitor) ListMembers(ctx context.Context, cluster *config.Config, client *clientv3.Client, interval HashInterval) []MemberStatus {
	statusContext, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	endpoints := client.Endpoints()
	members := make([]MemberStatus, len(endpoints))
	connections := make([]*grpc.ClientConn, len(endpoints)) // Each serves all calls of the check, which would otherwise dial by themselves.
	var group sync.WaitGroup
	for index, endpoint := range endpoints {
		member := &members[index]
		if member.Name = endpoint; len(cluster.Coordinators) > 0 {
			member.Name, member.Zone = cluster.Coordinators[index].Name, cluster.Coordinators[index].Zone
		}
		connection, err := client.Dial(endpoint)
		if err != nil {
			member.Error = fmt.Sprintf("no connection to %s: %v", endpoint, err)
			continue
		}
		defer connection.Close()
		connections[index] = connection
		group.Go(func() {
			status, err := newMaintenanceClient(client, connection).Status(statusContext, endpoint)
			if err != nil {
				member.Error = fmt.Sprintf("no status from %s: %v", endpoint, err)
				return
			}
			member.HasQuorum, member.SizeBytes, member.Error = status.Leader != 0, status.DbSize, strings.Join(status.Errors, "; ")
			if member.IsStalled = slices.Contains(status.Errors, stallMessage); member.IsStalled {
				member.HasQuorum = false
			}
			member.HasAlarm = strings.Contains(member.Error, etcdserverpb.AlarmType_NOSPACE.String()) ||
				strings.Contains(member.Error, etcdserverpb.AlarmType_CORRUPT.String())
		})
	}
	group.Wait()
	// A member that is down has used up statusContext.
	ctx, cancelComparison := context.WithTimeout(ctx, statusTimeout)
	defer cancelComparison()
	revision := markDivergentMembers(members, func(index int) int64 {
		// The key need not exist. It is under the cluster's prefix, which an etcd user of the cluster may read.
		return readRevision(ctx, connections[index], "/lodestone/"+cluster.BuildTopology().GetRegistryName()+"/")
	})
	if len(cluster.Coordinators) > 1 && interval != NoHashes { // An existing etcd also has the keys of other applications.
		m.comparison.markMembers(members, revision, interval, func(index int) (*clientv3.HashKVResponse, error) {
			return newMaintenanceClient(client, connections[index]).HashKV(ctx, endpoints[index], revision)
		})
	}
	return members
}

func newMaintenanceClient(client *clientv3.Client, connection *grpc.ClientConn) clientv3.Maintenance {
	return clientv3.NewMaintenanceFromMaintenanceClient(clientv3.RetryMaintenanceClient(client, connection), client)
}
