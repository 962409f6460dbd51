package statements

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestRestoreSkipsTableThatIsDroppedMeanwhile(t *testing.T) {
	const tableCount = 30
	cluster := clustertest.Start(t, localcluster.Options{Shards: 1})
	node := cluster.Nodes[1]
	for index := range tableCount {
		node.Query(t, fmt.Sprintf("CREATE TABLE t%d (id UInt8) ORDER BY id", index))
	}
	dropErrors := make(chan error, tableCount)
	go func() {
		for index := range tableCount {
			_, err := node.Execute(t, client.Request{Query: fmt.Sprint("DROP TABLE t", index)})
			dropErrors <- err
		}
	}()
	for len(dropErrors) < tableCount {
		if result := clustertest.RunCommand(t, "restore", "--config", cluster.ConfigPath); result.ExitCode != 0 {
			t.Errorf("restore: exit code %d, expected 0:\n%s%s", result.ExitCode, result.Stdout, result.Stderr)
		}
	}
	for range tableCount {
		require.NoError(t, <-dropErrors)
	}
}
