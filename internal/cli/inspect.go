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
	"lodestone.example/lodestone.git/internal/storage/part"
)

func newInspectCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "inspect PATH",
		Short: "Dump and check a part file, or the journal directory of a stopped node",
		Long: "Dump and check a part file, or the journal directory of a stopped node. It changes nothing.\n" +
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
	if err := part.Describe(output, file, info.Size()); err != nil {
		return err
	}
	_, err = fmt.Fprintln(output, "Every checksum matches.")
	return err
}
