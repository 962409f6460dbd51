package recovery

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
)

func TestInterruptedChangeLeavesWholeBackup(t *testing.T) {
	var names, paths []string
	for index, partition := range []string{"1", "1", "1", "2", "2"} {
		var file inventory.File
		file.Partition, file.Min, file.Max, file.RowCount = partition, uint64(index+1), uint64(index+1), 1
		names, paths = append(names, file.FileName()), append(paths, "/parts/"+file.FileName())
	}
	selectItems := func(items []string, indexes []int) (selected []string) {
		for _, index := range indexes {
			selected = append(selected, items[index])
		}
		return selected
	}
	for _, test := range []struct {
		name          string
		before, after []int // Nil means no backup.
		change        func(backupDirectory) error
	}{
		{"first", nil, []int{0, 1, 2}, func(d backupDirectory) error { return d.storeParts("", paths[:3], nil, 0) }},
		{"repeated", []int{0, 1, 3}, []int{1, 2, 3, 4}, func(d backupDirectory) error { return d.storeParts("", paths[1:], nil, 0) }},
		{"partition", []int{0, 1, 3}, []int{1, 2, 3}, func(d backupDirectory) error { return d.storeParts("1", paths[1:3], nil, 0) }},
		{"removed partition", []int{0, 1, 3}, []int{3}, func(d backupDirectory) error { return d.removeParts("1") }},
		{"removed", []int{0, 1, 3}, nil, func(d backupDirectory) error { return d.removeParts("") }},
	} {
		const path = "/shadow/nightly/table"
		requireParts := func(description string, filesystem vfs.FS, alternatives ...[]int) {
			t.Helper()
			var actual []string
			list, err := backupDirectory{filesystem, path}.readCompleteList()
			if err == nil {
				actual = list.Parts
			}
			if _, statError := filesystem.Stat(path); statError != nil && errors.Is(err, fs.ErrNotExist) {
				err = nil
			}
			slices.Sort(actual)
			if err != nil || !slices.ContainsFunc(alternatives, func(indexes []int) bool { return slices.Equal(actual, selectItems(names, indexes)) }) {
				t.Fatalf("%s, %s: parts %q and error %v, expected the indexes %v", test.name, description, actual, err, alternatives)
			}
		}
		for allowedCount, remainingCount := 0, -1; remainingCount < 0; allowedCount++ {
			memory := vfs.NewCrashableMem()
			require.NoError(t, durable.CreateDirectory(memory, "/parts"))
			for _, path := range paths {
				require.NoError(t, durable.WriteFile(memory, path, nil))
			}
			if test.before != nil {
				require.NoError(t, backupDirectory{memory, path}.storeParts("", selectItems(paths, test.before), nil, 0))
			}
			remainingCount = allowedCount
			err := test.change(backupDirectory{errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
				if remainingCount--; remainingCount < 0 {
					return errorfs.ErrInjected
				}
				return nil
			})), path})
			alternatives := [][]int{test.after}
			if err != nil {
				alternatives = append(alternatives, test.before)
			}
			for _, filesystem := range []vfs.FS{memory.CrashClone(vfs.CrashCloneCfg{}), memory} {
				requireParts(fmt.Sprintf("after %d operations", allowedCount), filesystem, alternatives...)
				require.NoError(t, test.change(backupDirectory{filesystem, path}))
				requireParts(fmt.Sprintf("repeated after %d operations", allowedCount), filesystem, test.after)
			}
		}
	}
}
