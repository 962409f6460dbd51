package faults

import (
	"path/filepath"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// rewriteKeys puts each key under prefix again, with its present value.
func (f *fixture) rewriteKeys(prefix string) {
	f.t.Helper()
	response, err := f.registry.Get(f.t.Context(), prefix, clientv3.WithPrefix())
	if err != nil || len(response.Kvs) == 0 {
		f.t.Fatalf("read the keys under %s: error %v, expected at least one key", prefix, err)
	}
	for _, stored := range response.Kvs {
		_, err := f.registry.Put(f.t.Context(), string(stored.Key), "", clientv3.WithIgnoreValue())
		require.NoError(f.t, err)
	}
}

func TestHealthyClusterRestartsWithoutOneReplica(t *testing.T) {
	t.Parallel()
	for name, damageRegistry := range map[string]func(*fixture){
		"wipe":           (*fixture).wipeRegistry,
		"copied witness": func(f *fixture) { f.rewriteKeys("/lodestone/main/catalog/") },
		"copied head":    func(f *fixture) { f.rewriteKeys(f.prefix + "head") },
		"snapshot": func(f *fixture) {
			path := filepath.Join(f.t.TempDir(), "snapshot.db")
			require.NoError(f.t, f.SaveSnapshot(f.t.Context(), path))
			require.NoError(f.t, f.RestoreSnapshot(f.t.Context(), path))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, localcluster.Options{})
			f.insertBatches(f.Nodes[0], 1)
			f.requireCommand("status --wait 1m", 0)
			damageRegistry(f)
			f.insertBatches(f.Nodes[0], 1)
			f.requireCommand("status --wait 1m", 0)
			killNodes(f.Nodes...)
			f.startNodes(f.Nodes[:2]...)
			f.insertBatches(f.Nodes[0], 1)
			f.verifyReplicas()
		})
	}
}
