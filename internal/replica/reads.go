package replica

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"sort"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/partstore"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const (
	// confirmTimeout bounds the leader's confirmation of a read, and catchUpTimeout the wait for its position.
	confirmTimeout = 2 * time.Second
	catchUpTimeout = time.Second
	// electionTimeout is how long a read that no other replica can take waits for a leader. It exceeds
	// registryCheckLifetime, so the read also notices a registry that was lost just before it.
	electionTimeout = 2 * time.Second
	// slowElectionTimeout replaces electionTimeout if only a slow registry can be the obstacle.
	slowElectionTimeout = 20 * time.Second
	// delayedRegistryTimeout is the part of it after which a read accepts registryDelayed as the cause.
	delayedRegistryTimeout = 8 * time.Second
	syncRetryDelay         = 100 * time.Millisecond
	// leaderTimeout is how long a statement that synchronizes waits for a leader.
	leaderTimeout = 10 * time.Second
)

// OpenSnapshot returns the parts of this node's shard of a table, at one position. Unless options allow a
// stale one, it includes every insert that was acknowledged before the call.
func (h *Host) OpenSnapshot(ctx context.Context, tableUUID string, options part.ReadOptions) (*part.Snapshot, error) {
	g, err := h.getGroup(tableUUID)
	if err != nil {
		return nil, err
	}
	snapshot, err := g.waitForSnapshot(ctx, options)
	if err != nil {
		return nil, err
	}
	if err = g.waitForReadableFiles(ctx); err == nil {
		err = checkSnapshotDeletes(snapshot)
	}
	if err != nil {
		snapshot.Release()
		return nil, err
	}
	snapshot.WaitUntilDurable = g.startAppliedSync()
	return snapshot, nil
}

// waitForSnapshot can return files whose renames are still in the disk queue. A caller that reads them uses OpenSnapshot.
func (g *group) waitForSnapshot(ctx context.Context, options part.ReadOptions) (snapshot *part.Snapshot, err error) {
	selection := g.selectPartitions(options)
	for startedAt := time.Now(); ; {
		timeout, minimumFault := electionTimeout, registryUnusable
		if err != nil {
			minimumFault = registryFull
		}
		if err != nil && options.AllowStaleWithoutRegistry && g.isAwaitingSlowRegistry() {
			if timeout = slowElectionTimeout; time.Since(startedAt) > delayedRegistryTimeout {
				minimumFault = registryDelayed
			}
		}
		if options.AllowStale || options.AllowStaleWithoutRegistry && g.hasRegistryFault(ctx, minimumFault) {
			g.readState(func() { snapshot, err = g.createStaleSnapshot(options, selection) })
			return snapshot, err
		}
		if err != nil && time.Since(startedAt) > timeout {
			return nil, err
		}
		snapshot, err = g.waitForConfirmedSnapshot(ctx, options, selection)
		if !errcode.Is(err, errcode.AllReplicasAreStale) || !options.WaitForLeader || !wait.Sleep(ctx, syncRetryDelay) {
			return snapshot, err
		}
	}
}

// isAwaitingSlowRegistry reports whether enough replicas are up for a read, while requests to the registry are slow.
func (g *group) isAwaitingSlowRegistry() bool {
	var hasQuorum bool
	g.readState(func() { hasQuorum = g.machine.GetStatus().ActiveCount > 1 })
	return hasQuorum && g.host.registry.IsSlow()
}

