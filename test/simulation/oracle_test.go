//go:build pending_port

package simulation

import (
	"maps"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// rowKey names the rows of one client insert in one partition, whichever attempt wrote them.
type rowKey struct {
	block     replication.Block
	partition string
}

// loggedShare is the life of a share in the agreed log.
type loggedShare struct {
	key          rowKey
	attemptID    uint64
	position     manifest.Position
	droppedIndex uint64 // 0 while it is live.
	droppedAt    time.Duration
	isVoided     bool
}

// oracle checks the promises against its own model of the log. It does not use manifest.Apply.
type oracle struct {
	*world
	entries    map[manifest.Position]*manifest.Entry // Every entry that has been in the registry.
	agreed     []*manifest.Entry                     // The entries that any replica has applied.
	logged     []*loggedShare
	partShares map[uint64][]share // The content of each part that was built, by its digest.
	version    uint64
	detached   map[string]uint64
	isDropped  map[string]bool // Partitions that have had a drop on any branch.

	saved             map[rowKey]bool
	refused           map[uint64]bool // By digest.
	journalsLostAt    time.Duration
	acknowledgedIndex uint64
	committedPosition manifest.Position
}

func newOracle(w *world) *oracle {
	return &oracle{
		world: w, entries: map[manifest.Position]*manifest.Entry{}, detached: map[string]uint64{},
		isDropped: map[string]bool{}, saved: map[rowKey]bool{}, refused: map[uint64]bool{}, partShares: map[uint64][]share{},
	}
}

func (o *oracle) observeRegistryWrite(transaction *registry.Transaction, previous map[string][]byte) {
	for _, put := range transaction.Puts {
		if !strings.HasPrefix(put.Key, "log/") {
			continue
		}
		var values [][]byte
		err := manifest.DecodeValue(put.Value, &values)
		entries, decodeError := manifest.DecodeEntries(values)
		if err != nil || decodeError != nil {
			o.fail("key %s does not decode: %v %v", put.Key, err, decodeError)
		}
		for _, entry := range entries {
			o.observeLogged(entry)
		}
	}
	if transaction.Purpose != registry.PurposeRestore && len(transaction.Deletes) > 0 {
		before := registryServer{keys: previous}
		if problem := registry.ReadImage(o.registry.list()).Problem; problem != nil && registry.ReadImage(before.list()).Problem == nil {
			// A key that was destroyed while unused, and then reused, is not the leader's doing.
			if !o.profile.wipe {
				o.fail("a leader's trim left the registry incomplete: %v", problem)
			}
		}
	}
}

func (o *oracle) listShares(entry *manifest.Entry) (shares []share) {
	if entry.Insert != nil {
		for _, part := range entry.Insert.Parts {
			shares = append(shares, o.partShares[part.AttemptIDSum]...)
		}
	}
	return shares
}

func (o *oracle) observeLogged(entry *manifest.Entry) {
	if earlier := o.entries[entry.Position]; earlier != nil && earlier.Head() != entry.Head() {
		o.fail("two entries were logged at position %s", entry.Position)
	}
	o.entries[entry.Position] = entry
	if slices.ContainsFunc(o.listShares(entry), func(s share) bool { return o.refused[s.attemptID] }) {
		o.fail("a refused attempt was logged at %s", entry.Position)
	}
	for _, r := range entry.Drop {
		o.isDropped[r.Partition] = true
	}
	if change := entry.Change; change != nil && change.Operation == manifest.DropPartition {
		for _, partition := range partitions {
			o.isDropped[partition] = o.isDropped[partition] || change.Partition == "" || change.Partition == partition
		}
	}
}

func (o *oracle) observeJournalWrite(n *node, write *replication.JournalWrite) {
	for _, entry := range write.Entries {
		if o.entries[entry.Position] == nil {
			o.fail("%s journals entry %s, which has never been in the registry", names[n.replica], entry.Position)
		}
	}
}

// observeEpoch checks that an adopted history is not behind what is committed.
func (o *oracle) observeEpoch(started *replication.EpochReport) {
	if !o.profile.mayFork && started.Epoch > o.committedPosition.Epoch && started.Decision.Adopted.Index < o.committedPosition.Index {
		o.fail("epoch %s adopts position %s, but %s is final", started.Epoch, started.Decision.Adopted, o.committedPosition)
	}
}

// observeApplied checks that all replicas apply one sequence of entries.
func (o *oracle) observeApplied(n *node) {
	state := n.machine.Manifest()
	if o.profile.mayFork || state.Index() == n.checkedIndex {
		return
	}
	n.checkedIndex = state.Index()
	for index := uint64(len(o.agreed)) + 1; index <= state.Index(); index++ {
		entry := o.entries[manifest.Position{Epoch: state.GetEpoch(index), Index: index}]
		if index > 1 && !entry.Follows(o.agreed[index-2].Head()) {
			o.fail("%s applies entry %s, which does not follow the final entry %s", names[n.replica], entry.Position, o.agreed[index-2].Position)
		}
		o.agreed, o.committedPosition = append(o.agreed, entry), entry.Position
		o.applyToModel(entry)
	}
	if state.Index() > 0 && o.agreed[state.Index()-1].Head() != state.Head {
		o.fail("%s has applied %s, but %s is final at that index", names[n.replica], state.Head.Position, o.agreed[state.Index()-1].Position)
	}
}

func (o *oracle) applyToModel(entry *manifest.Entry) {
	index := entry.Position.Index
	for _, s := range o.listShares(entry) {
		key := rowKey{s.block, s.partition}
		for _, other := range o.logged {
			if other.droppedIndex == 0 && other.key.block.ID == s.block.ID && (other.key == key || other.key.block != s.block) {
				o.fail("block %x is in the log twice: at %s and at %s", s.block.ID[:2], other.position, entry.Position)
			}
		}
		o.logged = append(o.logged, &loggedShare{key: key, attemptID: s.attemptID, position: entry.Position})
	}
	if change := entry.Change; change != nil {
		if change.PreviousVersion != o.version || change.Version != o.version+1 {
			o.fail("operation %d was logged after operation %d", change.Version, o.version)
		}
		o.version = change.Version
		for _, partition := range partitions {
			if change.Partition == "" || change.Partition == partition {
				o.applyOperation(change.Operation, partition, index)
			}
		}
	}
	for _, r := range slices.Concat(entry.Drop, entry.Void) {
		// Such an entry has no effect if a merge has overtaken it, which the tombstone tells.
		if o.hasTombstone(r, index) {
			o.removeShares(r, index, entry.Void != nil)
		}
	}
}

func (o *oracle) hasTombstone(r manifest.Range, index uint64) bool {
	state := manifest.New()
	for _, entry := range o.agreed[:index] {
		state.Apply(entry)
	}
	_, found := state.Partitions[r.Partition].FindTombstone(r.Min, r.Max)
	return found
}

func (o *oracle) applyOperation(operation manifest.Operation, partition string, index uint64) {
	switch operation {
	case manifest.DropPartition:
		o.recordCoverage("drop")
		o.removeShares(manifest.Range{Partition: partition, Min: o.detached[partition] + 1, Max: index}, index, false)
	case manifest.DetachPartition:
		o.detached[partition] = index
	case manifest.AttachPartition:
		o.detached[partition] = 0
	}
}

func (o *oracle) removeShares(r manifest.Range, index uint64, isVoid bool) {
	for _, s := range o.logged {
		if s.droppedIndex == 0 && r.Overlaps(s.key.partition, s.position.Index, s.position.Index) {
			s.droppedIndex, s.droppedAt, s.isVoided = index, o.now, isVoid
			if !isVoid {
				delete(o.saved, s.key)
			}
		}
	}
}

func (o *oracle) observeAcknowledgement(reply replication.Reply) {
	if reply.Outcome == replication.Done {
		o.acknowledgedIndex = max(o.acknowledgedIndex, reply.Position.Index)
	}
}

func (o *oracle) observeOutcome(i *insert, shares []share, isConflict bool, reply replication.Reply, startedAt time.Duration) {
	switch reply.Outcome {
	case replication.Unknown:
		o.recordCoverage("unknown")
	case replication.Refused, replication.Outdated:
		for _, s := range shares {
			// A replay reuses the digests of another attempt. An attempt from before all journals were lost may return.
			if i.salvaged != nil || startedAt < o.journalsLostAt {
				continue
			}
			o.refused[s.attemptID] = true
			for _, entry := range o.entries {
				if slices.Contains(o.listShares(entry), s) {
					o.fail("the attempt logged at %s was refused", entry.Position)
				}
			}
		}
	case replication.Done:
		o.observeAcknowledgement(reply)
		if !isConflict {
			o.observeSaved(i, reply.Position, startedAt)
		}
	}
}

func (o *oracle) observeSaved(i *insert, position manifest.Position, startedAt time.Duration) {
	o.recordCoverage("saved")
	var attemptIDs []uint64
	for _, partition := range i.partitions {
		key := rowKey{i.block, partition}
		if o.profile.mayFork {
			o.saved[key] = true
			continue
		}
		var last *loggedShare
		for _, s := range o.logged {
			if s.key == key {
				last = s
			}
		}
		switch {
		case last != nil && last.droppedIndex == 0 && last.position.Index <= position.Index:
			o.saved[key], attemptIDs = true, append(attemptIDs, last.attemptID)
		case last == nil && i.salvaged == nil || last != nil && last.droppedIndex != 0 && last.droppedAt < startedAt && i.salvaged == nil:
			o.fail("block %x was acknowledged without its rows in partition %s", i.block.ID[:2], partition)
		}
	}
	holderCount := 0
	for _, n := range o.nodes {
		holds := n.disk.durableJournal.contains(position) &&
			!slices.ContainsFunc(attemptIDs, func(attemptID uint64) bool {
				return !n.disk.hasDurableShare(attemptID, func(string) bool { return true })
			})
		// A replica that has lost data recently may have confirmed before that, or not have noticed it yet.
		if holds || n.diskFaultAt != 0 && n.diskFaultAt > startedAt-10*time.Second {
			holderCount++
		}
	}
	if holderCount < 2 && !o.profile.mayFork {
		o.fail("block %x was acknowledged at %s with %d durable holders", i.block.ID[:2], position, holderCount)
	}
}

// isHeldElsewhere reports whether the disks other than that of n have the committed log and every saved row.
func (o *oracle) isHeldElsewhere(n *node) bool {
	hasLog := o.committedPosition.Index == 0
	for _, other := range o.nodes {
		hasLog = hasLog || other != n && !other.disk.durableJournal.state.Recovering && other.disk.durableJournal.contains(o.committedPosition)
	}
	return hasLog && !slices.ContainsFunc(o.logged, func(s *loggedShare) bool {
		return o.saved[s.key] && (s.droppedIndex == 0 || s.isVoided) && !o.isShareHeldElsewhere(n, s.attemptID)
	})
}

func (o *oracle) isShareHeldElsewhere(n *node, attemptID uint64) bool {
	index := slices.IndexFunc(o.logged, func(s *loggedShare) bool { return s.attemptID == attemptID && s.droppedIndex == 0 })
	return index >= 0 && slices.ContainsFunc(o.nodes[:], func(other *node) bool {
		return other != n && other.disk.hasDurableShare(attemptID, func(name string) bool {
			// A staged file means nothing without its entry.
			file, isPart := inventory.ParseFileName(name)
			if isPart && other.process != nil && !slices.Contains(other.machine.Inventory().ListFiles(), file) {
				return false // Its removal only waits for a sync, because a merged file has replaced it.
			}
			return (isPart || slices.ContainsFunc(other.disk.durableJournal.entries, func(entry *manifest.Entry) bool {
				return entry.Position == o.logged[index].position
			})) && other.disk.files[name] != nil
		})
	})
}

func (o *oracle) observeDetach(n *node, file inventory.File) {
	o.log("%s detaches %s", names[n.replica], file.FileName())
	if !o.profile.mayFork {
		o.fail("%s detaches %s, although the history has not forked", names[n.replica], file.FileName())
	}
}

// readServed returns the shares that n serves up to index, or false if a file is lost.
func (n *node) readServed(index uint64) (shares []share, isWhole bool) {
	for _, partition := range partitions {
		served, _ := n.machine.Inventory().GetServed(partition)
		for _, file := range served {
			if file.Max > index {
				continue
			}
			content := n.readFile(file)
			if content == nil {
				return nil, false
			}
			shares = append(shares, content...)
		}
	}
	return shares, true
}

// checkRead checks that the snapshot of n has exactly the rows of the log up to its index, each once.
func (o *oracle) checkRead(n *node) {
	if o.profile.mayFork || !n.isRunning() {
		return
	}
	index, err := n.machine.GetReadableIndex()
	if err != nil {
		return
	}
	shares, isWhole := n.readServed(index)
	if !isWhole {
		return
	}
	o.recordCoverage("read")
	state, counts := n.machine.Manifest(), map[uint64]int{}
	for _, s := range shares {
		counts[s.attemptID]++
	}
	for _, s := range o.logged {
		if s.position.Index > index || s.droppedIndex != 0 && s.droppedIndex <= state.Index() {
			continue
		}
		isDetached := s.position.Index <= state.Partitions[s.key.partition].DetachedThrough
		if count := counts[s.attemptID]; count != 1 && !isDetached {
			o.fail("%s serves the rows logged at %s in partition %s %d times, in a snapshot at index %d", names[n.replica], s.position, s.key.partition, count, index)
		}
		delete(counts, s.attemptID)
	}
	if len(counts) > 0 {
		o.fail("%s serves rows that are dropped or not logged, with digests %x", names[n.replica], slices.Sorted(maps.Keys(counts)))
	}
}
