package projection

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// TestFailedRemovalOfStatesIsReportedAndRepeated covers CRASH-945.
func TestFailedRemovalOfStatesIsReportedAndRepeated(t *testing.T) {
	for name, failingKinds := range map[string][]errorfs.OpKind{
		"outdated span":  {errorfs.OpRemove},
		"temporary file": {errorfs.OpRemove, errorfs.OpRename},
	} {
		t.Run(name, func(t *testing.T) {
			p := newTestPartition(t, 1)
			isFailing := true
			p.store.config.FS = errorfs.Wrap(p.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFailing && slices.Contains(failingKinds, operation.Kind) {
					return syscall.EIO
				}
				return nil
			}))
			runRound := func() (result error) {
				ctx, cancel := context.WithCancel(t.Context())
				p.store.Run(ctx, func(err error) { result = err; cancel() })
				return result
			}
			countFiles := func() int {
				names, err := p.fs.List(p.store.caches[plan.ListProjections(p.table)[0].ID].directory)
				require.NoError(t, err)
				return len(names)
			}
			p.insertRows()
			if err := p.store.Materialize(t.Context(), plan.ListProjections(p.table)[0]); countFiles() == 0 || (err != nil) != slices.Contains(failingKinds, errorfs.OpRename) {
				t.Fatalf("the build has left %d files, with the error %v", countFiles(), err)
			}

			p.files = nil
			if err := p.store.RemoveOutdatedStates(t.Context(), p.table.UUID); !errors.Is(err, syscall.EIO) {
				t.Errorf("RemoveOutdatedStates returned %v beside %d files, expected EIO", err, countFiles())
			}
			require.NoError(t, p.store.RemoveOutdatedStates(t.Context(), "other"))
			if err := runRound(); !errors.Is(err, syscall.EIO) {
				t.Errorf("a round returned %v beside %d unused files, expected EIO", err, countFiles())
			}

			isFailing = false
			require.NoError(t, runRound())
			if fileCount := countFiles(); fileCount != 0 {
				t.Errorf("%d files remain, expected 0", fileCount)
			}
		})
	}
}