// createStaleSnapshot returns the local parts for a query that was planned at options.MinimumVersion. If the group has not logged
// the columns of that version yet, they come from the catalog, and an added one has its default.
func (g *group) createStaleSnapshot(options part.ReadOptions, selection *partitionSelection) (*part.Snapshot, error) {
	state, committed, table, plannedVersion := g.machine.Manifest(), g.machine.GetTable(), g.table, options.MinimumVersion
	// A power loss can undo the application of the first definition. The catalog's record of the start shows that it is committed.
	if state.Version == 0 && state.RebuiltIn == 0 && g.machine.IsStarted() && committed.FenceVersion <= plannedVersion && g.machine.CloneJournaledManifest().Version > 0 {
		if _, err := g.machine.GetReadableIndex(); err != nil {
			return nil, err
		}
		snapshot := &part.Snapshot{Table: &schema.Table{}, Stale: true, ReportCorrupt: g.reportCorrupt, Release: func() {}}
		return snapshot, json.Unmarshal(committed.Definition, snapshot.Table)
	}
	if committed != nil && committed.GetGenerationID() == state.GenerationID && state.Version < committed.FenceVersion && committed.FenceVersion <= plannedVersion {
		table = &schema.Table{}
		if err := json.Unmarshal(committed.Definition, table); err != nil {
			return nil, err
		}
		if table.LastDropVersion > state.Version { // It describes the rows, which are still those of the log.
			table.LastDropVersion = 0
		}
	}
	missed, err := g.findMissedDrops(options)
	if err != nil {
		return nil, err
	}
	if missed != nil {
		table = new(*table)
		table.LastDropVersion = missed.version
	}
	snapshot, err := g.createSnapshotAfterDrops(manifest.Position{}, part.ReadOptions{MaximumIndex: options.MaximumIndex, SelectsRejected: options.SelectsRejected}, selection, true, missed)
	if err == nil {
		snapshot.Table, snapshot.Deletes = table, g.createDeletes(table)
	}
	return snapshot, err
}

func (g *group) waitForConfirmedSnapshot(ctx context.Context, options part.ReadOptions, selection *partitionSelection) (snapshot *part.Snapshot, err error) {
	h := g.host
	reply, err := g.readConfirmer.confirm(ctx, func(ctx context.Context) (replication.Reply, error) { return h.config.Shards.SubmitRead(ctx, g.id) })
	if reply.NeedsRegistryCheck && options.WaitForLeader {
		err = g.confirmPosition(ctx, reply.Position)
	}
	if err != nil {
		return nil, errcode.New(errcode.AllReplicasAreStale, "replica %s cannot confirm that it is current: %w", h.node.Name, err)
	}
	if options.RequiresSalvagedRows && reply.Salvage != replication.NoSalvage || options.RequiresRebuiltRows && reply.LacksRebuiltRows {
		return nil, g.newSalvageError(reply.Salvage)
	}
	if options.RequiresSalvagedRows && reply.MayHaveDoubledRows {
		return nil, errcode.New(errcode.AllReplicasAreStale, "two shards can have stored the same offsets of a stream since a forced restore: follow `lodestone status`. "+
			"A read that allows stale results shows both copies")
	}
	catchUpContext, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	waitError := g.waitForState(catchUpContext, func() bool {
		snapshot, err = g.createSnapshot(reply.Position, options, selection, false)
		return !errcode.Is(err, errcode.AllReplicasAreStale)
	})
	if err == nil && snapshot != nil {
		snapshot.MayLackRows = reply.MayLackRows
	}
	return snapshot, cmp.Or(err, waitError)
}

// getReadableIndex returns the index of the replica's snapshot, if that includes position.
func (g *group) getReadableIndex(position manifest.Position) (uint64, error) {
	index, err := g.machine.GetReadableIndex()
	if err == nil && (index < position.Index || !g.machine.Manifest().Contains(position)) {
		err = errcode.New(errcode.AllReplicasAreStale, "replica %s holds the rows up to index %d, and the leader is at %d",
			g.host.node.Name, index, position.Index)
	}
	return index, err
}

// checkDetachedParts fails if the replica lacks a part up to readableIndex. Only a detached part can be missing there.
func (g *group) checkDetachedParts(readableIndex uint64) error {
	for missing := range g.machine.Inventory().IterateMissing {
		if missing.Min <= readableIndex {
			return errcode.New(errcode.AllReplicasAreStale, "replica %s lacks detached part %s", g.host.node.Name, missing.GetName(missing.Partition))
		}
	}
	return nil
}

// createSnapshot runs under the mutex. selection is nil for all partitions.
func (g *group) createSnapshot(position manifest.Position, options part.ReadOptions, selection *partitionSelection, isStale bool) (*part.Snapshot, error) {
	return g.createSnapshotAfterDrops(position, options, selection, isStale, nil)
}

