package faults

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// The node that has missed the drop reaches etcd, but no peer.
func TestDroppedTableIsNotServed(t *testing.T) {
	t.Parallel()
	for _, isWiped := range []bool{false, true} {
		t.Run(fmt.Sprint("wipe and restore: ", isWiped), func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, localcluster.Options{})
			isolated := f.Nodes[2]
			f.insertBatches(f.Nodes[0], 1)
			f.verifyReplicas()
			isolated.Kill()
			f.Nodes[0].MustExecuteWithRetries(t, client.Request{Query: "DROP TABLE " + table})
			if isWiped {
				f.wipeRegistry()
				requireCommand(t, 0, "", "restore", "--config", f.ConfigPath, "--address", "s1r1")
			}
			clustertest.WaitUntil(t, "the table has no keys", func() error {
				if keys := f.readRegistry(); len(keys) > 0 {
					return fmt.Errorf("%d keys", len(keys))
				}
				return nil
			})
			killNodes(f.Nodes[:2]...)
			f.startNodes(isolated)
			if result, err := isolated.Execute(t, client.Request{Query: countQuery}); !errcode.Is(err, errcode.AllReplicasAreStale) {
				t.Fatalf("result %q and error %v, expected code %s", result.Text(), err, errcode.AllReplicasAreStale)
			}
		})
	}
}
