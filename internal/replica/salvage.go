package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const (
	salvageRetryDelay = 500 * time.Millisecond
	// schemaTimeout is how long after the start of a salvage a part waits for the group to log the DDL before it. The
	// catalog adopts the node's DDL unless there has been later DDL, in which case that version never comes.
	schemaTimeout = time.Minute
)

// moveToSalvage durably moves the files of an abandoned branch. The name gains the drop floor as a prefix.
func (g *group) moveToSalvage(files []inventory.Salvage) error {
	if len(files) == 0 {
		return nil
	}
	s := g.files
	for _, file := range files {
		s.closeHandle(file.FileName)
		target := s.getPath(salvageDirectory, fmt.Sprintf("%d_%s", file.DropFloor, file.FileName))
		if err := s.fs.Rename(s.getPartPath(file.FileName), target); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("salvage a part: %w", err)
		}
	}
	g.logger.Warn("salvaging parts that the adopted history lacks", "count", len(files))
	return errors.Join(durable.SyncDirectory(s.fs, s.getPath(salvageDirectory)), s.syncParts())
}

// runSalvage makes one attempt to empty the salvage directory.
func (g *group) runSalvage(ctx context.Context) {
	var names []string
	var fileCount int
	g.runLocked(func() { names, fileCount = g.files.listDirectory(salvageDirectory), g.machine.GetStatus().SalvageCount })
	if g.salvageStartedAt.IsZero() {
		g.salvageStartedAt = time.Now()
	}
	if err := g.salvageFiles(ctx, names); err == nil {
		g.salvageStartedAt = time.Time{}
	} else {
		g.logger.Warn("salvage failed, and will be tried again", "error", err)
		wait.Sleep(ctx, salvageRetryDelay)
		fileCount = 0
	}
	g.enqueueEvent(func() {
		g.machine.FinishSalvage(fileCount)
		g.isSalvaging = false
	})
}

func (g *group) salvageFiles(ctx context.Context, names []string) error {
	s := g.files
	table, layout := g.getTable()
	if table == nil {
		return errors.New("the group has no schema yet")
	}
	// The first replayed insert would keep the group from repeating a drop that only this node knows of.
	if version := g.catalogVersion.Load(); version > table.Version && time.Since(g.salvageStartedAt) < schemaTimeout {
		return fmt.Errorf("the catalog has schema version %d, and the group is at %d", version, table.Version)
	}
	var files []*replayFile
	for _, name := range names {
		file := &replayFile{handle: s.cache.NewFile(s.getPath(salvageDirectory, name), 0)}
		defer func() { s.logFailure("close a part", file.handle.Close()) }()
		reason, err := g.examineSalvage(ctx, table, name, file)
		if reason != "" {
			err = s.quarantineSalvage(file, reason)
		} else if err == nil {
			files = append(files, file)
		}
		if err != nil {
			return err
		}
	}
	rowCount, err := g.replay(ctx, table, layout, files)
	if err != nil {
		return err
	}
	g.logger.Info("salvage is complete", "files", len(files), "recovered_rows", rowCount)
	for _, file := range files {
		if file.hasConflict {
			err = errors.Join(err, s.quarantineSalvage(file, reasonConflict))
		} else {
			err = errors.Join(err, s.fs.Remove(file.handle.Path()))
		}
	}
	return errors.Join(err, durable.SyncDirectory(s.fs, s.getPath(salvageDirectory)))
}

// examineSalvage fills in file, and returns the reason to detach it if it must not be replayed.
func (g *group) examineSalvage(ctx context.Context, table *schema.Table, name string, file *replayFile) (reason string, err error) {
	prefix, _, _ := strings.Cut(name, "_")
	if file.dropFloor, _ = strconv.ParseUint(prefix, 10, 64); file.dropFloor == 0 {
		return reasonUnexpected, nil
	}
	var summary part.Summary
	if err = file.handle.Verify(ctx, nil); err == nil {
		summary, err = file.handle.Summary()
	}
	switch file.partition = summary.PartitionID; {
	case errors.Is(err, part.ErrCorrupt):
		return reasonBroken, nil
	case err != nil:
		return "", err
	case summary.TableVersion > table.Version && time.Since(g.salvageStartedAt) < schemaTimeout:
		return "", fmt.Errorf("part %s has schema version %d, and the group is at %d", name, summary.TableVersion, table.Version)
	case file.handle.CheckTable(table) != nil:
		return reasonSchema, nil
	}
	g.runLocked(func() {
		if g.machine.Manifest().HasDropSince(file.partition, file.dropFloor) {
			reason = reasonDropped
		}
	})
	return reason, nil
}

func (s *fileSet) quarantineSalvage(file *replayFile, reason string) error {
	_, name, _ := strings.Cut(s.fs.PathBase(file.handle.Path()), "_")
	return s.detach(file.handle.Path(), name, reason)
}
