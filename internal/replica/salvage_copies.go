package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

// Salvaged rows of a detached partition cannot be logged until it is attached. Their files are copied to the salvage
// directories of the peers meanwhile. Each replica then offers them, and their block IDs make them count once.

// salvageCopyInterval paces the offers that reach a peer which was absent, or has lost its disk.
const salvageCopyInterval = 10 * salvageRetryDelay

// salvageCopyMethod answers with the names that the receiver lacks. A fileHeader and the bytes follow for each.
var salvageCopyMethod = peer.NewStreamMethod[salvageCopyRequest]("replica.salvage-copy")

type salvageCopyRequest struct {
	Table   string
	Version uint64   // The table version at which the rows are detached.
	Names   []string // In the salvage directory, sorted.
}

// copySalvageFiles fails unless a peer has all files of request afterwards.
func (g *group) copySalvageFiles(ctx context.Context, request salvageCopyRequest) error {
	var errs []error
	for replica, name := range g.host.names {
		if replica != g.host.node.Replica && len(request.Names) > 0 {
			errs = append(errs, g.runWhileReachable(ctx, replica, func(ctx context.Context) error { return g.sendSalvageFiles(ctx, name, request) }))
		}
	}
	if errs == nil || slices.Contains(errs, nil) {
		return nil
	}
	return fmt.Errorf("no peer has stored the %d files of detached partitions: %w", len(request.Names), errors.Join(errs...))
}

func (g *group) sendSalvageFiles(ctx context.Context, nodeName string, request salvageCopyRequest) error {
	stream, err := salvageCopyMethod.Open(ctx, g.host.config.PeerClient, nodeName, &request)
	if err != nil {
		return err
	}
	defer stream.Close()
	stream.SetIdleTimeout(maxIdleTimeout)
	var absentNames []string
	if err := stream.Receive(&absentNames); err != nil {
		return err
	}
	stream.SetIdleTimeout(0) // The receiver is silent while it verifies a file.
	for _, name := range request.Names {
		if _, isAbsent := slices.BinarySearch(absentNames, name); isAbsent {
			if err := g.sendFile(stream, fileHeader{}, g.files.getPath(salvageDirectory, name)); err != nil {
				return err
			}
		}
	}
	return stream.Finish()
}

func (g *group) handleSalvageCopy(ctx context.Context, request *salvageCopyRequest, stream *peer.Stream) error {
	var version uint64
	g.runLocked(func() { version = g.machine.Manifest().Version })
	if version > request.Version {
		return errcode.New(errcode.Unfinished, "the rows were detached at table version %d, and the replica is at version %d", request.Version, version)
	}
	presentNames := g.files.listDirectory(salvageDirectory)
	absentNames := slices.DeleteFunc(slices.Clone(request.Names), func(name string) bool {
		_, isPresent := slices.BinarySearch(presentNames, name)
		return isPresent
	})
	err := errors.Join(stream.Send(absentNames), stream.Flush())
	for index := 0; index < len(absentNames) && err == nil; index++ {
		err = g.receiveSalvageFile(ctx, stream, strings.TrimPrefix(absentNames[index], salvagePrefix), request.Version)
	}
	return cmp.Or(err, durable.SyncDirectory(g.files.fs, g.files.getPath(salvageDirectory)))
}

func (g *group) receiveSalvageFile(ctx context.Context, stream *peer.Stream, formerName string, tableVersion uint64) error {
	var header fileHeader
	if err := stream.Receive(&header); err != nil {
		return err
	}
	expected := manifest.NewPart{SizeBytes: header.SizeBytes}
	if file, isPart := inventory.ParseFileName(formerName); isPart {
		expected.RowCount, expected.AttemptIDSum = file.RowCount, file.AttemptIDSum
	} else if staged, isStaged := inventory.ParseStagedFileName(formerName); isStaged {
		expected.RowCount, expected.AttemptIDSum = staged.RowCount, staged.AttemptIDSum
	} else {
		return fmt.Errorf("file name %q is not valid", formerName)
	}
	reservation, err := g.host.budget.reserve(header.SizeBytes, false)
	if err != nil {
		return err
	}
	defer reservation.release()
	s := g.files
	r, path := &receiver{files: s, syncSlots: g.host.fetchSyncSlots}, s.createTemporaryPath()
	if err := r.finish(r.receive(stream, path, expected, reservation)); err != nil {
		return err
	}
	// A salvage lists and counts the files under the mutex, so both change in one event.
	var renameError error
	if err := g.postAndWait(ctx, func() {
		if renameError = s.fs.Rename(path, s.getPath(salvageDirectory, salvagePrefix+formerName)); renameError == nil {
			g.machine.AddSalvageFiles(formerName)
			g.recordUnopenedFile(formerName, tableVersion)
		}
	}); err != nil {
		return err
	}
	return renameError
}

// repeatSalvageCopies offers the files of request until ctx ends.
func (g *group) repeatSalvageCopies(ctx context.Context, request salvageCopyRequest) {
	for len(request.Names) > 0 && wait.Sleep(ctx, salvageCopyInterval) {
		if err := g.copySalvageFiles(ctx, request); err != nil && ctx.Err() == nil {
			g.logger.Warn("copying salvaged files failed, and will be tried again", "error", err)
		}
	}
}
