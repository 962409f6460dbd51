package config

import (
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

const validHosts = `
[[coordinators]]
name = "c1"
[[nodes]]
name = "s1r1"
shard = 1
[[nodes]]
name = "s1r2"
shard = 1
host = "127.0.0.2"
[[nodes]]
name = "s1r3"
shard = 1
host = "::1"
`

func TestDefaultsReachTopology(t *testing.T) {
	config, err := Parse([]byte("\ufeff"+strings.ReplaceAll(validHosts, "\n", "\r\n")), "")
	if err != nil {
		t.Fatal(err)
	}
	if node, _ := config.BuildTopology().FindNode("s1r3"); node.Replica != 2 || node.HTTPAddress != "[::1]:8123" || node.PeerAddress != "[::1]:9009" {
		t.Fatalf("node %+v, expected replica 2 with the default ports", node)
	}
}

func TestErrorsNameTheKey(t *testing.T) {
	replace := func(old, replacement string) string { return strings.Replace(validHosts, old, replacement, 1) }
	for text, expected := range map[string]string{
		`restor = "auto"` + validHosts:                  "line 1: unknown key restor",
		`restore = "never"` + validHosts:                `restore: value "never"`,
		`log_level = "loud"` + validHosts:               "log_level:",
		`cluster_name = "../x"` + validHosts:            "cluster_name:",
		`etcd_endpoints = ["e:1"]` + validHosts:         "etcd_endpoints: cannot be combined",
		`listen_host = "0.0.0.0"` + validHosts:          `users: is required, because listen_host = "0.0.0.0" is not a loopback address`,
		"[limits]\nmemory_mib = 1" + validHosts:         "limits.memory_mib: value 1",
		"[limits]\nmemory_mib = 'large'" + validHosts:   "line 2: limits.memory_mib:",
		"[tls]\nca_file = 'ca.crt'" + validHosts:        "tls.key_file: is required",
		"[[users]]\nname='a'\nrole='root'" + validHosts: `unknown role "root"`,
		"[[users]]\nname='a'" + validHosts:              "users[0].role:",
		"[[users]]\npassword_hash='x'" + validHosts:     "users[0].password_hash:",
		"[[users]]\npassword='x'" + validHosts:          "unknown key users.password",
		replace("127.0.0.2", "db2.example"):             `tls: is required, because nodes[1].host = "db2.example"`,
		replace("127.0.0.2", "127.0.0.2:9000"):          "nodes[1].host:",
		replace("127.0.0.2", "127.0.0.1"):               "nodes[1].http_port: address 127.0.0.1:8123 is already used by nodes[0].http_port",
		replace("s1r3", "s1r1"):                         "nodes[2].name: name s1r1 is already used by nodes[0].name",
		replace("shard = 1", "shard = 2"):               "nodes.shard: shard 1 has 2 nodes",
		replace(`name = "c1"`, "name = "):               "line 3",
		"":                                              "coordinators: 0 entries",
	} {
		if _, err := Parse([]byte(text), ""); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	}
}

func TestGeneratedCredentialsPermitOtherAddresses(t *testing.T) {
	expected := New(t.TempDir())
	expected.AppendCoordinator("db1.example")
	for _, host := range []string{"db1.example", "db2.example", "192.0.2.3"} {
		expected.AppendNode(host)
	}
	for _, generate := range []func() error{expected.GenerateCertificates, expected.GenerateUsers} {
		if expected.Validate() == nil {
			t.Fatal("the configuration is valid without all credentials")
		}
		if err := generate(); err != nil {
			t.Fatal(err)
		}
	}
	path, err := expected.Save()
	if err != nil {
		t.Fatal(err)
	}
	actual, err := Load(path)
	if difference := cmp.Diff(expected, actual, cmp.AllowUnexported(Config{})); err != nil || difference != "" {
		t.Fatalf("error %v, difference after saving and loading:\n%s", err, difference)
	}
	settings, err := actual.LoadPublicTLS()
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range actual.Nodes {
		if err := settings.Certificates[0].Leaf.VerifyHostname(node.Host); err != nil {
			t.Error(err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(validHosts))
	f.Add([]byte("[[users]]\nname='a'\nrole='admin'" + validHosts))
	f.Fuzz(func(t *testing.T, data []byte) {
		config, err := Parse(data, "")
		if err != nil {
			return
		}
		for _, node := range config.BuildTopology().ListNodes() {
			if node.Name == "" {
				t.Fatal("a valid configuration leaves a replica without a node")
			}
		}
	})
}
