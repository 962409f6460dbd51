package operations

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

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
