package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

// foundingTimeout covers the time in which a founder answers neither as an empty member nor as etcd.
const foundingTimeout = 5 * time.Second

// replaceForeignLog makes a member whose log is from an earlier ensemble join as a new one, and returns its new ID. It returns
// 0 if the member keeps its log. Raft would accept a foreign log, because every ensemble of a cluster has the same IDs.
//
// A member commits its client URLs at its first start. If it has applied that entry, and a linearizable member list lacks
// them, the ensemble has another history. That list is awaited only while a majority does not know of the start, so
// a member that the quorum needs never waits for it.
func replaceForeignLog(ctx context.Context, cluster *config.Config, member config.Coordinator, settings *embed.Config, logger *slog.Logger) (addedID uint64, err error) {
	client, peerURLs, err := buildPeerClient(cluster, member)
	if err != nil {
		return 0, err
	}
	isUnknownToMajority := func() bool {
		return countPeersWithoutStart(ctx, client, peerURLs, member.Name) > len(cluster.Coordinators)/2
	}
	if !isUnknownToMajority() || !hasAppliedOwnStart(settings.Dir, member.Name) {
		return 0, nil
	}
	isForeign, warningTime := false, time.Now()
	for unknownTime := time.Now(); isForeign || time.Since(unknownTime) < foundingTimeout; {
		if !isForeign {
			if isForeign, err = isUnknownToEnsemble(ctx, cluster, member); err == nil && !isForeign {
				break
			}
		}
		if isForeign {
			if addedID, err = replaceMember(ctx, cluster, member, settings, func() []*peerState { return fetchPeerStates(ctx, client, peerURLs) }); err == nil {
				return addedID, renameForeignMember(settings.Dir, addedID, logger)
			}
		}
		if !wait.Sleep(ctx, rejoinRetryInterval) {
			return 0, ctx.Err()
		}
		if time.Since(warningTime) > rejoinWarningInterval {
			warningTime = time.Now()
			logger.Warn("a majority of the coordinators do not know this member; waiting to join their ensemble", "error", err)
		}
		if isUnknownToMajority() {
			unknownTime = time.Now()
		}
	}
	return 0, nil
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

// renameForeignMember keeps the old log and database beside an empty member directory. addedID makes the name unique.
func renameForeignMember(dataDirectory string, addedID uint64, logger *slog.Logger) error {
	path := fmt.Sprintf("%s.orphaned-%x", datadir.ToMemberDir(dataDirectory), addedID)
	logger.Warn("the log is from an earlier ensemble; joining the running one as a new member", "old_data_path", path)
	if err := os.Rename(datadir.ToMemberDir(dataDirectory), path); err != nil {
		return err
	}
	if err := durable.SyncParent(vfs.Default, path); err != nil {
		return err
	}
	return syncDirectories(dataDirectory)
}
