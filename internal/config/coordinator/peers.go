package coordinator

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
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

// memberRecord is an entry of the list that etcd serves at /members on its peer port.
type memberRecord struct {
	ID         uint64   `json:"id"`
	Name       string   `json:"name"` // Empty for a member that was added and has not started.
	PeerURLs   []string `json:"peerURLs"`
	ClientURLs []string `json:"clientURLs"` // Empty until the member has started.
}

// peerState is the response of another member. One with an empty directory has neither members, revision nor clusterID.
type peerState struct {
	name, peerURL string
	members       []memberRecord
	revision      int64
	clusterID     string
	token         string // See tokenHeader.
	isReleased    bool   // It runs 76083bc.
}

// allowsFounding reports whether the member called name can start with an empty log under its founding ID. It must
// not have voted, and the peer must have no keys: those of a restored snapshot are in no log entry.
func (p *peerState) allowsFounding(name string) bool {
	return p.revision == 0 || p.revision == initialRevision && p.findUnstarted(name).ID != 0
}

// findUnstarted returns the founding record of the member called name if the peer lists it as never started, and otherwise zero.
func (p *peerState) findUnstarted(name string) memberRecord {
	for _, record := range p.members {
		if listedName, _, _ := strings.Cut(record.Name, witnessSeparator); listedName == name && len(record.ClientURLs) == 0 {
			return record
		}
	}
	return memberRecord{}
}

func (p *peerState) knowsStartOf(name string) bool {
	return slices.ContainsFunc(p.members, func(record memberRecord) bool { return record.Name == name && len(record.ClientURLs) > 0 })
}

// peerClient asks the other coordinators on their peer ports.
type peerClient struct {
	cluster *config.Config
	member  config.Coordinator
	others  []config.Coordinator // In the order of their URLs.
	client  *http.Client
}

func newPeerClient(cluster *config.Config, member config.Coordinator) (*peerClient, error) {
	tlsConfig, err := cluster.LoadMemberTLS()
	if err != nil {
		return nil, err
	}
	others := slices.DeleteFunc(slices.Clone(cluster.Coordinators), func(other config.Coordinator) bool { return other == member })
	slices.SortFunc(others, func(a, b config.Coordinator) int {
		return strings.Compare(formatPeerURL(cluster, a), formatPeerURL(cluster, b))
	})
	client := &http.Client{Timeout: peerRequestTimeout, Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	return &peerClient{cluster: cluster, member: member, others: others, client: client}, nil
}

// findWitness returns the member's witness if it has keys, and no peer of its ensemble knows of a start of the member. That is the peer
// with the lowest URL, unless the member list names another. It is always the same, because any other can have been down since before that start.
func (c *peerClient) findWitness(peers []*peerState) *peerState {
	for _, peer := range peers {
		_, witnessName, _ := strings.Cut(peer.findUnstarted(c.member.Name).Name, witnessSeparator)
		hasSeenStart := func(other *peerState) bool {
			return other.clusterID == peer.clusterID && other.findUnstarted(c.member.Name).ID == 0
		}
		if peer.name == cmp.Or(witnessName, c.others[0].Name) && peer.revision > initialRevision && !slices.ContainsFunc(peers, hasSeenStart) {
			return peer
		}
	}
	return nil
}

// fetchMemberLists returns the states, without their revisions, of the peers that answer.
func (c *peerClient) fetchMemberLists(ctx context.Context) []*peerState {
	states := make([]*peerState, len(c.others))
	wait.RunAll(len(states), len(states), func(index int) error {
		state := &peerState{name: c.others[index].Name, peerURL: formatPeerURL(c.cluster, c.others[index])}
		header, err := c.fetchJSON(ctx, state.peerURL+"/members", &state.members)
		if err == nil {
			state.clusterID, state.token, state.isReleased = header.Get("X-Etcd-Cluster-ID"), header.Get(tokenHeader), header.Values(tokenHeader) == nil
			states[index] = state
		}
		return err
	})
	return slices.DeleteFunc(states, func(state *peerState) bool { return state == nil })
}

// fetchStates returns the states of the peers that answer.
func (c *peerClient) fetchStates(ctx context.Context) []*peerState {
	states := c.fetchMemberLists(ctx)
	wait.RunAll(len(states), len(states), func(index int) error {
		if state := states[index]; state.clusterID != "" {
			// A peer that has compacted initialRevision, or hashes for too long, has later revisions.
			hash := etcdserverpb.HashKVResponse{Header: &etcdserverpb.ResponseHeader{Revision: initialRevision + 1}}
			_, _ = c.fetchJSON(ctx, state.peerURL+etcdserver.PeerHashKVPath, &hash)
			state.revision = hash.GetHeader().GetRevision()
		}
		return nil
	})
	return states
}

// fetchJSON leaves result unchanged if the peer has an empty data directory.
func (c *peerClient) fetchJSON(ctx context.Context, url string, result any) (http.Header, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, strings.NewReader(fmt.Sprintf(`{"revision":%d}`, initialRevision)))
	if err != nil {
		return nil, err
	}
	response, err := c.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		return response.Header, json.NewDecoder(io.LimitReader(response.Body, maxPeerResponseBytes)).Decode(result)
	case http.StatusNoContent:
		return response.Header, nil
	}
	return nil, fmt.Errorf("GET %s: %s", url, response.Status)
}
