package recovery

import (
	"fmt"
	"math"
	"strings"

	"lodestone.example/lodestone.git/internal/protocol/identity/window"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
)

// excludeDroppedRetries removes from the scans of files each insert whose retry was dropped while the rows of the file were detached.
// It returns the files that have such an insert. The replica must have applied table.
func (g *Salvager) excludeDroppedRetries(table *manifest.Table, files []*replay.File) (map[*replay.File]bool, error) {
	hasDroppedRetry := map[*replay.File]bool{}
	for _, file := range files {
		name := g.FS.PathBase(file.Name)
		isReplayRequested := strings.HasPrefix(name, reasonRetried) // An operator has moved the file back.
		if isReplayRequested || !table.IsDetachedAtLastDrop(file.Partition) {
			continue
		}
		source, isExcluded := parseSourcePosition(name), map[manifest.Block]bool{}
		if err := file.ScanInserts(func(insert replay.Insert) (err error) {
			g.Group.RunLocked(func() {
				var indexed []manifest.BlockWrite
				indexed, err = g.findBlockWrites(insert.Block)
				if window.HasDroppedRetry(g.Machine.Manifest(), insert.Block, file.Partition, source, indexed) {
					isExcluded[insert.Block], hasDroppedRetry[file] = true, true
					g.Logger.Warn("the retry of a salvaged insert was dropped", "path", file.Name,
						"block_id", fmt.Sprintf("%x", insert.Block.ID[:]), "rows", insert.RowCount)
				}
			})
			return err
		}); err != nil {
			return nil, err
		}
		excludeInserts(file, isExcluded)
	}
	return hasDroppedRetry, nil
}

// parseSourcePosition returns an upper bound of the positions of the inserts in the salvaged file with the given name.
func parseSourcePosition(name string) manifest.Position {
	if staged, isStaged := inventory.ParseStagedFileName(strings.TrimPrefix(name, SalvagePrefix)); isStaged {
		return manifest.Position{Epoch: staged.Ticket.Epoch, Index: math.MaxUint64}
	}
	return parseSalvageName(name).Position()
}
