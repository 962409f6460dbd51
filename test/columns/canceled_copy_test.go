package columns

import (
	"errors"
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// detachDuringCopy detaches partition 1 of table while its replacement waits for a paused node. It returns the error of the replacement.
func (s *session) detachDuringCopy(table string) error {
	node, paused := s.Nodes[0], s.ListReplicas(3)[0]
	require.NoError(s.t, paused.Pause())
	result := make(chan error, 1)
	go func() {
		_, err := node.Execute(s.t, client.Request{Query: fmt.Sprintf("ALTER TABLE %s REPLACE PARTITION 1 FROM %[1]s_source", table)})
		result <- err
	}()
	clustertest.WaitUntil(s.t, "shard 1 has its copy", func() error {
		if len(result) == 0 && s.listPartFiles(node, table, "copy-*-1_*.part") == nil {
			return errors.New("no file")
		}
		return nil
	})
	node.MustExecuteWithRetries(s.t, client.Request{Query: "ALTER TABLE " + table + " DETACH PARTITION 1"})
	require.NoError(s.t, paused.Resume())
	return <-result
}

func TestUpgradeDropsRowsOfCanceledReplacement(t *testing.T) {
	s := &session{Cluster: clustertest.Start(t, localcluster.Options{Shards: 3, NodeCores: 2, Binary: clustertest.GetVersion4Binary(t)}), t: t}
	const countNewRows = " WHERE day = 1 AND value = 2"
	var table string
	attemptCount := 0
	clustertest.WaitUntil(t, "v0.4 shows the rows of a refused replacement", func() error { // On busy cores, the statement can end before the detach.
		table, attemptCount = fmt.Sprint("t", attemptCount), attemptCount+1
		s.createPair(table)
		replaceOther := fmt.Sprintf("ALTER TABLE %s REPLACE PARTITION 2 FROM %[1]s_source", table)
		s.run(replaceOther)
		if err := s.detachDuringCopy(table); !errcode.Is(err, errcode.TableIsReadOnly) {
			return fmt.Errorf("the replacement has ended with error %w, expected code 242", err)
		}
		s.run("ALTER TABLE "+table+" ATTACH PARTITION 1", replaceOther)
		if s.send(client.Request{Query: "SELECT count() FROM " + table + countNewRows}).Text() == "0" {
			return errors.New("the copy is not shown")
		}
		return nil
	})
	for _, node := range s.Nodes {
		node.Command[0] = clustertest.GetBinary(t)
		require.NoError(t, node.Restart(t.Context()))
	}
	s.Nodes[0].WaitForResult(t, "SELECT count() FROM "+table+countNewRows, "0")
	s.expectSums(table, "1 3 3; 2 3 6")
}
