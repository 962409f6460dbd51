package recovery

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/insertqueue"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// Action is what an operator does with held inserts.
type Action string

// The actions.
const (
	List    Action = "list"
	Replay  Action = "replay"
	Discard Action = "discard"
	// ReplayWithoutViews is Replay for inserts that the materialized views of the table have counted.
	ReplayWithoutViews Action = "replay-without-views"
)

// HeldIDPattern matches a HeldInsert.ID.
var HeldIDPattern = regexp.MustCompile(`^[0-9a-f]{16}$`)

// HeldInsert is one client insert that waits for an operator. For a corrupt file, or one that does not fit the table, it is the whole file.
type HeldInsert struct {
	ID     string            `json:"id"` // The same on every replica.
	Reason replay.ReasonList `json:"reason"`
	// CanReplay is false if only a discard, or the step in the description of Reason, resolves the insert.
	CanReplay bool   `json:"can_replay"`
	BlockID   string `json:"block_id,omitempty"`
	// Stream and Offsets are set for a batch of a stream.
	Stream  string             `json:"stream,omitempty"`
	Offsets schema.OffsetRange `json:"offsets,omitzero"`
	// TableVersion is the version at which the insert was reserved.
	TableVersion uint64 `json:"table_version,omitempty"`
	// PartitionCount is that of the client's insert. Shares has fewer elements if the table has the others, or they are dropped or lost.
	PartitionCount int         `json:"partition_count,omitempty"`
	Shares         []HeldShare `json:"shares"`
	Nodes          []string    `json:"nodes"` // Those that have a copy.
}

// HeldShare is the rows of a HeldInsert in one partition.
type HeldShare struct {
	PartitionID string `json:"partition_id"`
	RowCount    uint64 `json:"row_count"`
	FileName    string `json:"file_name"` // In the detached directory of the table.
}

// CountRows returns the rows of all shares.
func (i HeldInsert) CountRows() (rowCount uint64) {
	for _, share := range i.Shares {
		rowCount += share.RowCount
	}
	return rowCount
}

// HeldMethod applies a HeldRequest. It answers with the number of files in the salvage directory, and then with each HeldInsert that remains.
var HeldMethod = peer.NewStreamMethod[HeldRequest]("replica.held-inserts")

// HeldRequest is a request to the receiver's replica of Table. An ID that it does not hold has no effect.
type HeldRequest struct {
	Table  string
	Action Action
	IDs    []string
	// DiscardMarker, if not 0, is the manifest.Discard.Marker of an earlier request, which the replicas in DiscardedBy have run.
	DiscardMarker uint64              `cbor:",omitempty"`
	DiscardedBy   manifest.ReplicaSet `cbor:",omitempty"`
}

// HandleHeld serves HeldMethod.
func (g *Salvager) HandleHeld(ctx context.Context, request *HeldRequest, stream *peer.Stream) error {
	isSelected := make(map[string]bool, len(request.IDs))
	for _, id := range request.IDs {
		isSelected[id] = true
	}
	var err error
	switch request.Action {
	case List:
	case Replay, ReplayWithoutViews:
		err = g.runPass(ctx, func(p *salvagePass) error {
			p.skipsViews = request.Action == ReplayWithoutViews && p.table.IsRollupSource()
			return p.replayHeldInserts(ctx, isSelected)
		})
	case Discard:
		err = g.runPass(ctx, func(p *salvagePass) error {
			if request.DiscardMarker != 0 {
				return p.storeDiscardMarker(ctx, request.DiscardMarker, request.DiscardedBy)
			}
			return p.discardHeldInserts(ctx, isSelected)
		})
	default:
		err = errcode.New(errcode.BadArguments, "unknown action %q, expected %s, %s or %s", request.Action, List, Replay, Discard)
	}
	var inserts []HeldInsert
	if err == nil && g.CountHeldFiles() > 0 {
		err = g.runPass(ctx, func(p *salvagePass) (err error) {
			inserts, err = p.listHeldInserts(ctx)
			return err
		})
	}
	if err != nil {
		return err
	}
	err = stream.Send(g.countPendingFiles())
	for index := 0; index < len(inserts) && err == nil; index++ {
		err = stream.Send(inserts[index])
	}
	return err
}

func (g *Salvager) formatInsertID(block manifest.Block) string {
	return fmt.Sprintf("%016x", xxh3.Hash(fmt.Appendf(nil, "%s %d %x %d %x %d %d", g.ID.Table, g.ID.Shard,
		block.ID[:], block.Generation, block.ContentHash[:], block.PartitionSetHash, block.Keys.OriginID)))
}

func (g *Salvager) formatFileID(file *replay.File) string {
	_, formerName := splitName(g.FS.PathBase(file.Name))
	return fmt.Sprintf("%016x", xxh3.Hash(fmt.Appendf(nil, "%s %d %s", g.ID.Table, g.ID.Shard, formerName)))
}

