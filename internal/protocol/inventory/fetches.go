package inventory

import (
	"maps"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const (
	// arrivalDelay is how long a new part may take to reach the slowest replica from the node that built
	// it. Only then does it count as missing, and is fetched.
	arrivalDelay = 500 * time.Millisecond

	maxRunningFetches = 4
	maxFetchParts     = 256
	maxFetchBytes     = 32 << 20
	fetchRetryDelay   = 500 * time.Millisecond
	// A fetch of parts below largePartBytes is limited by the latency of fsync, and uses little bandwidth.
	largePartBytes = 512 << 10
)

func isLargePart(part manifest.Part) bool { return part.SizeBytes >= largePartBytes }

// Fetch copies the rows of missing parts from a peer.
type Fetch struct {
	From            int
	RequestedRanges []RequestedRange
	hasLargeParts   bool
}

// FetchPlanner decides which missing parts a replica fetches from which peer. Times are monotonic.
type FetchPlanner struct {
	// fetchableIndex follows the applied index with a lag of one to two times arrivalDelay.
	fetchableIndex, nextFetchableIndex uint64
	advanceAt                          time.Duration
	running                            []*Fetch
	// refusals holds the peers that could not supply a missing part, and when to ask again.
	refusals map[manifest.Range]fetchRefusal
	nextPeer int
}

type fetchRefusal struct {
	peers   manifest.ReplicaSet
	retryAt time.Duration
}

// Tick advances the fetchable index toward appliedIndex, and ends the refusals that are due.
func (p *FetchPlanner) Tick(now time.Duration, appliedIndex uint64) {
	if now >= p.advanceAt {
		p.fetchableIndex, p.nextFetchableIndex, p.advanceAt = p.nextFetchableIndex, appliedIndex, now+arrivalDelay
		maps.DeleteFunc(p.refusals, func(_ manifest.Range, refusal fetchRefusal) bool { return refusal.retryAt <= now })
	}
}

// ResetIndex forgets the fetchable index of a history that has been replaced.
func (p *FetchPlanner) ResetIndex() { p.fetchableIndex, p.nextFetchableIndex, p.advanceAt = 0, 0, 0 }

// FetchableIndex returns the index up to which no part is still on its way from the node that built it.
func (p *FetchPlanner) FetchableIndex() uint64 { return p.fetchableIndex }

// IsIdle reports whether Tick has nothing to do while the log ends at lastIndex.
func (p *FetchPlanner) IsIdle(lastIndex uint64) bool {
	return p.fetchableIndex == lastIndex && p.nextFetchableIndex == lastIndex && len(p.refusals) == 0
}

// Start returns the next fetch from one of peers, or nil. Parts from before epochStartIndex are fetched at once.
func (p *FetchPlanner) Start(files *Inventory, state *manifest.Manifest, peers manifest.ReplicaSet, epochStartIndex uint64) *Fetch {
	if len(p.running) >= maxRunningFetches || len(files.incomplete.members) == 0 {
		return nil
	}
	// Large and small parts get equal numbers of fetches, so that neither waits for the other.
	largeCount := 0
	for _, fetch := range p.running {
		if fetch.hasLargeParts {
			largeCount++
		}
	}
	isLargeNext := 2*largeCount <= len(p.running)
	for _, isLarge := range [...]bool{isLargeNext, !isLargeNext} {
		for range topology.ReplicaCount {
			p.nextPeer = (p.nextPeer + 1) % topology.ReplicaCount
			if !peers.Has(p.nextPeer) {
				continue
			}
			fetch := &Fetch{From: p.nextPeer, hasLargeParts: isLarge}
			p.addRequestedRanges(fetch, files, state, max(p.fetchableIndex, epochStartIndex))
			if len(fetch.RequestedRanges) > 0 {
				p.running = append(p.running, fetch)
				return fetch
			}
		}
	}
	return nil
}

func (p *FetchPlanner) addRequestedRanges(fetch *Fetch, files *Inventory, state *manifest.Manifest, throughIndex uint64) {
	summary := files.getGapSummary()
	if throughIndex < summary.firstMissingIndex { // All are still on their way.
		return
	}
	if fetch.hasLargeParts && !summary.hasLargeParts || !fetch.hasLargeParts && !summary.hasSmallParts {
		return
	}
	runningRanges := map[string][]manifest.Range{}
	for _, running := range p.running {
		for _, requested := range running.RequestedRanges {
			runningRanges[requested.Range.Partition] = append(runningRanges[requested.Range.Partition], requested.Range)
		}
	}
	var sizeBytes uint64
	for part := range files.IterateMissing {
		if isLargePart(part.Part) != fetch.hasLargeParts || part.Max > throughIndex ||
			p.refusals[part.GetRange()].peers.Has(fetch.From) ||
			slices.ContainsFunc(runningRanges[part.Partition], func(r manifest.Range) bool { return r.Overlaps(part.Partition, part.Min, part.Max) }) {
			continue
		}
		fetch.RequestedRanges = append(fetch.RequestedRanges, files.GetRequestedRange(state, part))
		sizeBytes += part.SizeBytes
		if len(fetch.RequestedRanges) == maxFetchParts || sizeBytes >= maxFetchBytes {
			return
		}
	}
}

// Finish ends fetch, whether or not it succeeded. Whatever is still missing is asked of the other peer first.
func (p *FetchPlanner) Finish(fetch *Fetch, now time.Duration) {
	p.running = slices.DeleteFunc(p.running, func(other *Fetch) bool { return other == fetch })
	if p.refusals == nil {
		p.refusals = map[manifest.Range]fetchRefusal{}
	}
	for _, requested := range fetch.RequestedRanges {
		p.refusals[requested.Range] = fetchRefusal{peers: p.refusals[requested.Range].peers.With(fetch.From), retryAt: now + fetchRetryDelay}
	}
}

// Defer ends fetch before it has run, which frees its slot. No peer is asked for its ranges before retryAt.
func (p *FetchPlanner) Defer(fetch *Fetch, retryAt time.Duration) {
	p.Finish(fetch, retryAt)
	for _, requested := range fetch.RequestedRanges {
		p.refusals[requested.Range] = fetchRefusal{peers: manifest.AllReplicas, retryAt: retryAt}
	}
}