// createSnapshotAfterDrops is createSnapshot with the effect of missed, which can be nil.
func (g *group) createSnapshotAfterDrops(position manifest.Position, options part.ReadOptions, selection *partitionSelection, isStale bool, missed *missedDrops) (*part.Snapshot, error) {
	index, err := g.getReadableIndex(position)
	if err == nil && options.IncludeDetached {
		err = g.checkDetachedParts(index)
	}
	if err != nil {
		return nil, err
	}
	state, s := g.machine.Manifest(), g.files
	if g.table == nil || state.Version < options.MinimumVersion {
		return nil, errcode.New(errcode.AllReplicasAreStale, "replica %s is at schema version %d, and the query needs version %d",
			g.host.node.Name, state.Version, max(options.MinimumVersion, 1))
	}
	if g.table.Replacements.Pending != nil && state.Version > g.table.Version { // A long change has applied its drops before its definition.
		return nil, errcode.New(errcode.AllReplicasAreStale, "replica %s has logged only a part of the DDL after version %d", g.host.node.Name, g.table.Version)
	}
	if index = min(index, cmp.Or(options.MaximumIndex, index)); options.CheckIndex != nil {
		if err := options.CheckIndex(index); err != nil {
			return nil, err
		}
	}
	snapshot := &part.Snapshot{Table: g.table, Deletes: g.createDeletes(g.table), RowDigest: g.table.Deletes.GetLastVersion(), Index: index, Stale: isStale, ReportCorrupt: g.reportCorrupt}
	snapshot.ReportFailedDefault = g.reportFailedDefault
	var versions []*partstore.PartitionVersion
	isPartial := selection != nil && selection.keys.Table == g.table // Another definition can derive other bounds.
	switch {
	case options.SelectsRejected:
		versions = g.acquireRejectedPartitions(index)
	case isPartial:
		versions = g.acquireSelectedPartitions(selection, index, options.IncludeDetached)
	default:
		versions = g.acquirePartitions(index, options.IncludeDetached)
	}
	if missed != nil && !options.SelectsRejected {
		versions, isPartial = g.applyMissedDrops(missed, versions, index), true
	}
	snapshot.Partitions = make([]*part.Partition, len(versions))
	for position, version := range versions {
		snapshot.Partitions[position] = version.Partition
		snapshot.RowDigest += version.RowDigest
	}
	if snapshot.KeyBounds = (&part.KeyBoundsCache{}); !isPartial {
		snapshot.KeyBounds = g.lastSnapshot.shareKeyBounds(snapshot)
	}
	snapshot.Release = func() { s.ReleasePartitions(versions) }
	snapshot.ReleasePartition = func(index int) { s.ReleasePartitions(versions[index : index+1]) }
	return snapshot, nil
}

// snapshotHints lets a snapshot reuse the work of the previous one. It holds no references to files.
type snapshotHints struct {
	table             *schema.Table
	versions          []*partstore.PartitionVersion // Parallel to the partitions of the inventory at that time. Some can be nil.
	inventoryVersions []uint64                      // A buffer.
	// keyBounds belongs to partitionIDs.
	partitionIDs []string
	keyBounds    *part.KeyBoundsCache

	keys partitionKeys
}

// shareKeyBounds returns the cache for the partitions of snapshot.
func (h *snapshotHints) shareKeyBounds(snapshot *part.Snapshot) *part.KeyBoundsCache {
	if h.keyBounds == nil || !slices.EqualFunc(h.partitionIDs, snapshot.Partitions, func(id string, partition *part.Partition) bool { return id == partition.ID }) {
		h.partitionIDs = column.MapSlice(snapshot.Partitions, func(partition *part.Partition) string { return partition.ID })
		h.keyBounds = &part.KeyBoundsCache{}
	}
	return h.keyBounds
}

