package kafka

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/kafkaload"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/node/server/admin"
)

// writeCertificate returns a self-signed certificate of the loopback address, and the paths of it and of its key.
func writeCertificate(t *testing.T) (certificate tls.Certificate, pool *x509.CertPool, certificatePath, keyPath string) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	certificate, pool = server.TLS.Certificates[0], x509.NewCertPool()
	pool.AddCert(server.Certificate())
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	require.NoError(t, err)
	certificatePath, keyPath = filepath.Join(t.TempDir(), "certificate.pem"), filepath.Join(t.TempDir(), "key.pem")
	require.NoError(t, os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}), 0o600))
	require.NoError(t, os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	return certificate, pool, certificatePath, keyPath
}

func TestSecureBrokerAndHiddenPassword(t *testing.T) {
	t.Parallel()
	const password = "swordfish"
	certificate, pool, certificatePath, keyPath := writeCertificate(t)
	mechanisms := []string{"PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"}
	options := []kfake.Opt{kfake.EnableSASL(), kfake.TLS(&tls.Config{Certificates: []tls.Certificate{certificate}, ClientAuth: tls.RequireAnyClientCert})}
	for _, mechanism := range mechanisms {
		options = append(options, kfake.Superuser(mechanism, "reader", password))
	}
	f := startFixture(t, localcluster.Options{Secure: true}, options...)
	createTopic := func(name string) *topic {
		return f.createTopic(name, 1, nil, kgo.SASL(plain.Auth{User: "reader", Pass: password}.AsMechanism()),
			kgo.DialTLSConfig(&tls.Config{RootCAs: pool, Certificates: []tls.Certificate{certificate}}))
	}
	security := fmt.Sprintf("kafka_security_protocol = 'SASL_SSL', kafka_sasl_username = 'reader', kafka_sasl_password = '%s', "+
		"kafka_ssl_ca_location = '%s', kafka_ssl_certificate_location = '%[2]s', kafka_ssl_key_location = '%s'", password, certificatePath, keyPath)
	for index, mechanism := range mechanisms {
		events := createTopic(fmt.Sprint("events", index))
		events.consumeIDs(security, "kafka_sasl_mechanism = '"+mechanism+"'")
		events.sendNumbered(0, 3, kafkaload.Plain)
		events.waitForAllIDs()
	}
	refused := createTopic("refused")
	refused.consumeIDs(security, "kafka_sasl_password = 'wrong "+password+"'")
	createTopic("untrusted").consumeIDs(security, "kafka_ssl_ca_location = ''")
	f.waitFor("SELECT table, state, last_exception LIKE '%certificate%' FROM "+consumers+" WHERE state != 'current' ORDER BY table", "refused_queue failing 0, untrusted_queue failing 1")

	create := strings.Replace(refused.buildCreateQueue("id UInt64", security), "refused_queue", "other", 1)
	writerPassword, err := os.ReadFile(f.Config.GetPasswordPath("writer"))
	require.NoError(t, err)
	writerOptions := f.node.ClientOptions
	writerOptions.User, writerOptions.Password = "writer", string(writerPassword)
	writer := client.New(writerOptions)
	defer writer.Close()
	for _, statement := range []string{create, "SYSTEM STOP KAFKA CONSUMERS refused_queue", "CREATE MATERIALIZED VIEW v ORDER BY id AS SELECT id FROM refused_queue"} {
		if _, err := writer.Query(t.Context(), statement); !errcode.Is(err, errcode.AccessDenied) {
			t.Errorf("%s by a writer: error %v, expected a refusal", statement, err)
		}
	}
	outputs := []string{
		f.query("SHOW CREATE TABLE events0_queue"), f.query("SELECT * FROM system.tables"), f.query("SELECT * FROM " + consumers), f.readPath(admin.StatusPath, f.node),
	}
	if !strings.Contains(outputs[0], "[HIDDEN]") {
		t.Errorf("SHOW CREATE gives %s", outputs[0])
	}
	for _, replacement := range [][2]string{
		{"kafka_sasl_password =", "kafka_sasl_password"}, {"'reader',", "'reader'"}, {password + "'", password}, {"kafka_sasl_password", "sasl.password"},
		{"'SASL_SSL'", "'ssl'"}, {"kafka_sasl_password", "kafka_sasl_mechanism"}, {"id UInt64", "id Unknown"},
	} {
		_, err := f.node.Execute(t, client.Request{Query: strings.Replace(create, replacement[0], replacement[1], 1)})
		if err == nil {
			t.Fatalf("the statement with %q succeeds", replacement[1])
		}
		outputs = append(outputs, err.Error())
	}

	// DDL waits while the coordinator is down, so the statement stays in the list of processes.
	f.KillCoordinators()
	done := make(chan struct{})
	go func() {
		defer close(done)
		_, _ = f.node.ExecuteWithRetries(t, client.Request{Query: create})
	}()
	clustertest.WaitUntil(t, "the statement is listed", func() error {
		if outputs = append(outputs, f.query("SELECT query FROM system.processes")); !strings.Contains(outputs[len(outputs)-1], "ENGINE = Kafka") {
			return fmt.Errorf("processes %q", outputs[len(outputs)-1])
		}
		return nil
	})
	require.NoError(t, f.StartCoordinators(t.Context()))
	<-done
	for _, node := range f.Nodes {
		outputs = append(outputs, f.readPath("/metrics", node), node.ReadLogTail(1000))
		node.Kill()
		outputs = append(outputs, clustertest.RunCommand(t, "inspect", filepath.Join(node.DataDirectory, "journal")).Stdout)
	}
	for _, output := range outputs {
		if strings.Contains(output, password) {
			t.Errorf("the password is in %.2000s", output)
		}
	}
}
