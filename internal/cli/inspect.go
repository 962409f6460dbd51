package cli

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/journal"
	"lodestone.example/lodestone.git/internal/replica/partpack"
	"lodestone.example/lodestone.git/internal/storage/part"
)

func newInspectCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "inspect PATH",
		Short: "Dump and check a part file, a pack, or the journal directory of a stopped node",
		Long: "Dump and check a part file, a pack, or the journal directory of a stopped node. It changes nothing.\n" +
			"Exit codes: 0 intact; 1 unreadable; 3 corrupt.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			err := inspectPath(command.OutOrStdout(), arguments[0])
			if errors.Is(err, part.ErrCorrupt) || errors.Is(err, manifest.ErrCorrupt) || pebble.IsCorruptionError(err) {
				command.PrintErrf("lodestone: %s: %v\n", arguments[0], err)
				return exitError(exitCritical)
			}
			return err
		},
	}
}

func inspectPath(output io.Writer, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if info.IsDir() {
		return journal.Describe(vfs.Default, path, output)
	}
	entries, err := partpack.ReadContents(file, info.Size())
	if errors.Is(err, partpack.ErrNoPack) {
		err = part.Describe(output, file, info.Size())
	}
	for index := 0; index < len(entries) && err == nil; index++ {
		entry := entries[index]
		if _, err = fmt.Fprintf(output, "packed part %s: %d bytes at offset %d\n", entry.Staged.FileName(), entry.SizeBytes, entry.Offset); err == nil {
			err = part.Describe(output, io.NewSectionReader(file, entry.Offset, entry.SizeBytes), entry.SizeBytes)
		}
	}
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(output, "Every checksum matches.")
	return err
}
