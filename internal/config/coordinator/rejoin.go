package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

const (
	// rejoinTimeout bounds one attempt, because a proposal that was forwarded to a dead leader gets no response.
	rejoinTimeout         = 10 * time.Second
	rejoinRetryInterval   = 200 * time.Millisecond
	peerPollInterval      = 50 * time.Millisecond
	rejoinWarningInterval = 3 * time.Second
)

// rejoinEnsemble waits until a member without a log can start, and changes settings for that. Raft forbids a member that has
// lost its directory to vote under its old identity, and silent peers prove nothing. So it founds an ensemble only with a
// majority that has no history, and joins under its founding ID only if findWitness shows that ID to be unused. Otherwise it
// replaces its former self. It returns the ID under which it joins, or 0 if it founds. Every step can be repeated.
func rejoinEnsemble(ctx context.Context, client *peerClient, settings *embed.Config, logger *slog.Logger) (joinedID uint64, err error) {
	cluster, member := client.cluster, client.member
	for warningTime := time.Now(); ; {
		peers, interval := client.fetchStates(ctx), peerPollInterval
		witness, hasMajority := client.findWitness(peers), len(peers)+1 > len(cluster.Coordinators)/2
		switch {
		case witness != nil && hasMajority:
			// Unlike a founder, it starts without log entries, so the leader of a restored ensemble sends it the snapshot.
			joinedID = witness.findUnstarted(member.Name).ID
			settings.ClusterState, settings.InitialCluster = embed.ClusterStateFlagExisting, formatExistingCluster(witness.members, joinedID, member.Name)
			logger.Info("joining the running ensemble for the first time")
			return joinedID, nil
		case slices.ContainsFunc(peers, func(peer *peerState) bool { return !peer.allowsFounding(member.Name) }):
			// This precedes the replacement, which can remove the founding ID and then fail.
			if token := findBegunFounding(cluster, member.Name, peers); token != "" {
				settings.InitialClusterToken = token
				return 0, ctx.Err()
			}
			if joinedID, err = replaceMember(ctx, client, settings); err == nil {
				logger.Warn("the data directory is empty; joining the running ensemble as a new member")
				return joinedID, nil
			}
			interval = rejoinRetryInterval
		case hasMajority:
			if token := chooseToken(cluster, formatPeerURL(cluster, member), peers); token != "" {
				settings.InitialClusterToken = token
				return 0, ctx.Err()
			}
			err = fmt.Errorf("%s has not begun the founding", peers[0].name)
		default:
			err = fmt.Errorf("%d of %d other coordinators answer", len(peers), len(client.others))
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
func replaceMember(ctx context.Context, peers *peerClient, settings *embed.Config) (addedID uint64, err error) {
	cluster, member := peers.cluster, peers.member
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
	if err := checkNotRetired(ctx, peers, list.Members); err != nil {
		return 0, err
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
		states := slices.DeleteFunc(peers.fetchStates(ctx), func(peer *peerState) bool { return peer.revision == 0 })
		if len(states) > 0 && !slices.ContainsFunc(states, isOutdated) {
			settings.ClusterState = embed.ClusterStateFlagExisting
			settings.InitialCluster = formatExistingCluster(states[0].members, added.Member.ID, member.Name)
			return added.Member.ID, nil
		}
	}
	return 0, fmt.Errorf("wait until every peer lists member %x: %w", added.Member.ID, ctx.Err())
}

// checkNotRetired refuses a member that the ensemble does not list, while a listed one runs at an address that its cluster
// file lacks. That is its successor, which it would displace or outnumber.
func checkNotRetired(ctx context.Context, peers *peerClient, members []*etcdserverpb.Member) error {
	var listedURLs []string
	for _, listed := range members {
		listedURLs = append(listedURLs, listed.PeerURLs...)
	}
	if slices.Contains(listedURLs, formatPeerURL(peers.cluster, peers.member)) {
		return nil
	}
	for _, peerURL := range listedURLs {
		if slices.ContainsFunc(peers.others, func(other config.Coordinator) bool { return formatPeerURL(peers.cluster, other) == peerURL }) {
			continue
		}
		if _, err := peers.fetchJSON(ctx, peerURL+"/members", new([]memberRecord)); err == nil {
			return fmt.Errorf("the member at %s runs, and the cluster file lacks it: update the file, or stop whichever coordinator is retired", peerURL)
		}
	}
	return nil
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
