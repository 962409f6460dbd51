package operations

import (
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestCoordinatorLimitsUnfinishedHandshakes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Secure: true})
	member := f.Config.Coordinators[0]
	for port, limit := range map[int]int{member.PeerPort: 128, member.ClientPort: 1024} {
		for range limit + limit/4 {
			connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", config.JoinAddress(member.Host, port))
			require.NoError(t, err)
			t.Cleanup(func() { _ = connection.Close() })
		}
		clustertest.WaitUntil(t, "the limit closes a connection", func() error {
			if text := f.Coordinators[0].ReadLogTail(10); !strings.Contains(text, fmt.Sprintf(`"limit":%d}`, limit)) {
				return errors.New(text)
			}
			return nil
		})
	}
	f.verifyContent()
}

func TestCoordinatorServesMonitoringAndGatewayOnlyToMembers(t *testing.T) {
	t.Parallel()
	cluster := startEnsemble(t, localcluster.Options{Secure: true})
	baseURL := "https://" + cluster.Coordinators[0].Endpoint
	for _, usesHTTP2 := range []bool{false, true} {
		memberTLS, memberErr := cluster.Config.LoadMemberTLS()
		anonymousTLS, anonymousErr := cluster.Config.LoadClientTLS()
		require.NoError(t, errors.Join(memberErr, anonymousErr))
		member := &http.Client{Transport: &http.Transport{TLSClientConfig: memberTLS, ForceAttemptHTTP2: usesHTTP2}}
		anonymous := &http.Client{Transport: &http.Transport{TLSClientConfig: anonymousTLS, ForceAttemptHTTP2: usesHTTP2}}
		readBody := func(response *http.Response, err error) string {
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, errors.Join(err, response.Body.Close()))
			return string(body)
		}
		require.Contains(t, readBody(member.Get(baseURL+"/health")), `"health":"true"`)
		require.Contains(t, readBody(member.Get(baseURL+"/metrics")), "etcd_server_has_leader 1")
		query := fmt.Sprintf(`{"key": %q}`, base64.StdEncoding.EncodeToString([]byte(ensembleTestKey)))
		require.Contains(t, readBody(member.Post(baseURL+"/v3/kv/range", "application/json", strings.NewReader(query))), "mod_revision")
		if response, err := anonymous.Get(baseURL + "/health"); err == nil {
			t.Errorf("a client without a certificate got %q", readBody(response, nil))
		}
	}
}

// A node uses gRPC's own transport. Other clients, such as etcdctl and the nodes of v0.4, offer only h2.
func TestCoordinatorServesGRPCOnBothTransportsOnlyToMembers(t *testing.T) {
	t.Parallel()
	cluster := startEnsemble(t, localcluster.Options{Secure: true})
	readKey := func(connection *grpc.ClientConn) (protocol string, err error) {
		var server peer.Peer
		if _, err := etcdserverpb.NewKVClient(connection).Range(t.Context(), &etcdserverpb.RangeRequest{Key: []byte(ensembleTestKey)}, grpc.Peer(&server)); err != nil {
			return "", err
		}
		return server.AuthInfo.(credentials.TLSInfo).State.NegotiatedProtocol, nil
	}
	client, err := cluster.ConnectRegistry()
	require.NoError(t, err)
	defer client.Close()
	nodeProtocol, err := readKey(client.ActiveConnection())
	if err != nil || nodeProtocol == "h2" {
		t.Fatalf("a node has negotiated %q, with error %v; expected another protocol than h2", nodeProtocol, err)
	}
	for _, offered := range []string{nodeProtocol, "h2"} {
		memberTLS, memberErr := cluster.Config.LoadMemberTLS()
		anonymousTLS, anonymousErr := cluster.Config.LoadClientTLS()
		require.NoError(t, errors.Join(memberErr, anonymousErr))
		for settings, isMember := range map[*tls.Config]bool{memberTLS: true, anonymousTLS: false} {
			settings.NextProtos = []string{offered}
			connection, err := grpc.NewClient(cluster.Coordinators[0].Endpoint, grpc.WithTransportCredentials(credentials.NewTLS(settings)))
			require.NoError(t, err)
			if protocol, err := readKey(connection); (protocol == offered) != isMember {
				t.Errorf("offered %q with isMember %t: protocol %q, error %v", offered, isMember, protocol, err)
			}
			require.NoError(t, connection.Close())
		}
	}
}
