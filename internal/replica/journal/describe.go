package journal

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// Describe checks the journal database in directory, which no process may have open, and writes a
// summary of each group. It changes nothing.
func Describe(fs vfs.FS, directory string, output io.Writer) error {
	s := &Store{config: Config{FS: fs, Directory: directory, Logger: slog.New(slog.DiscardHandler), OnFatalError: func(err error) { panic(err) }}}
	options := s.getOptions()
	options.ReadOnly, options.EventListener.DataCorruption = true, func(pebble.DataCorruptionInfo) {}
	if err := s.checkCompatibility(); err != nil {
		return fmt.Errorf("check the format of the journal in %s: %w", directory, err)
	}
	if err := s.openChecked(options); err != nil {
		// A node would replace it. A directory without any file of a journal is a wrong argument instead.
		names, _ := fs.List(directory)
		if isDamage(err) && slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "marker.") }) {
			err = fmt.Errorf("%w: %w", manifest.ErrCorrupt, err)
		}
		return fmt.Errorf("open the journal in %s: %w", directory, err)
	}
	tables, err := s.ListGroups()
	for _, table := range tables {
		if groupError := s.describeGroup(table, output); groupError != nil {
			err = errors.Join(err, fmt.Errorf("table %s: %w", table, groupError))
		}
	}
	return errors.Join(err, s.db.Close())
}

func (s *Store) describeGroup(table string, output io.Writer) error {
	group, err := s.GetGroup(table)
	if err != nil {
		return err
	}
	journal, err := group.Load()
	if err != nil {
		return err
	}
	state := journal.Snapshot
	for _, entry := range journal.Entries {
		if entry.Position.Index > state.Index() && entry.Position.Index <= journal.State.Applied {
			state.Apply(entry)
		}
	}
	blockCount := 0
	if err := group.ScanBlockWrites(func([]manifest.BlockWrite) error { blockCount++; return nil }); err != nil {
		return err
	}
	partCount, rowCount := state.CountParts()
	_, err = fmt.Fprintf(output, `table %s
  promised epoch   %s
  recovering       %t
  entries          %d to %d
  applied          %s
  schema version   %d
  epochs           %d
  partitions       %d
  expected parts   %d
  rows             %d
  block IDs        %d
  digest           %s
`, table, journal.State.Promised, journal.State.Recovering, group.trimmedThrough+1, group.lastIndex, state.Head.Position,
		state.Version, len(state.Epochs), len(state.Partitions), partCount, rowCount, blockCount, state.GetDigest())
	return err
}
