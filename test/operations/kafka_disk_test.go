package operations

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/twmb/franz-go/pkg/kfake"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/kafkaload"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// A consumer that advanced its offsets after a failed insert would lose the second message.
func TestFullDiskKeepsKafkaOffsets(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	if err := f.moveToSmallDisks(); err != nil {
		t.Skipf("this user cannot mount a tmpfs: %v", err)
	}
	broker, err := kafkaload.StartBroker(kfake.NumBrokers(1), kfake.SeedTopics(1, "ids"))
	require.NoError(t, err)
	defer broker.Close()
	producer, err := kafkaload.NewProducer(broker.ListenAddrs(), "ids")
	require.NoError(t, err)
	defer producer.Close()
	node := f.Nodes[0]
	for _, statement := range []string{
		"CREATE TABLE IF NOT EXISTS ids (id UInt64) ORDER BY id",
		fmt.Sprintf("CREATE TABLE IF NOT EXISTS ids_queue (id UInt64) ENGINE = Kafka('%s', 'ids', 'test', 'CSV')", broker.ListenAddrs()[0]),
		"CREATE MATERIALIZED VIEW IF NOT EXISTS ids_view TO ids AS SELECT id FROM ids_queue",
	} {
		node.MustExecuteWithRetries(t, client.Request{Query: statement})
	}
	require.NoError(t, producer.Send(t.Context(), 0, kafkaload.Plain, []byte("1")))
	node.WaitForResult(t, "SELECT id FROM ids", "1")

	var fillerPaths []string
	for _, full := range f.Nodes {
		directory := fmt.Sprintf("/proc/%d/root%s", full.GetPID(), full.DataDirectory)
		var usage syscall.Statfs_t
		require.NoError(t, syscall.Statfs(directory, &usage))
		const journalBytes = 2 << 20 // Within the reserve that no part enters.
		fillerPaths = append(fillerPaths, directory+"/filler")
		require.NoError(t, os.WriteFile(directory+"/filler", make([]byte, int(usage.Bavail)*int(usage.Bsize)-journalBytes), 0o600))
	}
	require.NoError(t, producer.Send(t.Context(), 0, kafkaload.Plain, []byte("2")))
	node.WaitForResult(t, "SELECT state, current_offset, last_exception LIKE '%is full%' FROM clusterAllReplicas('{cluster}', system.kafka_consumers)", "failing\t1\t1")
	node.WaitForResult(t, "SELECT next_offset FROM system.streams", "1")

	for _, path := range fillerPaths {
		require.NoError(t, os.Remove(path))
	}
	node.WaitForResult(t, "SELECT next_offset FROM system.streams", "2")
	node.WaitForResult(t, "SELECT id FROM ids ORDER BY id", "1\n2")
}
