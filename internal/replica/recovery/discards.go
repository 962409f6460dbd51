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
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

// The limits of one message of DiscardsMethod.
const (
	maxKeysPerMessage   = 1 << 14
	discardsIdleTimeout = 5 * time.Second
)

// DiscardsMethod takes the UUID of a table, and answers with the keys of the receiver's discardList, in any number of slices.
var DiscardsMethod = peer.NewStreamMethod[string]("replica.discarded-keys")

// discardList is the content of Config.DiscardListPath. A merged file can have inserts with different decisions, so a discard is
// recorded for each share, by two keys. That of getCopyKey gives up the rows in the files that the operator has seen. That of
// getShareKey only makes salvage hold them if it finds them again: on an old disk, or after a backup has returned them to the table.
// The list also has the getReplayKey of each queued share that an operator has replayed.
type discardList struct {
	ShareKeys []uint64 `json:"share_keys"`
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

func (g *Salvager) readDiscardedKeys() (map[uint64]bool, error) {
	var list discardList
	if err := durable.ReadJSON(g.FS, g.DiscardListPath, &list); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	isDiscarded := make(map[uint64]bool, len(list.ShareKeys))
	for _, key := range list.ShareKeys {
		isDiscarded[key] = true
	}
	return isDiscarded, nil
}

// addDiscardedKeys runs under passLock.
func (g *Salvager) addDiscardedKeys(keys []uint64) error {
	var list discardList
	if err := durable.ReadJSON(g.FS, g.DiscardListPath, &list); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	previousCount := len(list.ShareKeys)
	if list.ShareKeys = slices.Compact(slices.Sorted(slices.Values(append(list.ShareKeys, keys...)))); len(list.ShareKeys) == previousCount {
		return nil
	}
	return durable.WriteJSON(g.FS, g.DiscardListPath, list)
}

// HandleDiscards serves DiscardsMethod.
func (g *Salvager) HandleDiscards(stream *peer.Stream) error {
	isDiscarded, err := g.readDiscardedKeys()
	for keys := range slices.Chunk(slices.Collect(maps.Keys(isDiscarded)), maxKeysPerMessage) {
		err = errors.Join(err, stream.Send(keys))
	}
	return err
}

// loadDiscards sets history.WasDiscarded. This disk can have missed a discard, so it fails unless a peer answers.
func (p *salvagePass) loadDiscards(ctx context.Context) error {
	if p.FormatVersion.Get() < clusterformat.Version4 {
		return nil // No discard precedes the finalization.
	}
	isDiscarded, err := p.readDiscardedKeys()
	if err != nil {
		return err
	}
	isDiscardedByPeer, err := p.fetchPeerKeys(ctx)
	maps.Copy(isDiscarded, isDiscardedByPeer)
	p.history.WasDiscarded = func(share replay.Share) bool { return isDiscarded[getShareKey(share.File, share.Insert)] }
	return err
}

// fetchPeerKeys returns the keys in the discardList of each peer that answers. It fails if none does.
func (g *Salvager) fetchPeerKeys(ctx context.Context) (map[uint64]bool, error) {
	peers := slices.Delete(slices.Clone(g.NodeNames[:]), g.Replica, g.Replica+1)
	peerKeys := make([][]uint64, len(peers))
	errs := wait.RunAll(len(peers), len(peers), func(index int) error {
		return g.Group.RunWhileReachable(ctx, slices.Index(g.NodeNames[:], peers[index]), func(ctx context.Context) (err error) {
			peerKeys[index], err = g.fetchDiscardedKeys(ctx, peers[index])
			return err
		})
	})
	if !slices.Contains(errs, nil) {
		return nil, fmt.Errorf("no peer has listed the discarded inserts: %w", errors.Join(errs...))
	}
	isListed := map[uint64]bool{}
	for _, key := range slices.Concat(peerKeys...) {
		isListed[key] = true
	}
	return isListed, nil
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
