package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

// A held file can be the only copy of saved rows, so each review offers it to the peers. They hold it too.

// copyIdleTimeout bounds the wait for the answer to an offer.
const copyIdleTimeout = 30 * time.Second

// CopyMethod answers with the names that the receiver lacks. A header and the bytes follow for each.
var CopyMethod = peer.NewStreamMethod[CopyRequest]("replica.salvage-copy").WithClass(peer.TransferClass)

// CopyRequest offers held files to a peer.
type CopyRequest struct {
	Table         string
	Names         []string // Sorted.
	DiscardedKeys []uint64 // Of the shares in those files. See discardList.
}

// copyHeldFiles fails unless a peer has all files of held afterwards. Release 76083bc would replay a copy, so it gets none.
func (g *Salvager) copyHeldFiles(ctx context.Context, held *heldSet) error {
	if len(held.files) == 0 || g.FormatVersion.Get() < clusterformat.Version4 {
		return nil
	}
	request := &CopyRequest{Table: g.ID.Table, DiscardedKeys: slices.Collect(maps.Keys(held.discardedKeys))}
	for _, file := range held.files {
		request.Names = append(request.Names, g.FS.PathBase(file.Name))
	}
	slices.Sort(request.Names)
	var errs []error
	for replica, name := range g.NodeNames {
		if replica != g.Replica {
			errs = append(errs, g.Group.RunWhileReachable(ctx, replica, func(ctx context.Context) error { return g.sendHeldFiles(ctx, name, request) }))
		}
	}
	if slices.Contains(errs, nil) {
		return nil
	}
	return fmt.Errorf("no peer has stored the %d held files: %w", len(request.Names), errors.Join(errs...))
}

func (g *Salvager) sendHeldFiles(ctx context.Context, nodeName string, request *CopyRequest) error {
	stream, err := CopyMethod.Open(ctx, g.PeerClient, nodeName, request)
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
			if err := g.Files.Send(stream, g.FS.PathJoin(g.DetachedDirectory, name)); err != nil {
				return err
			}
		}
	}
	return stream.Finish()
}

// HandleCopy serves CopyMethod.
func (g *Salvager) HandleCopy(ctx context.Context, request *CopyRequest, stream *peer.Stream) error {
	if err := g.copyLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer g.copyLock.Release(1)
	isPresent := map[string]bool{}
	for _, name := range g.listDirectory(g.DetachedDirectory) {
		if reason, formerName := splitName(name); reason != "" && reason != replay.Broken && reason != replay.Unsaved {
			isPresent[formerName] = true
		}
	}
	absentNames := slices.DeleteFunc(slices.Clone(request.Names), func(name string) bool {
		_, formerName := splitName(name)
		return isPresent[formerName]
	})
	err := errors.Join(stream.Send(absentNames), stream.Flush())
	if err == nil && len(request.DiscardedKeys) > 0 {
		if err = g.passLock.Acquire(ctx, 1); err == nil {
			err = g.addDiscardedKeys(request.DiscardedKeys)
			g.passLock.Release(1)
		}
	}
	for index := 0; index < len(absentNames) && err == nil; index++ {
		err = g.receiveHeldFile(stream, absentNames[index])
	}
	if len(absentNames) > 0 {
		g.ScheduleReview()
	}
	return err
}

func (g *Salvager) receiveHeldFile(stream *peer.Stream, name string) error {
	reason, formerName := splitName(name)
	reason = cmp.Or(reason, replay.Detached) // Release 76083bc offers the files of detached partitions, under no reason.
	expected := parseSalvageName(name)
	if expected.Partition == "" || !reason.IsHeld() {
		return fmt.Errorf("file name %q is not that of a held file", name)
	}
	path, err := g.Files.Receive(stream, expected)
	if err != nil {
		return err
	}
	return g.Files.Detach(path, formerName, FormatReason(reason))
}
