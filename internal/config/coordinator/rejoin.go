package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/server/v3/embed"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

const (
	// startOffset separates founding members that are launched together. etcd binds its peer port, asks
	// each other member for its list, and only then serves, so simultaneous starts wait for each other
	// for 1 s a member (journal/coordinator-start.md).
	startOffset = 75 * time.Millisecond
	// rejoinTimeout bounds one attempt, because a proposal that was forwarded to a dead leader gets no response.
	rejoinTimeout         = 10 * time.Second
	rejoinRetryInterval   = 200 * time.Millisecond
	peerPollInterval      = 50 * time.Millisecond
	rejoinWarningInterval = 3 * time.Second
)

// rejoinEnsemble waits until a member without a log can start, and changes settings for that. Raft forbids a member that has
// lost its directory to vote under its old identity, and silent peers prove nothing. So it founds an ensemble only with a
// majority that has no history, and joins under its founding ID only if findWitness shows that ID to be unused. Otherwise it
// replaces its former self, and returns its new ID. Every step can be repeated.
func rejoinEnsemble(ctx context.Context, cluster *config.Config, member config.Coordinator, settings *embed.Config, logger *slog.Logger) (addedID uint64, err error) {
	client, peerURLs, err := buildPeerClient(cluster, member)
	if err != nil {
		return 0, err
	}
	fetchPeers := func() []*peerState { return fetchPeerStates(ctx, client, peerURLs) }
	for warningTime := time.Now(); ; {
		peers, interval := fetchPeers(), peerPollInterval
		witness, hasMajority := findWitness(peers, peerURLs, member.Name), len(peers)+1 > len(cluster.Coordinators)/2
		switch {
		case witness != nil && hasMajority:
			// Unlike a founder, it starts without log entries, so the leader of a restored ensemble sends it the snapshot.
			settings.ClusterState = embed.ClusterStateFlagExisting
			settings.InitialCluster = formatExistingCluster(witness.members, witness.findUnstartedID(member.Name), member.Name)
			logger.Info("joining the running ensemble for the first time")
			return 0, nil
		case slices.ContainsFunc(peers, func(peer *peerState) bool { return !peer.allowsFounding(member.Name) }):
			if addedID, err = replaceMember(ctx, cluster, member, settings, fetchPeers); err == nil {
				logger.Warn("the data directory is empty; joining the running ensemble as a new member")
				return addedID, nil
			}
			interval = rejoinRetryInterval
		case hasMajority:
			wait.Sleep(ctx, time.Duration(slices.Index(cluster.Coordinators, member))*startOffset)
			return 0, ctx.Err()
		default:
			err = fmt.Errorf("%d of %d other coordinators answer", len(peers), len(peerURLs))
		}
		if !wait.Sleep(ctx, interval) {
			return 0, ctx.Err()
		}
		if time.Since(warningTime) > rejoinWarningInterval {
			warningTime = time.Now()
			logger.Warn("the data directory is empty; waiting for a majority of the coordinators", "error", err,
				"action", `Start the others. If a majority have lost their disks, see "Ensemble lost" in docs/runbook.md.`)
		}
	}
}

// replaceMember removes the former identity of member, adds a new one, and makes settings join with it.
func replaceMember(ctx context.Context, cluster *config.Config, member config.Coordinator, settings *embed.Config, fetchPeers func() []*peerState) (addedID uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, rejoinTimeout)
	defer cancel()
	client, err := Connect(cluster)
	if err != nil {
		return 0, err
	}
	defer client.Close()
	if err := checkHealth(ctx, client); err != nil {
		return 0, fmt.Errorf("the ensemble has no quorum: %w", err)
	}
	list, err := client.MemberList(ctx) // Linearizable, unlike the list of a peer.
	if err != nil {
		return 0, fmt.Errorf("list the members: %w", err)
	}
	peerURL := formatPeerURL(cluster, member)
	for _, former := range list.Members {
		if former.Name == member.Name || slices.Contains(former.PeerURLs, peerURL) {
			if _, err := client.MemberRemove(ctx, former.ID); err != nil {
				return 0, fmt.Errorf("remove the former member: %w", err)
			}
		}
	}
	added, err := client.MemberAdd(ctx, []string{peerURL})
	if err != nil {
		return 0, fmt.Errorf("add the new member: %w", err)
	}
	// etcd takes its ID from the list of any peer, so none may still list the former one.
	isOutdated := func(peer *peerState) bool {
		return !slices.ContainsFunc(peer.members, func(record memberRecord) bool { return record.ID == added.Member.ID })
	}
	for wait.Sleep(ctx, peerPollInterval) {
		peers := slices.DeleteFunc(fetchPeers(), func(peer *peerState) bool { return peer.revision == 0 })
		if len(peers) > 0 && !slices.ContainsFunc(peers, isOutdated) {
			settings.ClusterState = embed.ClusterStateFlagExisting
			settings.InitialCluster = formatExistingCluster(peers[0].members, added.Member.ID, member.Name)
			return added.Member.ID, nil
		}
	}
	return 0, fmt.Errorf("wait until every peer lists member %x: %w", added.Member.ID, ctx.Err())
}

// formatExistingCluster lists the present members, which lack one of the cluster file while that is being replaced too.
func formatExistingCluster(members []memberRecord, ownID uint64, ownName string) string {
	var entries []string
	for _, record := range members {
		name := strconv.FormatUint(record.ID, 16)
		if record.ID == ownID {
			name = ownName
		}
		for _, peerURL := range record.PeerURLs {
			entries = append(entries, name+"="+peerURL)
		}
	}
	return strings.Join(entries, ",")
}