// acquirePartitions returns the results of acquirePartition that are not nil. One that is unchanged costs only a reference count.
func (g *group) acquirePartitions(index uint64, includesDetached bool) []*partstore.PartitionVersion {
	state, hints := g.machine.Manifest(), &g.lastSnapshot
	var previous []*partstore.PartitionVersion
	if index == state.Index() && !includesDetached && hints.table == g.table {
		previous = hints.versions
	}
	hints.inventoryVersions = g.machine.Inventory().AppendVersions(hints.inventoryVersions[:0])
	versions := g.files.ReacquirePartitions(previous, hints.inventoryVersions)
	for position, id := range g.machine.Inventory().ListPartitions() {
		if versions[position] == nil && g.isVisiblePartition(id) {
			versions[position] = g.acquirePartition(state.Partitions[id], index, includesDetached)
		}
	}
	clear(hints.versions)
	hints.table, hints.versions = g.table, append(hints.versions[:0], versions...)
	return slices.DeleteFunc(versions, func(version *partstore.PartitionVersion) bool { return version == nil })
}

// isVisiblePartition reports whether the partition id has rows of the table. It runs under the mutex.
func (g *group) isVisiblePartition(id string) bool {
	return !manifest.IsQueuePartition(id) && !g.isHiddenCopy(id)
}

// isHiddenCopy reports whether the partition id has the rows of an unfinished REPLACE PARTITION. It runs under the mutex.
func (g *group) isHiddenCopy(id string) bool {
	return g.table != nil && g.table.Replacements.IsHidden(manifest.GetCopyVersion(id))
}

// acquirePartition returns a reference to the files up to index, or nil if there are none. An unchanged
// partition is reused, along with the statistics that queries have cached in it.
func (g *group) acquirePartition(expected *manifest.Partition, index uint64, includesDetached bool) *partstore.PartitionVersion {
	served, inventoryVersion := g.machine.Inventory().GetServed(expected.ID)
	start := sort.Search(len(served), func(position int) bool { return served[position].Min > expected.DetachedThrough })
	end := sort.Search(len(served), func(position int) bool { return served[position].Max > index })
	isWhole, detachedCount := end == len(served), 0
	if includesDetached && start > 0 {
		start, isWhole, detachedCount = 0, false, start
	}
	if start >= end {
		return nil
	}
	if isWhole {
		if cached := g.files.AcquireCachedPartition(expected.ID, inventoryVersion); cached != nil {
			return cached
		}
	}
	version := g.files.CreatePartition(expected.ID, served[start:end])
	version.Partition.DetachedCount = detachedCount
	if g.layout != nil {
		version.Partition.DeriveBounds = partitionBounds{g.layout}.derive
	}
	if isWhole {
		g.files.CachePartition(version, inventoryVersion)
	}
	return version
}

// Sync returns when this replica holds every insert that was acknowledged before the call, and has
// nothing left to salvage.
func (h *Host) Sync(ctx context.Context, tableUUID string) error {
	g, err := h.getGroup(tableUUID)
	if err != nil {
		return err
	}
	g.checkFiles(ctx)
	for confirmedAt := time.Now(); ; {
		position, err := h.config.Shards.ReadPosition(ctx, g.id)
		if err != nil {
			if time.Since(confirmedAt) > leaderTimeout || !wait.Sleep(ctx, syncRetryDelay) {
				return err
			}
			continue
		}
		// The position is read again after each wait: it may have been abandoned, or salvage may have added rows.
		waitContext, cancel := context.WithTimeout(ctx, leaderTimeout)
		wasSalvaging := false
		hasParts := func() bool { // It visits every partition while one is incomplete, so it does not follow each fetch.
			if _, err = g.getReadableIndex(position); err == nil {
				err = g.checkDetachedParts(position.Index)
			}
			return err == nil
		}
		waitError := g.waitUntil(waitContext, func() bool {
			status := g.machine.GetStatus()
			wasSalvaging = wasSalvaging || status.SalvageCount > 0
			return status.IsInSync && hasParts()
		})
		cancel()
		switch confirmedAt = time.Now(); {
		case waitError == nil && !wasSalvaging:
			return g.startAppliedSync()(ctx)
		case ctx.Err() != nil || g.tasks.ctx.Err() != nil:
			g.readState(func() { hasParts() })
			return errcode.New(errcode.Unfinished, "replica %s is not in sync: %w", h.node.Name, cmp.Or(err, waitError))
		}
	}
}
