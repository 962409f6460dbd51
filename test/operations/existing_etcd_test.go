package operations

import (
	"flag"
	"net/url"
	"testing"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"

	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/node/server/admin"
)

var etcdEndpoint = flag.String("etcd-endpoint", "", "URL of a disposable etcd without TLS for TestExistingEtcd, which deletes its /lodestone/ keys")

// startPlainEtcd runs etcd with its default settings, and returns its URL. If cluster has TLS, etcd requires client
// certificates, and its own comes from another authority, which is added to the cluster's.
func startPlainEtcd(t *testing.T, cluster *config.Config) string {
	t.Helper()
	settings, clientURL := embed.NewConfig(), url.URL{Scheme: "http", Host: "127.0.0.1:0"}
	settings.Dir, settings.LogLevel = t.TempDir(), "fatal"
	settings.ListenPeerUrls = []url.URL{clientURL}
	if cluster.TLS != nil {
		own := config.New(t.TempDir())
		own.Nodes = cluster.Nodes
		require.NoError(t, own.GenerateCertificates())
		authorityPath := cluster.ResolvePath(cluster.TLS.CAFile)
		clientURL.Scheme, settings.ClientTLSInfo = "https", transport.TLSInfo{
			CertFile: own.ResolvePath(own.TLS.CertificateFile), KeyFile: own.ResolvePath(own.TLS.KeyFile),
			TrustedCAFile: authorityPath, ClientCertAuth: true,
		}
		appendFile(t, authorityPath, own.ResolvePath(own.TLS.CAFile))
	}
	settings.ListenClientUrls = []url.URL{clientURL}
	server, err := embed.StartEtcd(settings)
	require.NoError(t, err)
	t.Cleanup(server.Close)
	clientURL.Host = server.Clients[0].Addr().String()
	return clientURL.String()
}

func TestExistingEtcd(t *testing.T) {
	for name, isSecure := range map[string]bool{"open": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, localcluster.Options{Secure: isSecure, Restore: config.RestoreManual, Configure: func(cluster *config.Config) {
				endpoint := *etcdEndpoint
				if endpoint == "" || isSecure {
					endpoint = startPlainEtcd(t, cluster)
				}
				cluster.Coordinators, cluster.EtcdEndpoints = nil, []string{endpoint}
			}})
			requireExit(t, f.runCommand("status"), 0, f.Config.EtcdEndpoints[0]+" up")
			f.wipeRegistry()
			f.waitForHealth(admin.Critical)
			requireExit(t, f.runCommand("restore"), 0, "Kept 400 rows")
			f.Nodes[1].Kill()
			f.verifyContent()
		})
	}
}
