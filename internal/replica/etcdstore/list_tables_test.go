package etcdstore_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// The count of a response is the number of keys that etcd has visited for it.
func TestListTablesVisitsEachKeyFewTimes(t *testing.T) {
	for _, c := range []struct{ tableCount, keysPerTable int }{{0, 0}, {2000, 2}, {3, 1500}, {400, 100}} {
		t.Run(fmt.Sprintf("%d tables of %d keys", c.tableCount, c.keysPerTable), func(t *testing.T) {
			var visitedCounts sync.Map // By the start of the range, so that a repeated request counts once.
			client, _ := shardtest.StartInterceptedEtcd(t, t.TempDir(), func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
				response, err := handle(ctx, request)
				if keys, isRange := response.(*etcdserverpb.RangeResponse); isRange {
					visitedCounts.Store(string(request.(*etcdserverpb.RangeRequest).GetKey()), int(keys.GetCount()))
				}
				return response, err
			})
			var expectedUUIDs []string
			var puts []clientv3.Op
			for index := range c.tableCount {
				uuid := fmt.Sprintf("%08x-0000", index*(0xffffffff/(c.tableCount-1)))
				expectedUUIDs = append(expectedUUIDs, uuid)
				for keyIndex := range c.keysPerTable {
					puts = append(puts, clientv3.OpPut(fmt.Sprint(etcdstore.GetTablePrefix("main", uuid), keyIndex), ""))
				}
			}
			for batch := range slices.Chunk(puts, registry.MaxOperations) {
				_, err := client.Txn(t.Context()).Then(batch...).Commit()
				require.NoError(t, err)
			}
			store := openStore(t, client)
			uuids, err := store.ListTables(t.Context())
			for attempt := 1; err != nil && attempt < 20; attempt++ { // A request can time out on a busy machine.
				uuids, err = store.ListTables(t.Context())
			}
			if err != nil || !slices.Equal(uuids, expectedUUIDs) {
				t.Fatalf("%d tables and error %v, expected the %d that have keys", len(uuids), err, c.tableCount)
			}
			visitedCount := 0
			for _, count := range visitedCounts.Range {
				visitedCount += count.(int)
			}
			if visitedCount > 4*len(puts) {
				t.Errorf("etcd has visited %d keys, expected at most 4 times %d", visitedCount, len(puts))
			}
		})
	}
}
