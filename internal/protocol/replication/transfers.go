package replication

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const (
	// settleDelay is how long a new part may take to reach the slowest replica from the node that built
	// it. Only then does it count as missing, and is fetched.
	settleDelay = 500 * time.Millisecond

	maxRunningFetches = 4
	maxFetchParts     = 256
	maxFetchBytes     = 32 << 20
	fetchRetryDelay   = 500 * time.Millisecond
	// A fetch of parts below largePartBytes is limited by the latency of fsync, and uses little bandwidth.
	largePartBytes = 512 << 10
)

// Fetch copies the rows of missing parts from a peer.
type Fetch struct {
	From            int
	RequestedRanges []inventory.RequestedRange
	hasLargeParts   bool
}

// fetchableIndex follows the applied index with a lag of one to two times settleDelay.
type fetchableIndex struct {
	index, next uint64
	advanceAt   time.Duration
}

type transferState struct {
	isCheckingFiles    bool
	isFetchingSnapshot bool
	settled            fetchableIndex
	running            []*Fetch
	// refusals holds the peers that could not supply a missing part, and when to ask again.
	refusals map[manifest.Range]fetchRefusal
	nextPeer int
}

type fetchRefusal struct {
	peers   manifest.ReplicaSet
	retryAt time.Duration
}

func (g *Group) advanceFetchableIndex() {
	if s := &g.transfers.settled; g.clock.Elapsed >= s.advanceAt {
		s.index, s.next, s.advanceAt = s.next, g.manifest.Index(), g.clock.Elapsed+settleDelay
		for blocks, refusal := range g.transfers.refusals {
			if refusal.retryAt <= g.clock.Elapsed {
				delete(g.transfers.refusals, blocks)
			}
		}
	}
}

// AddStagedFile reports a staged file that is durable.
func (g *Group) AddStagedFile(staged inventory.StagedFile) { g.inventory.AddStagedFile(staged) }

// AddFile reports a merged or fetched file that is durable and verified.
func (g *Group) AddFile(file inventory.File) { g.inventory.AddFile(file) }

// RemoveFile reports that file is gone or corrupt. It returns whether the replica was counting on it.
func (g *Group) RemoveFile(file inventory.File) bool { return g.inventory.RemoveFile(file) }

// FinishSalvage reports that fileCount salvaged files have been replayed or detached.
func (g *Group) FinishSalvage(fileCount int) { g.salvageCount -= fileCount }

// StartFetch returns the next fetch to run, or nil. The caller reports each file with AddFile, and then
// calls FinishFetch. It is valid after TakeActions.
func (g *Group) StartFetch() *Fetch {
	t := &g.transfers
	if g.following == nil || !g.isCaughtUp() || len(t.running) >= maxRunningFetches {
		return nil
	}
	// Large and small parts get equal numbers of fetches, so that neither waits for the other.
	largeCount := 0
	for _, fetch := range t.running {
		if fetch.hasLargeParts {
			largeCount++
		}
	}
	isLargeNext := 2*largeCount <= len(t.running)
	if fetch := g.startFetchOfSize(isLargeNext); fetch != nil {
		return fetch
	}
	return g.startFetchOfSize(!isLargeNext)
}

// startFetchOfSize returns a fetch of large parts only, or of small parts only, or nil.
func (g *Group) startFetchOfSize(isLarge bool) *Fetch {
	t := &g.transfers
	for range replicaCount {
		t.nextPeer = (t.nextPeer + 1) % replicaCount
		if t.nextPeer == g.config.Replica || g.peers[t.nextPeer] == 0 {
			continue
		}
		if requestedRanges := g.selectRequestedRanges(t.nextPeer, isLarge); len(requestedRanges) > 0 {
			t.running = append(t.running, &Fetch{From: t.nextPeer, RequestedRanges: requestedRanges, hasLargeParts: isLarge})
			return t.running[len(t.running)-1]
		}
	}
	return nil
}

func (g *Group) selectRequestedRanges(peer int, isLarge bool) []inventory.RequestedRange {
	t := &g.transfers
	// What was logged before this epoch is no longer on its way.
	settled := max(t.settled.index, g.following.start.Index)
	var requestedRanges []inventory.RequestedRange
	var sizeBytes uint64
	for part := range g.inventory.IterateMissing {
		blocks := manifest.Range{Partition: part.Partition, Min: part.Min, Max: part.Max}
		if (part.SizeBytes >= largePartBytes) != isLarge || part.Max > settled || t.refusals[blocks].peers.Has(peer) || t.isFetching(blocks) {
			continue
		}
		requestedRanges = append(requestedRanges, g.inventory.GetRequestedRange(g.manifest, part))
		if sizeBytes += part.SizeBytes; len(requestedRanges) == maxFetchParts || sizeBytes >= maxFetchBytes {
			break
		}
	}
	return requestedRanges
}

func (t *transferState) isFetching(blocks manifest.Range) bool {
	return slices.ContainsFunc(t.running, func(fetch *Fetch) bool {
		return slices.ContainsFunc(fetch.RequestedRanges, func(requested inventory.RequestedRange) bool {
			return requested.Range.Overlaps(blocks.Partition, blocks.Min, blocks.Max)
		})
	})
}

// FinishFetch ends fetch, whether or not it succeeded. Whatever is still missing is asked of the other
// peer first.
func (g *Group) FinishFetch(fetch *Fetch) {
	t := &g.transfers
	t.running = slices.DeleteFunc(t.running, func(other *Fetch) bool { return other == fetch })
	if t.refusals == nil {
		t.refusals = map[manifest.Range]fetchRefusal{}
	}
	for _, requested := range fetch.RequestedRanges {
		t.refusals[requested.Range] = fetchRefusal{peers: t.refusals[requested.Range].peers.With(fetch.From), retryAt: g.clock.Elapsed + fetchRetryDelay}
	}
}
