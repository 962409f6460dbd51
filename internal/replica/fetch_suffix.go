package replica

import (
	"context"
	"errors"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/recovery"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const (
	// minSuffixSavingBytes is the smallest saving that is worth a rewrite here and a merge on the requester.
	minSuffixSavingBytes = 1 << 20
	// suffixIdleTimeout ends a rewrite that waits for a core or for memory. With progressInterval it is below minIdleTimeout.
	suffixIdleTimeout = 3 * time.Second
)

var errInexactSuffix = errors.New("the held files and the indexed inserts after them do not add up to the part")

// sendSuffix sends the inserts of source that the requester lacks, if it holds most of them. Unless isSent, it has only reported
// progress, and the caller sends the whole file: no failure of the rewrite fails the fetch.
func (g *group) sendSuffix(ctx context.Context, stream *peer.Stream, request *fetchRequest, source inventory.File, handle *part.File,
	options merge.Options, reportProgress func() error,
) (isSent bool, err error) {
	for _, requested := range request.RequestedRanges {
		suffix, isPossible := inventory.NewSuffix(source, requested, handle.GetSize(), minSuffixSavingBytes)
		if !isPossible {
			continue
		}
		path, target, err := g.writeSuffix(ctx, suffix, handle, options, reportProgress)
		if err != nil {
			g.logger.Info("sending a whole part to a replica that holds most of its rows", "part", source.PartName(), "cause", err)
			return false, nil
		}
		written := g.files.CreateHandle(path, target)
		sender := partSender{stream: stream, filesystem: g.files.FS, path: path, header: fileHeader{File: target}}
		err = errors.Join(sender.sendPart(ctx, written, request, reportProgress), sender.close(), written.Close())
		g.files.LogFailure("remove the sent suffix of a part", g.files.FS.Remove(path))
		return true, err
	}
	return false, nil
}

// writeSuffix writes the inserts that suffix selects from source to a temporary file, which the caller removes.
func (g *group) writeSuffix(ctx context.Context, suffix *inventory.Suffix, source *part.File, options merge.Options, reportProgress func() error) (
	path string, target inventory.File, err error,
) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleTimer := time.AfterFunc(suffixIdleTimeout, cancel)
	defer idleTimer.Stop()
	options.Progress = func(int) {
		if idleTimer.Reset(suffixIdleTimeout); reportProgress() != nil {
			cancel()
		}
	}
	keptAttempts := map[uint64]bool{} // By AttemptIDSum. writeMerge compares the result with target.
	err = source.ScanInserts(func(insert part.Insert) error {
		writes, err := g.journal.FindBlockWrites(insert.BlockID)
		g.runLocked(func() {
			if suffix.AddInsert(g.machine.Manifest(), writes, recovery.GetBlock(insert).BlockIdentity, insert.RowCount, insert.AttemptIDSum) {
				keptAttempts[insert.AttemptIDSum] = true
			}
		})
		options.Progress(0)
		return errors.Join(err, ctx.Err())
	})
	if err != nil {
		return "", target, err
	}
	target, isExact := suffix.GetTarget()
	if !isExact {
		return "", target, errInexactSuffix
	}
	options.KeepInsert = func(_ int, insert part.Insert) bool { return keptAttempts[insert.AttemptIDSum] }
	path, finish, err := g.writeMerge(ctx, &inventory.Merge{Target: target, SizeBytes: source.GetSize()}, scheduler.Merge, []*part.File{source}, options)
	if err == nil {
		err = finish()
	}
	return path, target, err
}
