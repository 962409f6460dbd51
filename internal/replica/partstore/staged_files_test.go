package partstore

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
)

func TestStartKeepsStagedFileThatFailsVerification(t *testing.T) {
	for _, readError := range []error{syscall.EIO, syscall.EBADMSG, nil} {
		memory, staged := vfs.NewMem(), inventory.StagedFile{Partition: "all", RowCount: 1}
		s := New(Config{Logger: slog.New(slog.DiscardHandler), FS: errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt {
				return readError
			}
			return nil
		}))})
		path := s.GetPartPath(staged.FileName())
		require.NoError(t, memory.MkdirAll(PartsDirectory, durable.DirectoryMode))
		require.NoError(t, durable.WriteFile(memory, path, make([]byte, 1000)))
		if wholeFiles, err := s.recoverStagedFiles([]inventory.StagedFile{staged}); len(wholeFiles) > 0 || !errors.Is(err, readError) {
			t.Errorf("whole files %v and error %v, expected no file and error %v", wholeFiles, err, readError)
		}
		if _, err := memory.Stat(path); err != nil {
			t.Errorf("with read error %v, the staged file is gone: %v", readError, err)
		}
	}
}

// deleteTicketPartly deletes two staged files, and fails for the second. markerError is the result of creating a file.
func deleteTicketPartly(t *testing.T, markerError error) (names []string, remainingName string) {
	t.Helper()
	files := []inventory.StagedFile{{Partition: "deleted", RowCount: 1}, {Partition: "remaining", RowCount: 1}}
	memory := vfs.NewMem()
	s := New(Config{Logger: slog.New(slog.DiscardHandler), FS: errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpRename || operation.Kind == errorfs.OpRemove) && strings.Contains(operation.Path, "remaining") {
			return syscall.EIO
		}
		if operation.Kind == errorfs.OpCreate {
			return markerError
		}
		return nil
	}))})
	s.FormatVersion = func() clusterformat.Version { return clusterformat.Version3 }
	require.NoError(t, errors.Join(memory.MkdirAll(PartsDirectory, durable.DirectoryMode), memory.MkdirAll(temporaryDirectory, durable.DirectoryMode)))
	for _, staged := range files {
		require.NoError(t, durable.WriteFile(memory, s.GetPartPath(staged.FileName()), nil))
		s.RetireFiles([]string{staged.FileName()})
	}
	s.removeRetiredFiles(t.Context())
	return s.ListDirectory(PartsDirectory), files[1].FileName()
}

// Salvage holds the remaining file, because its insert lacks a partition.
func TestFullDiskDoesNotBlockDeletionOfTicket(t *testing.T) {
	if names, remainingName := deleteTicketPartly(t, syscall.ENOSPC); !slices.Equal(names, []string{remainingName}) {
		t.Errorf("the directory has %q, expected only %q", names, remainingName)
	}
}

func TestPartlyDeletedTicketIsIncomplete(t *testing.T) {
	names, remainingName := deleteTicketPartly(t, nil)
	if expected := []string{stagingMarker{fileCount: 2}.formatName(), remainingName}; !slices.Equal(names, expected) {
		t.Errorf("the directory has %q, expected %q", names, expected)
	}
}
