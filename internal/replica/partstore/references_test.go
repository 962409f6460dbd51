package partstore

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/storage/part"
)

func TestFileIsDeletedExactlyIfRetiredAndUnreferenced(t *testing.T) {
	memory, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 2))
	s, err := Open(Config{FS: memory, Cache: part.NewCache(memory, part.CacheOptions{}), Logger: slog.New(slog.DiscardHandler), Directory: "/table"}, &replication.Disk{})
	require.NoError(t, err)
	files := []inventory.File{{Partition: "a", Min: 1, Max: 1, RowCount: 1}}
	name, pinCount, exists, isRetired := files[0].FileName(), 0, false, false
	for step := range 5000 {
		switch operation := random.IntN(6); {
		case operation == 0:
			path := s.CreateTemporaryPath()
			require.NoError(t, durable.WriteFile(memory, path, nil))
			require.NoError(t, s.InstallFile(path, name))
			exists, isRetired = true, false
		case operation == 1 && exists:
			s.Pin(files)
			pinCount++
		case operation == 2 && exists:
			s.RetireFiles([]string{name})
			isRetired = true
		case operation == 3:
			if s.removeRetiredFiles(t.Context()); isRetired && pinCount == 0 {
				exists, isRetired = false, false
			}
			retained := s.PinRetained()
			if s.Unpin(retained); (len(retained) > 0) != isRetired || !exists && len(s.parts) > 0 {
				t.Fatalf("step %d: %d retained and %d known files, with retired %t and %d pins", step, len(retained), len(s.parts), isRetired, pinCount)
			}
		case operation > 3 && pinCount > 0:
			s.Unpin(files)
			pinCount--
		}
		if slices.Contains(s.ListDirectory(PartsDirectory), name) != exists || s.IsRetired(files[0]) != isRetired {
			t.Fatalf("step %d: files %q and retired %t, expected existence %t and retired %t", step, s.ListDirectory(PartsDirectory), s.IsRetired(files[0]), exists, isRetired)
		}
	}
}
