package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

const (
	// startOffset separates founding members that are launched together. etcd binds its peer port, asks
	// each other member for its list, and only then serves, so simultaneous starts wait for each other
	// for 1 s a member (journal/coordinator-start.md).
	startOffset       = 75 * time.Millisecond
	memberListTimeout = time.Second
	// rejoinTimeout exceeds the 5 s for which etcd requires stable members before it changes the membership.
	rejoinTimeout       = 30 * time.Second
	rejoinRetryInterval = 200 * time.Millisecond
	maxMemberListBytes  = 1 << 20
)

// memberRecord is an entry of the list that etcd serves at /members on its peer port.
type memberRecord struct {
	ID         uint64   `json:"id"`
	Name       string   `json:"name"` // Empty for a member that was added and has not started.
	PeerURLs   []string `json:"peerURLs"`
	ClientURLs []string `json:"clientURLs"` // Empty until the member has started.
}

// rejoinEnsemble prepares a member that has lost its directory. Raft forbids it to vote again under its
// old identity, so it removes that member and adds itself as a new one. Every step can be repeated.
func rejoinEnsemble(ctx context.Context, cluster *config.Config, member config.Coordinator, settings *embed.Config, logger *slog.Logger) error {
	if wal.Exist(filepath.Join(settings.Dir, "member", "wal")) {
		return nil
	}
	time.Sleep(time.Duration(slices.Index(cluster.Coordinators, member)) * startOffset)
	records, err := fetchMembers(ctx, cluster, member)
	if err != nil || len(records) == 0 {
		return err
	}
	peerURL := formatPeerURL(cluster, member)
	var own memberRecord
	for _, record := range records {
		if record.Name == member.Name || slices.Contains(record.PeerURLs, peerURL) {
			own = record
		}
	}
	if own.Name != "" && len(own.ClientURLs) == 0 {
		return nil // A founding member that starts after the others.
	}
	settings.ClusterState = embed.ClusterStateFlagExisting
	if own.ID != 0 && own.Name == "" {
		return nil
	}
	logger.Warn("the data directory is empty; joining the running ensemble as a new member")
	client, err := Connect(cluster)
	if err != nil {
		return err
	}
	defer client.Close()
	if own.ID != 0 {
		err := retryChange(ctx, rpctypes.ErrMemberNotFound, func(ctx context.Context) error {
			_, err := client.MemberRemove(ctx, own.ID)
			return err
		})
		if err != nil {
			return fmt.Errorf("remove the former member: %w", err)
		}
	}
	return retryChange(ctx, rpctypes.ErrPeerURLExist, func(ctx context.Context) error {
		_, err := client.MemberAdd(ctx, []string{peerURL})
		return err
	})
}

// retryChange repeats change until it succeeds, or returns alreadyApplied.
func retryChange(ctx context.Context, alreadyApplied error, change func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, rejoinTimeout)
	defer cancel()
	for {
		err := change(ctx)
		if err == nil || errors.Is(err, alreadyApplied) {
			return nil
		}
		if !wait.Sleep(ctx, rejoinRetryInterval) {
			return fmt.Errorf("%w; this needs a majority of the ensemble, so without one erase and restart every coordinator", err)
		}
	}
}

// fetchMembers returns the list of the first other member that answers, or nil if none does.
func fetchMembers(ctx context.Context, cluster *config.Config, own config.Coordinator) ([]memberRecord, error) {
	tlsConfig, err := cluster.LoadMemberTLS()
	if err != nil {
		return nil, err
	}
	client := &http.Client{Timeout: memberListTimeout, Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	for _, other := range cluster.Coordinators {
		if other.Name == own.Name {
			continue
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, formatPeerURL(cluster, other)+"/members", nil)
		if err != nil {
			return nil, err
		}
		response, err := client.Do(request)
		if err != nil {
			continue
		}
		var records []memberRecord
		err = json.NewDecoder(io.LimitReader(response.Body, maxMemberListBytes)).Decode(&records)
		_ = response.Body.Close()
		if err == nil && len(records) > 0 {
			return records, nil
		}
	}
	return nil, nil
}
