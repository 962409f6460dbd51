package operations

import (
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// The mock is a lagging peer that starts to answer between the coordinator's check of the member lists and etcd's own request.
func TestJoiningCoordinatorIgnoresOutdatedMemberList(t *testing.T) {
	t.Parallel()
	cluster := startEnsemble(t, localcluster.Options{Coordinators: 5})
	requireKeyOnMembers(t, cluster.Coordinators)
	var addresses []string
	for _, member := range cluster.Config.Coordinators {
		addresses = append(addresses, config.JoinAddress(member.Host, member.PeerPort))
	}
	firstIndex := slices.Index(addresses, slices.Min(addresses)) // etcd asks this peer first.
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+addresses[firstIndex]+"/members", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	outdatedList, err := io.ReadAll(response.Body)
	require.NoError(t, errors.Join(err, response.Body.Close()))

	cluster.Coordinators[firstIndex].Kill()
	listener, err := net.Listen("tcp", addresses[firstIndex])
	require.NoError(t, err)
	var hasAnswered atomic.Bool
	mock := &http.Server{ReadTimeout: clustertest.Timeout, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// Only the request of etcd has no body.
		if request.URL.Path != "/members" || request.ContentLength != 0 || hasAnswered.Swap(true) {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		maps.Copy(writer.Header(), response.Header)
		_, _ = writer.Write(outdatedList)
	})}
	go func() { _ = mock.Serve(listener) }()
	defer mock.Close()

	joining := cluster.Coordinators[(firstIndex+1)%len(addresses)]
	require.NoError(t, errors.Join(joining.Erase(), joining.Start(t.Context())))
	requireKeyOnMembers(t, []*localcluster.Coordinator{joining})
	if !hasAnswered.Load() {
		t.Fatal("etcd has not requested the outdated member list")
	}
}
