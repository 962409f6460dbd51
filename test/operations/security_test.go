package operations

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ClickHouse/ch-go"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/config/auth"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/node/server/admin"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

const wrongPassword = "a-wrong-password-that-must-stay-out-of-logs"

func (f *fixture) readPassword(userName string) string {
	f.t.Helper()
	password, err := os.ReadFile(f.Config.GetPasswordPath(userName))
	require.NoError(f.t, err)
	return string(password)
}

func (f *fixture) connectAs(userName, password string) *client.Client {
	options := f.Nodes[0].ClientOptions
	options.User, options.Password = userName, password
	connection := client.New(options)
	f.t.Cleanup(connection.Close)
	return connection
}

// runAction runs a statement, or requests a path if action has the form "GET /path".
func runAction(ctx context.Context, connection *client.Client, action string) error {
	method, path, isPath := strings.Cut(action, " /")
	if !isPath {
		_, err := connection.Query(ctx, action)
		return err
	}
	response, err := connection.Send(ctx, method, "/"+path, nil, strings.NewReader("{}"))
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestSecureCluster(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{Secure: true, Configure: func(cluster *config.Config) { cluster.LogLevel = "debug" }})
	memberTLS, err := f.Config.LoadMemberTLS()
	require.NoError(t, err)
	withoutCertificate := memberTLS.Clone()
	withoutCertificate.Certificates = nil

	t.Run("roles", func(t *testing.T) {
		clients := map[*client.Client]auth.Role{f.connectAs("", ""): 0, f.connectAs(config.AdminUserName, wrongPassword): 0}
		for _, account := range f.Config.Users {
			clients[f.connectAs(account.Name, f.readPassword(account.Name))] = account.Role
		}
		for required, actions := range map[auth.Role][]string{
			0: {"GET /ping", "GET /health/live", "GET /health/ready"},
			auth.ReadOnly: {contentQuery, "SHOW TABLES FROM ads", "SELECT * FROM system.replicas",
				"GET /metrics", "GET /status", "GET /status.js", "GET /health/catalog", "GET " + admin.StatusPath},
			auth.ReadWrite: {"INSERT INTO " + table + " VALUES ('2027-04-01', 1)", "INSERT INTO " + table + " SELECT toDate('2027-04-01'), 2"},
			auth.Admin: {"CREATE DATABASE IF NOT EXISTS other", "DROP TABLE IF EXISTS ads.absent", "ALTER TABLE " + table + " DROP PARTITION 20270401",
				"SYSTEM RESTORE REPLICA " + table, "SYSTEM START MERGES " + table, "OPTIMIZE TABLE " + table, "ALTER TABLE " + table + " FREEZE WITH NAME 'copy'",
				"INSERT INTO " + table + " SETTINGS insert_stream = '" + ddl.MakeKafkaStreamName("main/events", "id", 0) + "', insert_stream_to = 1 VALUES ('2027-04-01', 3)",
				"POST " + admin.RestorePath, "POST " + admin.SalvagePath, "GET /debug/pprof/", "GET /debug/pprof/heap"},
		} {
			for connection, role := range clients {
				expected := errcode.AccessDenied
				if role == 0 {
					expected = errcode.AuthenticationFailed
				}
				for _, action := range actions {
					if err := runAction(t.Context(), connection, action); role >= required && err != nil || role < required && !errcode.Is(err, expected) {
						t.Errorf("%s with role %s: error %v; it requires the role %s", action, role, err, required)
					}
				}
			}
		}
	})

	t.Run("native protocol", func(t *testing.T) {
		options := ch.Options{Address: f.Nodes[0].NativeAddress, TLS: f.Nodes[0].ClientOptions.TLS, User: config.ReaderUserName, Password: wrongPassword}
		if _, err := ch.Dial(t.Context(), options); !ch.IsErr(err, 516) {
			t.Fatalf("wrong password: error %v, expected code 516", err)
		}
		options.Password = f.readPassword(config.ReaderUserName)
		connection, err := ch.Dial(t.Context(), options)
		require.NoError(t, err)
		defer connection.Close()
		if err := connection.Do(t.Context(), ch.Query{Body: "TRUNCATE TABLE " + table}); !ch.IsErr(err, 497) {
			t.Fatalf("TRUNCATE as a reader: error %v, expected code 497", err)
		}
	})

	t.Run("plain HTTP", func(t *testing.T) {
		options := f.Nodes[0].ClientOptions
		options.TLS = nil
		if _, err := client.New(options).Query(t.Context(), "SELECT 1"); err == nil {
			t.Fatal("the TLS port answered a query without TLS")
		}
	})

	t.Run("peers and etcd", func(t *testing.T) {
		reportMethod := peer.NewMethod[struct{}, struct{}]("admin.report")
		for name, tlsConfig := range map[string]*tls.Config{"member": memberTLS, "no certificate": withoutCertificate, "no TLS": nil} {
			caller := peer.NewClient(peer.ClientConfig{Topology: f.Config.BuildTopology(), TLS: tlsConfig})
			_, err := reportMethod.Call(t.Context(), caller, "s1r1", nil)
			caller.Close()
			if name == "member" && err != nil || name != "member" && !errors.Is(err, peer.ErrNotSent) {
				t.Errorf("peer call, %s: error %v", name, err)
			}
			member := f.Config.Coordinators[0]
			for port, action := range map[int]string{member.ClientPort: "POST /v3/maintenance/status", member.PeerPort: "GET /members"} {
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				err := runAction(ctx, client.New(client.Options{Address: config.JoinAddress(member.Host, port), TLS: tlsConfig}), action)
				cancel()
				if (err == nil) != (name == "member") {
					t.Errorf("etcd %s, %s: error %v", action, name, err)
				}
			}
		}
	})

	secrets := []string{wrongPassword}
	for _, account := range f.Config.Users {
		secrets = append(secrets, account.PasswordHash, f.readPassword(account.Name))
	}
	t.Run("password change", func(t *testing.T) {
		old := f.connectAs(config.WriterUserName, f.readPassword(config.WriterUserName))
		f.Config.Users[1].PasswordHash, err = auth.HashPassword("changed")
		require.NoError(t, err)
		_, err = f.Config.Save()
		require.NoError(t, err)
		require.NoError(t, syscall.Kill(f.Nodes[0].GetPID(), syscall.SIGHUP))
		changed := f.connectAs(config.WriterUserName, "changed")
		clustertest.WaitUntil(t, "the new password works", func() error { return runAction(t.Context(), changed, "SELECT 1") })
		if err := runAction(t.Context(), old, "SELECT 1"); !errcode.Is(err, errcode.AuthenticationFailed) {
			t.Fatalf("old password: error %v, expected AuthenticationFailed", err)
		}
	})

	t.Run("logs", func(t *testing.T) {
		log, err := os.ReadFile(f.Nodes[0].LogPath)
		require.NoError(t, err)
		for index, secret := range secrets {
			if strings.Contains(string(log), secret) {
				t.Errorf("the log contains secret %d", index)
			}
		}
		for line := range strings.Lines(string(log)) {
			if !json.Valid([]byte(line)) {
				t.Errorf("log line is not JSON: %s", line)
			}
		}
	})
}

func TestOpenClusterRefusesWebPages(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	node, gateway := "http://"+f.Nodes[0].HTTPAddress, "http://"+f.Coordinators[0].Endpoint
	for url, body := range map[string]string{
		node + "/":                     "DROP TABLE " + table,
		node + admin.RestorePath:       "{}",
		gateway + "/v3/kv/deleterange": `{"key": "AA==", "range_end": "AA=="}`,
	} {
		for name, addHeader := range map[string]func(*http.Request){
			"another origin": func(request *http.Request) { request.Header.Set("Origin", "http://page.example") },
			"DNS rebinding":  func(request *http.Request) { request.Host = "page.example" },
		} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(body))
			require.NoError(t, err)
			addHeader(request)
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			if response.StatusCode != http.StatusForbidden && response.StatusCode != http.StatusMisdirectedRequest {
				t.Errorf("%s, %s: status %d, expected a refusal", url, name, response.StatusCode)
			}
		}
	}
	f.verifyContent()
}
