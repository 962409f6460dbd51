package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

// Salvaged rows of a detached partition cannot be logged until it is attached. Their files are copied to the salvage
// directories of the peers meanwhile. Each replica then offers them, and their block IDs make them count once.

// salvageCopyInterval paces the offers that reach a peer which was absent, or has lost its disk.
const salvageCopyInterval = 10 * salvageRetryDelay

// copyIdleTimeout bounds the wait for the answer to an offer.
const copyIdleTimeout = 30 * time.Second

// CopyMethod answers with the names that the receiver lacks. A header and the bytes follow for each.
var CopyMethod = peer.NewStreamMethod[CopyRequest]("replica.salvage-copy")

// CopyRequest offers files to a peer.
type CopyRequest struct {
	Table   string
	Version uint64   // The table version at which the rows are detached.
	Names   []string // In the salvage directory, sorted.
}

// copySalvageFiles fails unless a peer has all files of request afterwards.
func (g *Salvager) copySalvageFiles(ctx context.Context, request CopyRequest) error {
	var errs []error
	for replica, name := range g.NodeNames {
		if replica != g.Replica && len(request.Names) > 0 {
			errs = append(errs, g.Group.RunWhileReachable(ctx, replica, func(ctx context.Context) error { return g.sendSalvageFiles(ctx, name, request) }))
		}
	}
	if errs == nil || slices.Contains(errs, nil) {
		return nil
	}
	return fmt.Errorf("no peer has stored the %d files of detached partitions: %w", len(request.Names), errors.Join(errs...))
}

func (g *Salvager) sendSalvageFiles(ctx context.Context, nodeName string, request CopyRequest) error {
	stream, err := CopyMethod.Open(ctx, g.PeerClient, nodeName, &request)
	if err != nil {
		return err
	}
	defer stream.Close()
	stream.SetIdleTimeout(copyIdleTimeout)
	var absentNames []string
	if err := stream.Receive(&absentNames); err != nil {
		return err
	}
	stream.SetIdleTimeout(0) // The receiver is silent while it verifies a file.
	for _, name := range request.Names {
		if _, isAbsent := slices.BinarySearch(absentNames, name); isAbsent {
			if err := g.Files.Send(stream, g.getSalvagePath(name)); err != nil {
				return err
			}
		}
	}
	return stream.Finish()
}

// HandleCopy serves CopyMethod.
func (g *Salvager) HandleCopy(ctx context.Context, request *CopyRequest, stream *peer.Stream) error {
	var version uint64
	g.Group.RunLocked(func() { version = g.Machine.Manifest().Version })
	if version > request.Version {
		return errcode.New(errcode.Unfinished, "the rows were detached at table version %d, and the replica is at version %d", request.Version, version)
	}
	presentNames := g.listDirectory(g.SalvageDirectory)
	absentNames := slices.DeleteFunc(slices.Clone(request.Names), func(name string) bool {
		_, isPresent := slices.BinarySearch(presentNames, name)
		return isPresent
	})
	err := errors.Join(stream.Send(absentNames), stream.Flush())
	for index := 0; index < len(absentNames) && err == nil; index++ {
		err = g.receiveSalvageFile(ctx, stream, strings.TrimPrefix(absentNames[index], SalvagePrefix), request.Version)
	}
	return cmp.Or(err, durable.SyncDirectory(g.FS, g.SalvageDirectory))
}

func (g *Salvager) receiveSalvageFile(ctx context.Context, stream *peer.Stream, formerName string, tableVersion uint64) error {
	expected := parseSalvageName(SalvagePrefix + formerName)
	if expected.Partition == "" {
		return fmt.Errorf("file name %q is not valid", formerName)
	}
	path, err := g.Files.Receive(stream, expected)
	if err != nil {
		return err
	}
	// A salvage lists and counts the files of one state, so both change in one event. It corrects the count after a failed rename.
	var renameError error
	if err := g.Group.PostAndWait(ctx, func() {
		g.Group.EnqueueDiskCall(func() { renameError = g.FS.Rename(path, g.getSalvagePath(SalvagePrefix+formerName)) })
		g.Machine.AddSalvageFiles(formerName)
		g.recordUnopenedFile(formerName, tableVersion)
	}); err != nil {
		return err
	}
	return renameError
}

// repeatSalvageCopies offers the files of request until ctx ends.
func (g *Salvager) repeatSalvageCopies(ctx context.Context, request CopyRequest) {
	for len(request.Names) > 0 && wait.Sleep(ctx, salvageCopyInterval) {
		if err := g.copySalvageFiles(ctx, request); err != nil && ctx.Err() == nil {
			g.Logger.Warn("copying salvaged files failed, and will be tried again", "error", err)
		}
	}
}
