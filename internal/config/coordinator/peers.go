package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

const (
	peerRequestTimeout   = time.Second
	maxPeerResponseBytes = 1 << 20
	initialRevision      = 1 // That of an etcd without any write.
)

var errEmptyPeer = errors.New("the peer has an empty data directory")

// memberRecord is an entry of the list that etcd serves at /members on its peer port.
type memberRecord struct {
	ID         uint64   `json:"id"`
	Name       string   `json:"name"` // Empty for a member that was added and has not started.
	PeerURLs   []string `json:"peerURLs"`
	ClientURLs []string `json:"clientURLs"` // Empty until the member has started.
}

// peerState is the response of another member. One with an empty directory has only peerURL.
type peerState struct {
	peerURL  string
	members  []memberRecord
	revision int64
}

// allowsFounding reports whether the member called name can start with an empty log under its founding ID. It must
// not have voted, and the peer must have no keys: those of a restored snapshot are in no log entry.
func (p *peerState) allowsFounding(name string) bool {
	return p.revision == 0 || p.revision == initialRevision && p.findUnstartedID(name) != 0
}

// findUnstartedID returns the founding ID of the member called name if the peer lists it as never started, and otherwise 0.
func (p *peerState) findUnstartedID(name string) uint64 {
	for _, record := range p.members {
		if record.Name == name && len(record.ClientURLs) == 0 {
			return record.ID
		}
	}
	return 0
}

// findWitness returns the peer with the lowest of peerURLs if it has keys, and no peer knows of a start of the member called name.
// It is always the same peer, because any other can have been down since before that start.
func findWitness(peers []*peerState, peerURLs []string, name string) (witness *peerState) {
	for _, peer := range peers {
		if peer.revision != 0 && peer.findUnstartedID(name) == 0 {
			return nil
		}
		if peer.peerURL == slices.Min(peerURLs) && peer.revision > initialRevision {
			witness = peer
		}
	}
	return witness
}

// serveEmptyState answers /members on the peer port with 204 if isEmpty is set, which fetchPeerJSON maps to errEmptyPeer, and
// otherwise with 503, so that peers do not wait for a timeout. stop returns once the port is free.
func serveEmptyState(listener net.Listener, isEmpty bool) (stop func()) {
	statusCode := http.StatusServiceUnavailable
	if isEmpty {
		statusCode = http.StatusNoContent
	}
	routes := http.NewServeMux()
	routes.HandleFunc("/members", func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(statusCode) })
	server := &http.Server{Handler: routes, ReadTimeout: peerRequestTimeout}
	stopped := startHTTPServer(server, listener)
	return func() {
		_ = server.Close()
		<-stopped
	}
}

// buildPeerClient returns a client for the peer ports, and the URLs of the coordinators other than member.
func buildPeerClient(cluster *config.Config, member config.Coordinator) (*http.Client, []string, error) {
	tlsConfig, err := cluster.LoadMemberTLS()
	if err != nil {
		return nil, nil, err
	}
	client := &http.Client{Timeout: peerRequestTimeout, Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	var peerURLs []string
	for _, other := range cluster.Coordinators {
		if other != member {
			peerURLs = append(peerURLs, formatPeerURL(cluster, other))
		}
	}
	return client, peerURLs, nil
}

// countPeersWithoutStart returns how many of peerURLs answer, and know of no start of the member called name.
func countPeersWithoutStart(ctx context.Context, client *http.Client, peerURLs []string, name string) int {
	var peerCount atomic.Int64
	wait.RunAll(len(peerURLs), len(peerURLs), func(index int) error {
		var members []memberRecord
		err := fetchPeerJSON(ctx, client, peerURLs[index]+"/members", &members)
		hasStarted := slices.ContainsFunc(members, func(record memberRecord) bool { return record.Name == name && len(record.ClientURLs) > 0 })
		if errors.Is(err, errEmptyPeer) || err == nil && !hasStarted {
			peerCount.Add(1)
		}
		return err
	})
	return int(peerCount.Load())
}

// fetchPeerStates returns the states of those of peerURLs that answer.
func fetchPeerStates(ctx context.Context, client *http.Client, peerURLs []string) []*peerState {
	states := make([]*peerState, len(peerURLs))
	wait.RunAll(len(peerURLs), len(peerURLs), func(index int) error {
		var members []memberRecord
		var hash etcdserverpb.HashKVResponse
		err := fetchPeerJSON(ctx, client, peerURLs[index]+"/members", &members)
		if err == nil {
			// A peer that has compacted initialRevision, or hashes for too long, has later revisions.
			hash.Header = &etcdserverpb.ResponseHeader{Revision: initialRevision + 1}
			_ = fetchPeerJSON(ctx, client, peerURLs[index]+etcdserver.PeerHashKVPath, &hash)
		}
		if err == nil || errors.Is(err, errEmptyPeer) {
			states[index] = &peerState{peerURL: peerURLs[index], members: members, revision: hash.GetHeader().GetRevision()}
		}
		return err
	})
	return slices.DeleteFunc(states, func(state *peerState) bool { return state == nil })
}

func fetchPeerJSON(ctx context.Context, client *http.Client, url string, result any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, strings.NewReader(fmt.Sprintf(`{"revision":%d}`, initialRevision)))
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		return json.NewDecoder(io.LimitReader(response.Body, maxPeerResponseBytes)).Decode(result)
	case http.StatusNoContent:
		return errEmptyPeer
	}
	return fmt.Errorf("GET %s: %s", url, response.Status)
}