// listHeldInserts begins with a review, so that no file remains held if the result is empty.
func (p *salvagePass) listHeldInserts(ctx context.Context) (inserts []HeldInsert, err error) {
	p.checksOffsets = true
	held, err := p.reviewHeldFiles(ctx, func(candidate replay.Candidate, reason replay.Reason) {
		candidate.IsApproved = true
		blockID := candidate.Block.ID
		if manifest.GetQueuedHome(candidate.Shares[0].File.Partition) != 0 {
			blockID = insertqueue.MaskID(blockID) // That of its token.
		}
		insert := HeldInsert{
			ID: p.formatInsertID(candidate.Block), Reason: replay.ListReasons(candidate, p.history, reason),
			CanReplay: replay.ClassifyInsert(candidate, p.history).Action == replay.Write,
			BlockID:   fmt.Sprintf("%x", blockID[:]), TableVersion: candidate.Shares[0].TableVersion, PartitionCount: int(candidate.Block.PartitionCount),
			Stream: candidate.Block.Stream.Name, Offsets: candidate.Block.Stream.OffsetRange,
		}
		shares := candidate.ListAbsentShares()
		if len(shares) == 0 {
			shares = candidate.Shares
		}
		for _, share := range shares {
			insert.Shares = append(insert.Shares, HeldShare{share.File.Partition, share.RowCount, p.FS.PathBase(share.File.Name)})
		}
		inserts = append(inserts, insert)
	})
	if held == nil {
		return nil, err
	}
	p.logFailure("remove held files whose inserts the table has", err)
	p.logFailure("look for the retries of held inserts", p.markRetriedInserts(ctx, held.files, inserts))
	for _, file := range held.unusableFiles {
		name := p.FS.PathBase(file.Name)
		content := parseSalvageName(name)
		inserts = append(inserts, HeldInsert{ID: p.formatFileID(file), Reason: replay.MakeReasonList(file.HoldReason), Shares: []HeldShare{{content.Partition, content.RowCount, name}}})
	}
	return inserts, nil
}

// markRetriedInserts corrects those of inserts whose retry is in another shard, or under other IDs. A replay leaves them out.
func (p *salvagePass) markRetriedInserts(ctx context.Context, files []*replay.File, inserts []HeldInsert) error {
	p.isCommanded = true
	hasRetriedInsert, err := p.excludeRetriedInserts(ctx, files)
	if err != nil || len(hasRetriedInsert) == 0 {
		return err
	}
	isAbsent := map[string]bool{}
	err = replay.ScanChunks(files, func(_ *replay.File, insert replay.Insert) { isAbsent[p.formatInsertID(insert.Block)] = true }, func() error { return nil })
	for index := 0; index < len(inserts) && err == nil; index++ {
		if insert := &inserts[index]; !isAbsent[insert.ID] {
			insert.Reason, insert.CanReplay = replay.MakeReasonList(replay.Equal), false
		}
	}
	return err
}

// replayHeldInserts writes each selected insert as one entry, unless the group has it or replay.ClassifyInsert still holds it.
func (p *salvagePass) replayHeldInserts(ctx context.Context, isSelected map[string]bool) error {
	p.checksOffsets = true
	held, err := p.openHeldFiles(ctx)
	if err != nil {
		return err
	}
	var files []*replay.File
	for _, file := range held.files {
		filterInserts(file, func(insert replay.Insert) bool { return isSelected[p.formatInsertID(insert.Block)] })
		hasInsert := false
		if err := file.ScanInserts(func(replay.Insert) error { hasInsert = true; return nil }); err != nil {
			return err
		}
		if !hasInsert {
			continue
		}
		if err := p.handles[file].Verify(ctx, nil); part.IsDamagedContent(err) {
			return errors.Join(err, p.keepFile(file, replay.Broken))
		} else if err != nil {
			return err
		}
		files = append(files, file)
	}
	p.Logger.Warn("an operator replays held inserts", "count", len(isSelected), "files", len(files))
	p.isCommanded = true
	_, err = p.offerFiles(ctx, files, true)
	return err
}

func (p *salvagePass) discardHeldInserts(ctx context.Context, isSelected map[string]bool) error {
	held, err := p.openHeldFiles(ctx)
	if err != nil {
		return err
	}
	var keys []uint64
	for _, file := range held.files {
		if err := file.ScanInserts(func(insert replay.Insert) error {
			if id := p.formatInsertID(insert.Block); isSelected[id] {
				p.Logger.Warn("an operator discards a held insert", "id", id, "partition", file.Partition, "rows", insert.RowCount, "path", file.Name)
				keys = append(keys, getShareKey(file, insert), p.getCopyKey(file, insert))
			}
			return nil
		}); err != nil {
			return err
		}
	}
	err = p.addDiscardedKeys(keys)
	for _, file := range slices.DeleteFunc(held.unusableFiles, func(file *replay.File) bool { return !isSelected[p.formatFileID(file)] }) {
		err = errors.Join(err, p.keepFile(file, replay.Discarded))
	}
	return err
}
