package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

// foundingTimeout covers a restart of a founder.
const foundingTimeout = 5 * time.Second

// hasForeignLog reports whether the member's log is from an earlier ensemble with the same IDs, which Raft would accept.
// Two restores of one snapshot have the same IDs, and so can two ensembles from etcdutl or 76083bc.
//
// A member commits its client URLs at its first start. If it has applied that entry, and a linearizable member list lacks
// them, the ensemble has another history. That list is awaited only while a majority does not know of the start, so
// a member that the quorum needs never waits for it.
func hasForeignLog(ctx context.Context, peers *peerClient, dataDirectory string, logger *slog.Logger) (bool, error) {
	cluster, member := peers.cluster, peers.member
	isUnknownToMajority := func() bool {
		unaware := slices.DeleteFunc(peers.fetchMemberLists(ctx), func(peer *peerState) bool { return peer.knowsStartOf(member.Name) })
		return len(unaware) > len(cluster.Coordinators)/2
	}
	if !isUnknownToMajority() || !hasAppliedOwnStart(dataDirectory, member.Name) {
		return false, nil
	}
	warningTime := time.Now()
	for unknownTime := time.Now(); time.Since(unknownTime) < foundingTimeout; {
		isForeign, err := isUnknownToEnsemble(ctx, cluster, member)
		if err == nil {
			return isForeign, nil
		}
		if !wait.Sleep(ctx, rejoinRetryInterval) {
			return false, ctx.Err()
		}
		if time.Since(warningTime) > rejoinWarningInterval {
			warningTime = time.Now()
			logger.Warn("a majority of the coordinators do not know this member; waiting to join their ensemble", "error", err)
		}
		if isUnknownToMajority() {
			unknownTime = time.Now()
		}
	}
	return false, nil
}

// hasAppliedOwnStart reports whether the database in dataDirectory has client URLs for the member called name.
func hasAppliedOwnStart(dataDirectory, name string) bool {
	path := datadir.ToBackendFileName(dataDirectory)
	if _, err := os.Stat(path); err != nil {
		return false // etcd reports a missing database.
	}
	database := backend.NewDefaultBackend(zap.NewNop(), path)
	defer database.Close()
	members, _ := schema.NewMembershipBackend(zap.NewNop(), database).MustReadMembersFromBackend()
	for _, member := range members {
		if member.Name == name && len(member.ClientURLs) > 0 {
			return true
		}
	}
	return false
}

// isUnknownToEnsemble reports whether a linearizable member list has the peer URL of member, but no client URLs for it.
// A coordinator that is not listed can be retired, so it must keep its log and not add itself.
func isUnknownToEnsemble(ctx context.Context, cluster *config.Config, member config.Coordinator) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	client, err := Connect(cluster)
	if err != nil {
		return false, err
	}
	defer client.Close()
	list, err := client.MemberList(ctx)
	if err != nil {
		return false, fmt.Errorf("list the members: %w", err)
	}
	hasStarted := func(record *etcdserverpb.Member) bool {
		return record.Name == member.Name && len(record.ClientURLs) > 0
	}
	peerURL := formatPeerURL(cluster, member)
	hasPeerURL := func(record *etcdserverpb.Member) bool { return slices.Contains(record.PeerURLs, peerURL) }
	return slices.ContainsFunc(list.Members, hasPeerURL) && !slices.ContainsFunc(list.Members, hasStarted), nil
}
