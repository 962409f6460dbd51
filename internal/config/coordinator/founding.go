package coordinator

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

// etcd derives the IDs of an ensemble and of its founders from a token, and rejects the messages of another ensemble. Every
// founding therefore has its own token. Founders that have chosen different ones, and the members of an earlier ensemble,
// leave theirs once a majority is elsewhere. journal/ensemble-identity.md has the design.

const (
	// ensemblePollInterval paces the questions of a member without a leader to its peers.
	ensemblePollInterval = 500 * time.Millisecond
	// refoundingDelay is how long a quorum must have been possible only with members that cannot join.
	refoundingDelay = 10 * time.Second
	// witnessSeparator joins, in a member list, the name of a member that has not started and that of its witness.
	witnessSeparator = "@"
)

// chooseToken returns the token of a founding with peers, or "" while the peer with the lowest URL has yet to choose it.
func chooseToken(cluster *config.Config, ownURL string, peers []*peerState) string {
	for _, peer := range peers {
		if peer.token != "" {
			return peer.token
		}
	}
	switch {
	case slices.ContainsFunc(peers, func(peer *peerState) bool { return peer.isReleased || peer.revision != 0 }):
		return cluster.ClusterName // 76083bc knows no other, and its directories record none.
	case slices.ContainsFunc(peers, func(peer *peerState) bool { return peer.peerURL < ownURL }):
		return ""
	default:
		return rand.Text()
	}
}

// findBegunFounding returns the token of a founding in which the member called name completes a majority without history, or "".
// Peers of other ensembles are then a minority. They count as little as if they were silent, and leave theirs afterwards.
func findBegunFounding(cluster *config.Config, name string, peers []*peerState) string {
	for _, founder := range peers {
		founders := slices.DeleteFunc(slices.Clone(peers), func(peer *peerState) bool {
			if peer.revision == 0 {
				return peer.isReleased || peer.token != "" && peer.token != founder.token
			}
			return peer.clusterID != founder.clusterID
		})
		if founder.token != "" && founder.revision != 0 && len(founders)+1 > len(cluster.Coordinators)/2 &&
			!slices.ContainsFunc(founders, func(peer *peerState) bool { return !peer.allowsFounding(name) }) {
			return founder.token
		}
	}
	return ""
}

// getTokenPath is in the member's directory, so that the token is set aside with the log.
func getTokenPath(dataDirectory string) string {
	return filepath.Join(datadir.ToMemberDir(dataDirectory), "founding-token")
}

func readToken(dataDirectory string) (string, error) {
	token, err := os.ReadFile(getTokenPath(dataDirectory))
	if errors.Is(err, os.ErrNotExist) {
		return "", nil
	}
	return string(token), err
}

// departure is the reason for which a running member leaves its ensemble.
type departure uint8

const (
	noDeparture departure = iota
	// joinOtherEnsemble: a majority of the coordinators belong to other ensembles, so this one can have no quorum.
	joinOtherEnsemble
	// foundFromOwnKeys: empty members would complete a majority, but their witness is down. They can have lost a log with
	// entries that this member lacks, so they may share its keys only in a new ensemble, which the nodes treat as a restored one.
	foundFromOwnKeys
)

// findDeparture judges the peers of a member without a leader.
func findDeparture(cluster *config.Config, member config.Coordinator, clusterID string, members []memberRecord, peers []*peerState) departure {
	ownURL, own := formatPeerURL(cluster, member), peerState{members: members}
	foreignCount, unstartedCount, isFirstHolder := 0, 0, true
	for _, peer := range peers {
		switch {
		case peer.revision == 0:
			// One that has this member as its witness needs no new ensemble, and 76083bc could not join one.
			if record := own.findUnstarted(peer.name); record.ID != 0 && record.Name != peer.name+witnessSeparator+member.Name && peer.token == "" && !peer.isReleased {
				unstartedCount++
			}
			continue
		case peer.clusterID != clusterID && slices.ContainsFunc(peer.members, func(record memberRecord) bool { return slices.Contains(record.PeerURLs, ownURL) }):
			foreignCount++
		}
		isFirstHolder = isFirstHolder && ownURL < peer.peerURL
	}
	switch half := len(cluster.Coordinators) / 2; {
	case foreignCount > half:
		return joinOtherEnsemble
	case unstartedCount > 0 && unstartedCount+1 > half && isFirstHolder:
		return foundFromOwnKeys
	default:
		return noDeparture
	}
}

// waitForDeparture returns noDeparture when ctx ends. It sends no request while the member knows a leader.
func waitForDeparture(ctx context.Context, peers *peerClient, server *etcdserver.EtcdServer) departure {
	for refoundingTime := time.Now().Add(refoundingDelay); wait.Sleep(ctx, ensemblePollInterval); {
		found := noDeparture
		if server.Leader() == 0 {
			var members []memberRecord
			for _, listed := range server.Cluster().Members() {
				members = append(members, memberRecord{ID: uint64(listed.ID), Name: listed.Name, ClientURLs: listed.ClientURLs})
			}
			found = findDeparture(peers.cluster, peers.member, server.Cluster().ID().String(), members, peers.fetchStates(ctx))
		}
		if found == noDeparture {
			refoundingTime = time.Now().Add(refoundingDelay)
		} else if found == joinOtherEnsemble || time.Now().After(refoundingTime) {
			return found
		}
	}
	return noDeparture
}

// setLogAside keeps the log and the database of a stopped member beside an empty member directory.
func setLogAside(dataDirectory string, logger *slog.Logger) error {
	path := datadir.ToMemberDir(dataDirectory) + ".orphaned-" + time.Now().UTC().Format("20060102T150405.000")
	logger.Warn("the log is from an earlier ensemble; joining the present one without it", "old_data_path", path)
	if err := os.Rename(datadir.ToMemberDir(dataDirectory), path); err != nil {
		return err
	}
	return durable.SyncParent(vfs.Default, path)
}

// foundFromDatabase gives a stopped member the log of a new ensemble with the keys of its database. It is the witness of
// all others, because no other has such a log. A crash leaves the old log, the new one or none.
func foundFromDatabase(cluster *config.Config, member config.Coordinator, dataDirectory string, logger *slog.Logger) error {
	logger.Warn("coordinators that have never started cannot join without their witness; founding a new ensemble from the keys of this one")
	var entries []string
	for _, other := range cluster.Coordinators {
		name := other.Name
		if other != member {
			name += witnessSeparator + member.Name
		}
		entries = append(entries, name+"="+formatPeerURL(cluster, other))
	}
	temporary := filepath.Join(dataDirectory, "founding")
	settings := buildRestoreSettings(cluster, member, datadir.ToBackendFileName(dataDirectory), temporary, RestoreRevisionBump)
	settings.InitialCluster, settings.InitialClusterToken, settings.SkipHashCheck = strings.Join(entries, ","), rand.Text(), true
	if err := os.RemoveAll(temporary); err != nil {
		return err
	}
	if err := restoreDirectory(settings); err != nil {
		return err
	}
	if err := setLogAside(dataDirectory, logger); err != nil {
		return err
	}
	return cmp.Or(os.Rename(datadir.ToMemberDir(temporary), datadir.ToMemberDir(dataDirectory)), os.Remove(temporary), syncDirectories(dataDirectory))
}
