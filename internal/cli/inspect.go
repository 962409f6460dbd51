package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/journal"
	"lodestone.example/lodestone.git/internal/storage/part"
)

func newInspectCommand() *cobra.Command {
	var formatName string
	command := &cobra.Command{
		Use:   "inspect PATH",
		Short: "Dump and check a part file, or the journal directory of a stopped node",
		Long: "Dump and check a part file, or the journal directory of a stopped node. It changes nothing.\n" +
			"Exit codes: 0 intact; 1 unreadable; 3 corrupt.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var err error
			if formatName == "" {
				err = inspectPath(command.OutOrStdout(), arguments[0])
			} else {
				err = printPartRows(command.Context(), command.OutOrStdout(), arguments[0], formatName)
			}
			if errors.Is(err, part.ErrCorrupt) || errors.Is(err, manifest.ErrCorrupt) || pebble.IsCorruptionError(err) {
				command.PrintErrf("lodestone: %s: %v\n", arguments[0], err)
				return exitError(exitCritical)
			}
			return err
		},
	}
	command.Flags().StringVarP(&formatName, "format", "f", "", "print the rows of a part file in this output format, such as Native or CSVWithNames")
	return command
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

// printPartRows prints nothing for a corrupt file.
func printPartRows(ctx context.Context, output io.Writer, path, formatName string) error {
	if _, err := os.Stat(path); err != nil {
		return err
	}
	cache := part.NewCache(vfs.Default, part.CacheOptions{})
	defer cache.Close()
	file := cache.NewFile(path, 0)
	if err := file.Verify(ctx, nil); err != nil {
		return err
	}
	columns, err := file.ListColumns()
	if err != nil {
		return err
	}
	fields := column.MapSlice(columns, func(c schema.Column) column.Field { return column.Field{Name: c.Name, Type: c.Type} })
	writer, err := format.NewWriter(formatName, output, format.WriterOptions{Quote64BitIntegers: true, QuoteDenormals: true})
	if err != nil {
		return err
	}
	if err := writer.WriteHeader(fields); err != nil {
		return err
	}
	if err := file.ScanRows(columns, writer.WriteBlock); err != nil {
		return err
	}
	return writer.Close(format.Statistics{})
}
