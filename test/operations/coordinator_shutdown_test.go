package operations

import (
	"context"
	"sync"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config/coordinator"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestCoordinatorStopsCleanlyDuringRequests(t *testing.T) {
	t.Parallel()
	cluster := startEnsemble(t, localcluster.Options{Coordinators: 1})
	member := cluster.Coordinators[0]
	for range 5 {
		client, err := coordinator.Connect(cluster.Config)
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		var started, stopped sync.WaitGroup
		for range 16 {
			started.Add(1)
			reportStart := sync.OnceFunc(started.Done)
			stopped.Go(func() {
				for ctx.Err() == nil {
					// Both fail once the member stops.
					_, _ = client.Status(ctx, member.Endpoint)
					_, _ = client.Get(ctx, ensembleTestKey, clientv3.WithSerializable())
					reportStart()
				}
			})
		}
		started.Wait()
		err = member.Terminate()
		cancel()
		stopped.Wait()
		_ = client.Close()
		if err != nil {
			t.Fatalf("exit after SIGTERM: %v, expected status 0\n%s", err, member.ReadExitCause(20))
		}
		require.NoError(t, member.Start(t.Context()))
	}
}
