package recovery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

// The limits of one message of DiscardsMethod.
const (
	maxKeysPerMessage   = 1 << 14
	discardsIdleTimeout = 5 * time.Second
)

// DiscardsMethod takes the UUID of a table, and answers with the keys of the receiver's discardList, in any number of slices.
var DiscardsMethod = peer.NewStreamMethod[string]("replica.discarded-keys").WithClass(peer.TransferClass)

// discardList is the content of Config.DiscardListPath. A merged file can have inserts with different decisions, so a discard is
// recorded for each share, by two keys. That of getCopyKey gives up the rows in the files that the operator has seen. That of
// getShareKey only makes salvage hold them if it finds them again: on an old disk, or after a backup has returned them to the table.
// The list also has the getReplayKey of each queued share that an operator has replayed, and the marker of each manifest.Discard.
type discardList struct {
	ShareKeys []uint64 `json:"share_keys"`
	// PeerKeys are copies of the peers' lists, so that a discard outlives the disks that have run it. They give up no file of this replica.
	PeerKeys []uint64 `json:"peer_keys,omitempty"`
}

// getShareKey identifies one attempt of a share in every file that has it. The result is stored.
func getShareKey(file *replay.File, insert replay.Insert) uint64 {
	return xxh3.Hash(fmt.Appendf(nil, "%x %d %s %d", insert.Block.ID[:], insert.Block.Generation, file.Partition, insert.AttemptID))
}

// getCopyKey identifies a share in file, and in the peers' copies of that file. The result is stored.
func (g *Salvager) getCopyKey(file *replay.File, insert replay.Insert) uint64 {
	_, formerName := splitName(g.FS.PathBase(file.Name))
	return xxh3.HashStringSeed(formerName, getShareKey(file, insert))
}

// getReplayKey is a getCopyKey that also holds for a replica which has missed the command. The delivery of a queued share removes the
// record by which a review would find its replay in the history. The result is stored.
func (g *Salvager) getReplayKey(file *replay.File, insert replay.Insert) uint64 {
	return xxh3.HashStringSeed("replayed", g.getCopyKey(file, insert))
}

func (g *Salvager) readDiscardList() (list discardList, err error) {
	if err = durable.ReadJSON(g.FS, g.DiscardListPath, &list); errors.Is(err, fs.ErrNotExist) {
		return list, nil
	}
	return list, err
}

func makeKeySet(lists ...[]uint64) map[uint64]bool {
	isListed := map[uint64]bool{}
	for _, key := range slices.Concat(lists...) {
		isListed[key] = true
	}
	return isListed
}

func (g *Salvager) readDiscardedKeys() (map[uint64]bool, error) {
	list, err := g.readDiscardList()
	return makeKeySet(list.ShareKeys), err
}

// addDiscardedKeys runs under passLock.
func (g *Salvager) addDiscardedKeys(keys []uint64) error {
	return g.extendDiscardList(discardList{ShareKeys: keys})
}

// extendDiscardList runs under passLock.
func (g *Salvager) extendDiscardList(added discardList) error {
	list, err := g.readDiscardList()
	if err != nil {
		return err
	}
	isOwn := makeKeySet(list.ShareKeys, added.ShareKeys)
	isCopied := makeKeySet(list.PeerKeys, added.PeerKeys)
	maps.DeleteFunc(isCopied, func(key uint64, _ bool) bool { return isOwn[key] })
	if len(isOwn) == len(list.ShareKeys) && len(isCopied) == len(list.PeerKeys) {
		return nil
	}
	return durable.WriteJSON(g.FS, g.DiscardListPath, discardList{ShareKeys: slices.Sorted(maps.Keys(isOwn)), PeerKeys: slices.Sorted(maps.Keys(isCopied))})
}

// storeDiscardMarker keeps the invariant that a list with the marker of a discard has all its keys. Each replica in discardedBy has
// stored only those of its own files.
func (p *salvagePass) storeDiscardMarker(ctx context.Context, marker uint64, discardedBy manifest.ReplicaSet) error {
	keys, err := p.fetchPeerKeys(ctx, discardedBy)
	if err != nil {
		return err
	}
	return p.extendDiscardList(discardList{ShareKeys: []uint64{marker}, PeerKeys: keys})
}

