package replica_test

import (
	"context"
	"strings"
	"sync"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

func removePartFiles(t *testing.T, disk *shardtest.Disk) {
	t.Helper()
	directory := disk.PathJoin(shardtest.DataDirectory, "tables", shardtest.Table.UUID, "parts")
	names, err := disk.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".part") {
			require.NoError(t, disk.RemoveAll(disk.PathJoin(directory, name)))
		}
	}
}

// Each change runs after the verification and before the first link. A failed FREEZE must leave the earlier backup.
func TestChangeBetweenVerificationAndLinkLeavesCompleteBackup(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts four shards")
	}
	for name, change := range map[string]func(*testing.T, *shardtest.Shard){
		"merge": func(_ *testing.T, s *shardtest.Shard) { s.Optimize() },
		"drop":  func(_ *testing.T, s *shardtest.Shard) { s.ApplyOperation(manifest.DropPartition, "") },
		"loss":  func(t *testing.T, s *shardtest.Shard) { removePartFiles(t, s.Replicas[0].Disk) },
		"repair": func(t *testing.T, s *shardtest.Shard) {
			removePartFiles(t, s.Replicas[0].Disk)
			s.Sync()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, host := startFrozenShard(t)
			s.Insert(2)
			s.Sync()
			isLinking, result := make(chan struct{}), make(chan error, 1)
			changeContext, resume := context.WithCancel(t.Context())
			defer resume()
			suspend := sync.OnceFunc(func() {
				close(isLinking)
				<-changeContext.Done()
			})
			s.Replicas[0].Disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
				if operation.Name == "link" && strings.Contains(operation.Path, "/shadow/") {
					suspend()
				}
				return perform()
			})
			s.WaitUntil("the FREEZE has verified its parts", func(context.Context) error {
				go func() { result <- host.Freeze(t.Context(), createBackupRequest(s, acceptStatement)) }()
				select {
				case <-isLinking:
					return nil
				case err := <-result:
					return err
				}
			})
			change(t, s)
			resume()
			expected := shardtest.ListShares(0, 1, 2)
			if err := <-result; name == "merge" || name == "drop" {
				require.NoError(t, err)
			} else if err != nil {
				t.Log(err)
				expected = shardtest.ListShares(0, 1)
			}
			s.ApplyOperation(manifest.DropPartition, "")
			s.WaitUntil("the backup is loaded", func(ctx context.Context) error {
				return host.AttachBackup(ctx, createBackupRequest(s, acceptStatement))
			})
			s.Verify(expected)
		})
	}
}
