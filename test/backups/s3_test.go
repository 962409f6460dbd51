package backups

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/storage/objectstore"
)

const (
	// serverVariable names the executable of SeaweedFS, which `make install-s3-server` installs.
	serverVariable  = "LODESTONE_TEST_SEAWEEDFS"
	accessKeyID     = "test-access-key-id"
	secretAccessKey = "test-secret-access-key"
)

// startS3Server returns a destination in a new S3 server on loopback. The server creates a bucket at its first write.
func startS3Server(t *testing.T) config.BackupDestination {
	executable := os.Getenv(serverVariable)
	if executable == "" {
		t.Skip(serverVariable + " is not set")
	}
	directory := t.TempDir()
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "Write", "List"]}]}`, accessKeyID, secretAccessKey)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600))
	arguments := []string{
		"server", "-ip=127.0.0.1", "-dir=.", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-master.telemetry=false", "-master.raftHashicorp",
		"-master.volumeSizeLimitMB=256", "-volume.max=100", "-volume.minFreeSpace=0", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock",
	}
	var ports [8]int
	reservations := &localcluster.Cluster{}
	t.Cleanup(reservations.Abort)
	require.NoError(t, reservations.ReservePorts(&ports[0], &ports[1], &ports[2], &ports[3], &ports[4], &ports[5], &ports[6], &ports[7]))
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, ports[2*index]), fmt.Sprintf("-%s.port.grpc=%d", service, ports[2*index+1]))
	}
	server := exec.CommandContext(t.Context(), executable, arguments...)
	server.Dir, server.Env = directory, []string{"HOME=" + directory, "TMPDIR=" + directory}
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The end of the test has killed it.
	destination := config.BackupDestination{
		Name: "s3", URL: fmt.Sprintf("http://127.0.0.1:%d/backups/lodestone", ports[0]), Region: "us-east-1", AccessKeyID: accessKeyID, SecretAccessKey: secretAccessKey,
	}
	store, err := objectstore.New(objectstore.Config{URL: destination.URL, Region: destination.Region, AccessKeyID: accessKeyID, SecretAccessKey: secretAccessKey})
	require.NoError(t, err)
	clustertest.WaitUntil(t, "the S3 server stores an object", func() error {
		return store.Write(t.Context(), "probe", false, func(output io.Writer) error { _, err := output.Write(make([]byte, 4096)); return err })
	})
	return destination
}

func TestS3BackupRestoresInAnotherCluster(t *testing.T) {
	t.Parallel()
	destination := startS3Server(t)
	wrongKey, readOnly := destination, destination
	wrongKey.Name, wrongKey.URL, wrongKey.SecretAccessKey, readOnly.ReadOnly = "wrong", destination.URL+"-wrong", "test-secret-wrong", true
	f := startFixture(t, 1, "", destination, wrongKey)
	f.runStatements("CREATE TABLE t " + eventColumns)
	f.insertBatches("t", 0, 8)
	// This part needs a multipart upload.
	f.runStatements("INSERT INTO t SELECT 5, rand64(), toString(rand64()) FROM numbers(1200000)", formatStreamInsert("t", "s", 0, 10), "BACKUP TABLE t TO S3('"+destination.URL+"/small')")
	f.GrowTo(t, 2)
	f.runStatements("ALTER TABLE t ADD SHARDS")
	f.insertBatches("t", 8, 16)
	f.runStatements("BACKUP TABLE t TO Disk('s3', 'grown') SETTINGS base_backup = S3('"+destination.URL+"/small')", "DELETE FROM t WHERE user = 'person-3@mail.example'")
	digest := f.readDigest("t")

	f.requireError("BACKUP TABLE t TO S3('"+destination.URL+"/grown')", errcode.BackupAlreadyExists)
	f.requireError("BACKUP TABLE t TO Disk('wrong', 'b')", errcode.AccessDenied)
	f.requireError("BACKUP TABLE t TO S3('"+destination.URL+"2/b')", errcode.BadArguments, "backup_destinations")
	var outputs strings.Builder
	for _, statement := range []string{
		"BACKUP TABLE t TO Disk('wrong', 'b')", "BACKUP TABLE t TO S3('" + destination.URL + "/b', '" + accessKeyID + "', '" + secretAccessKey + "')",
		"BACKUP TABLE t TO S3('" + strings.Replace(destination.URL, "//", "//user:"+secretAccessKey+"@", 1) + "/b')", "BACKUP TABLE t TO S3('" + destination.URL + "/b?" + secretAccessKey + "')",
		"BACKUP TABLE t TO File('b') SETTINGS password = '" + secretAccessKey + "'",
	} {
		_, err := f.node.Execute(t, client.Request{Query: statement})
		outputs.WriteString(cmp.Or(err, errors.New("no error for test-secret")).Error())
	}
	outputs.WriteString(f.runQuery("SELECT * FROM system.backups") + f.runQuery("SELECT * FROM system.query_log") + f.node.ReadLogTail(10_000))
	if index := strings.Index(outputs.String(), "test-secret"); index >= 0 {
		t.Fatalf("an output has a secret: %.400s", outputs.String()[max(index-200, 0):])
	}
	f.Abort()

	other := startFixture(t, 1, "", readOnly)
	other.requireError("RESTORE TABLE t FROM Disk('s3', 'grown')", errcode.CannotRestoreTable, "has 2 shards")
	other.requireError("BACKUP ALL TO Disk('s3', 'b')", errcode.Readonly)
	other.GrowTo(t, 3)
	other.runStatements("RESTORE TABLE t FROM Disk('s3', 'grown')", "ALTER TABLE t ADD SHARDS", formatStreamInsert("t", "s", 0, 10))
	if count := other.insertBatches("t", 0, 16); count != 16 {
		t.Fatalf("%d retries were duplicates, expected 16", count)
	}
	other.requireDigest("t", digest)
	other.runStatements("DELETE FROM t WHERE day = 5") // It records nothing in a read-only destination.
}