// HandleDiscards serves DiscardsMethod.
func (g *Salvager) HandleDiscards(stream *peer.Stream) error {
	list, err := g.readDiscardList()
	for keys := range slices.Chunk(slices.Concat(list.ShareKeys, list.PeerKeys), maxKeysPerMessage) {
		err = errors.Join(err, stream.Send(keys))
	}
	return err
}

// startDiscardCopy copies the lists of the peers once in each process, because its disk can be new or old. It runs under the mutex.
func (g *Salvager) startDiscardCopy() {
	if g.hasStartedDiscardCopy || !g.Machine.Manifest().HasLoss() || g.FormatVersion.Get() < clusterformat.Version5 {
		return
	}
	g.hasStartedDiscardCopy = true
	g.Group.StartTask(func(ctx context.Context) {
		for pause := minReviewPause; g.copyPeerKeys(ctx) != nil && wait.Sleep(ctx, pause); {
			pause = min(2*pause, maxReviewPause)
		}
	})
}

// copyPeerKeys stores what the peers answer, and fails unless both do.
func (g *Salvager) copyPeerKeys(ctx context.Context) error {
	keys, fetchError := g.fetchPeerKeys(ctx, manifest.AllReplicas)
	if err := g.passLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer g.passLock.Release(1)
	err := g.extendDiscardList(discardList{PeerKeys: keys})
	g.logFailure("store the discarded inserts of the peers", err)
	return errors.Join(fetchError, err)
}

// loadDiscards sets history.WasDiscarded for files. This disk and that of one peer can both have missed a discard. So unless no file
// can be written, it needs each peer, except one that a forced restore has given up.
func (p *salvagePass) loadDiscards(ctx context.Context, files []*replay.File) error {
	if p.FormatVersion.Get() < clusterformat.Version4 {
		return nil // No discard precedes the finalization.
	}
	list, err := p.readDiscardList()
	if err != nil {
		return err
	}
	var required manifest.ReplicaSet
	if slices.ContainsFunc(files, func(file *replay.File) bool { return file.Evidence != replay.NeverAcknowledged }) {
		p.Group.RunLocked(func() {
			state := p.Machine.Manifest()
			required = state.ListRejoinedReplicas(state.Progress)
		})
	}
	peerKeys, err := p.fetchPeerKeys(ctx, required)
	isDiscarded := makeKeySet(list.ShareKeys, list.PeerKeys, peerKeys)
	var unknownBelow uint64 // No list that was read has a discard of this version, so it can have given up any earlier insert.
	for _, discard := range p.history.Table.Discards {
		if !isDiscarded[discard.Marker] {
			unknownBelow = discard.Version
		}
	}
	p.history.WasDiscarded = func(share replay.Share) bool {
		return isDiscarded[getShareKey(share.File, share.Insert)] || share.TableVersion < unknownBelow
	}
	return err
}

// fetchPeerKeys returns the keys in the discardList of each peer that answers. It fails if none does, or one of required does not.
func (g *Salvager) fetchPeerKeys(ctx context.Context, required manifest.ReplicaSet) ([]uint64, error) {
	peers := slices.Delete(slices.Clone(g.NodeNames[:]), g.Replica, g.Replica+1)
	peerKeys := make([][]uint64, len(peers))
	errs := wait.RunAll(len(peers), len(peers), func(index int) error {
		return g.Group.RunWhileReachable(ctx, slices.Index(g.NodeNames[:], peers[index]), func(ctx context.Context) (err error) {
			peerKeys[index], err = g.fetchDiscardedKeys(ctx, peers[index])
			return err
		})
	})
	keys := slices.Concat(peerKeys...)
	for index, name := range peers {
		if errs[index] != nil && (required.Has(slices.Index(g.NodeNames[:], name)) || !slices.Contains(errs, nil)) {
			return keys, fmt.Errorf("%s has not listed the discarded inserts; start it, on an empty disk if its own is lost: %w", name, errs[index])
		}
	}
	return keys, nil
}

func (g *Salvager) fetchDiscardedKeys(ctx context.Context, nodeName string) (keys []uint64, err error) {
	stream, err := DiscardsMethod.Open(ctx, g.PeerClient, nodeName, &g.ID.Table)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	stream.SetIdleTimeout(discardsIdleTimeout)
	for err == nil {
		var chunk []uint64
		if err = stream.Receive(&chunk); errors.Is(err, io.EOF) {
			return keys, nil
		}
		keys = append(keys, chunk...)
	}
	return nil, err
}
