package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/cores"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/diskbudget"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
	"lodestone.example/lodestone.git/internal/replica/partstore"
	"lodestone.example/lodestone.git/internal/replica/recovery"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// digestTimeout bounds the reads of the registry in one GetStatus.
const digestTimeout = 3 * time.Second

const (
	// listingTimeout bounds the wait of one GetStatus for a stalled disk, and maxParallelListings the threads that wait longer.
	listingTimeout      = time.Second
	maxParallelListings = 16
)

// PartInfo describes one part file.
type PartInfo struct {
	Name         string
	PartitionID  string
	Path         string // Of the file, or of its pack.
	MinBlock     uint64
	MaxBlock     uint64
	Level        uint32
	RowCount     uint64
	AttemptIDSum uint64
	Active       bool
	File         *part.File
	deletes      *part.Deletes
}

// CountStoredRows returns RowCount without the rows that a delete has removed from the file. It can read the footer.
func (p PartInfo) CountStoredRows() uint64 {
	if rowCount, err := p.deletes.CountStoredRows(p.File); err == nil {
		return rowCount
	}
	return p.RowCount
}

// DetachedPart describes a part that reads do not see.
type DetachedPart struct {
	Name        string
	PartitionID string
	Reason      string // Empty for a part of a partition that a user has detached.
	Path        string
	SizeBytes   uint64
}

// GetStatus describes the selected groups, in order of table UUID.
func (h *Host) GetStatus(ctx context.Context, request shard.StatusRequest) []shard.GroupStatus {
	ctx, cancel := context.WithTimeout(ctx, digestTimeout)
	defer cancel()
	tables := []string{request.Table}
	if request.Table == "" {
		tables = h.ListGroups()
	}
	var statuses []shard.GroupStatus
	isDiskStalled := false
	for _, table := range tables {
		g := h.findGroup(table)
		if g == nil {
			continue
		}
		var status shard.GroupStatus
		holdsLostRows := false
		g.readState(func() { status, holdsLostRows = g.getStatus(request), g.machine.HoldsLostRows() })
		if !isDiskStalled {
			status.UnresolvedSalvageCount, isDiskStalled = g.countUnresolvedFiles()
			status.LacksHeldInserts = holdsLostRows && status.UnresolvedSalvageCount > 0
		}
		if isDiskStalled {
			status.StorageError = fmt.Sprintf("the listing of a directory has taken over %v", listingTimeout)
		}
		if request.WithRegistryDigest {
			var err error
			if status.RegistryDigest, err = g.readRegistryDigest(ctx); err != nil {
				status.RegistryError = err.Error()
			}
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// countUnresolvedFiles lists the detached directory in another goroutine, so that a stalled disk blocks no status.
func (g *group) countUnresolvedFiles() (fileCount int, isStalled bool) {
	result, timeout := make(chan int, 1), time.After(listingTimeout)
	select {
	case g.host.listingSlots <- struct{}{}:
	case <-timeout:
		return 0, true
	}
	cores.Go(func() {
		result <- g.salvager.CountHeldFiles()
		<-g.host.listingSlots
	})
	select {
	case fileCount = <-result:
		return fileCount, false
	case <-timeout:
		return 0, true
	}
}

func (g *group) getStatus(request shard.StatusRequest) shard.GroupStatus {
	h, machine, state, files := g.host, g.machine.GetStatus(), g.machine.Manifest(), g.machine.Inventory()
	status := shard.GroupStatus{
		Group: g.id, Node: h.node.Name, State: machine.State.String(), IsLeader: machine.IsLeader, IsInSync: machine.IsInSync,
		IsReadOnly: machine.Reason != "", Reason: machine.Reason, WaitingFor: replication.ListNames(h.names, machine.WaitingFor),
		RegistryPath: etcdstore.GetGroupPrefix(h.config.Topology.GetRegistryName(), g.id), RegistryError: machine.RegistryError,
		Version: state.Version, LastIndex: machine.LastIndex, AppliedIndex: state.Index(), LeaderIndex: machine.LeaderIndex,
		ActiveReplicaCount: machine.ActiveCount, SalvageCount: machine.SalvageCount,
		FetchedBytes: g.fetchedBytes.Load(), InsertedRowCount: g.insertedRowCount.Load(), DiskError: machine.DiskError,
		PartLimitError: g.machine.DescribePartLimit(), AreMergesBehind: g.machine.AreMergesBehind(),
	}
	g.addStreamProblems(&status)
	status.WorkFailures = g.listWorkFailures(machine.IsInSync)
	if machine.Leader >= 0 {
		status.Leader = h.names[machine.Leader]
	}
	if err := h.config.PartCache.CheckReads(); err != nil {
		status.PartReadError = err.Error()
	}
	if err := g.salvager.GetError(); err != nil {
		status.SalvageError = err.Error()
	}
	if !machine.IsInSync {
		status.Delay = time.Since(g.inSyncAt)
	}
	totals := files.GetTotals()
	status.PartCount, status.UnmergedPartCount, status.MaxPartsInPartition = totals.FileCount, totals.UnmergedCount, files.GetLargestFileCount()
	status.RowCount, status.HeldRowCount, status.SizeBytes = totals.RowCount, totals.HeldRowCount, totals.SizeBytes
	status.Queues, status.Rejected = g.listQueues(), totals.Rejected
	for missing := range files.IterateMissing {
		status.MissingPartCount, status.MissingBytes = status.MissingPartCount+1, status.MissingBytes+missing.SizeBytes
	}
	for _, job := range files.ListMerges() {
		if !manifest.SelectsPartition(request.MergePartition, job.Target.Partition) {
			continue
		}
		status.PendingMergeCount++
		if failed := g.activities.mergeFailures[job.Target]; failed.count > 1 {
			status.MergeFailureCount += failed.count - 1
			status.MergeError = fmt.Sprintf("partition ID %s: %s", job.Target.Partition, failed.message)
		}
	}
	return status
}

// CheckStamps sets StampProblem in the statuses of leaders. A leader itself notices a wrong stamp only at a later check.
func (h *Host) CheckStamps(ctx context.Context, statuses []shard.GroupStatus) error {
	var leaders []*shard.GroupStatus
	var groups []manifest.GroupID
	for index := range statuses {
		if status := &statuses[index]; status.IsLeader {
			leaders, groups = append(leaders, status), append(groups, status.Group)
		}
	}
	heads, err := h.registry.ReadHeads(ctx, groups)
	for index, stored := range heads {
		if head, problem := registry.DecodeStampedHead(stored); problem != nil {
			leaders[index].StampProblem = problem.Error()
		} else if head.IsPartial { // The registry cannot replace the journals yet.
			leaders[index].StampProblem = registry.ErrPartial.Error()
		}
	}
	return err
}

// readRegistryDigest computes the digest from what the registry holds.
func (g *group) readRegistryDigest(ctx context.Context) (string, error) {
	image, err := g.host.registry.ReadImage(ctx, g.id)
	if err != nil {
		return "", err
	}
	state, err := image.GetManifest()
	if err != nil {
		return "", err
	}
	return state.GetDigest().String(), nil
}

// IsLeader reports whether this node leads its group of the table.
func (h *Host) IsLeader(tableUUID string) (isLeader bool) {
	if g := h.findGroup(tableUUID); g != nil {
		g.readState(func() { isLeader = g.machine.GetStatus().IsLeader })
	}
	return isLeader
}

// FindUnrecordedLoss is that method of this node's replication.Group for the table.
func (h *Host) FindUnrecordedLoss(tableUUID string) (position manifest.Position, isNeeded bool) {
	if g := h.findGroup(tableUUID); g != nil {
		g.readState(func() { position, isNeeded = g.machine.FindUnrecordedLoss() })
	}
	return position, isNeeded
}

// ListParts returns the part files of a table, except those of detached partitions. The files that only running
// queries retain are inactive.
func (h *Host) ListParts(tableUUID string) []PartInfo { return h.ListPartitionParts(tableUUID, "") }

// ListPartitionParts is ListParts for one partition, or for all if partitionID is empty.
func (h *Host) ListPartitionParts(tableUUID, partitionID string) []PartInfo {
	return h.listParts(tableUUID, partitionID, false)
}

func (h *Host) listParts(tableUUID, partitionID string, isDetached bool) []PartInfo {
	g := h.findGroup(tableUUID)
	if g == nil {
		return nil
	}
	var parts []PartInfo
	g.runLocked(func() {
		retained := g.files.PinRetained()
		defer g.files.Unpin(retained)
		files := g.machine.Inventory().ListPartitionFiles(partitionID)
		if partitionID == "" || g.table != nil && g.table.Replacements.Shown != nil {
			files = g.machine.Inventory().ListFiles()
		}
		files = slices.DeleteFunc(append(files, retained...), func(file inventory.File) bool {
			expected := g.machine.Manifest().Partitions[file.Partition]
			return isDetached != (expected != nil && file.Max <= expected.DetachedThrough) || !manifest.SelectsPartition(partitionID, file.Partition) || g.isHiddenCopy(file.Partition) ||
				!isDetached && manifest.IsQueuePartition(file.Partition)
		})
		parts = make([]PartInfo, len(files))
		deletes := g.createDeletes(g.table)
		for index, file := range files {
			parts[index] = PartInfo{
				PartitionID: file.Partition, MinBlock: file.Min, MaxBlock: file.Max,
				Level: file.Level, RowCount: file.RowCount, AttemptIDSum: file.AttemptIDSum, Active: g.isServed(file), File: g.files.GetHandle(file), deletes: deletes,
			}
		}
	})
	for index := range parts { // Inserts wait for the mutex, and formatting takes longer than the listing.
		info := &parts[index]
		info.Name = manifest.Part{Min: info.MinBlock, Max: info.MaxBlock, Level: info.Level}.GetName(info.PartitionID)
		info.PartitionID = manifest.TrimCopyPrefix(info.PartitionID)
		info.Path = g.files.GetStoredPath(info.File.Path())
	}
	return parts
}

func (g *group) isServed(file inventory.File) bool {
	served, _ := g.machine.Inventory().GetServed(file.Partition)
	index, found := slices.BinarySearchFunc(served, file.Min, func(other inventory.File, minBlock uint64) int { return cmp.Compare(other.Min, minBlock) })
	return found && served[index] == file
}

// ListDetachedParts returns the parts of detached partitions, the files that the replica has detached, and those
// that wait for salvage.
func (h *Host) ListDetachedParts(tableUUID string) []DetachedPart {
	g := h.findGroup(tableUUID)
	if g == nil {
		return nil
	}
	var parts []DetachedPart
	for _, info := range h.listParts(tableUUID, "", true) {
		parts = append(parts, DetachedPart{Name: info.Name, PartitionID: info.PartitionID, Path: info.Path, SizeBytes: info.File.GetSize()})
	}
	for _, directory := range []string{partstore.DetachedDirectory, partstore.SalvageDirectory} {
		for _, name := range g.files.ListDirectory(directory) {
			path := g.files.GetPath(directory, name)
			reason, fileName, _ := strings.Cut(name, "_")
			if directory == partstore.SalvageDirectory {
				reason = recovery.ReasonPending
			}
			partitionID, _, _ := strings.Cut(fileName, "_")
			partName, _, _ := strings.Cut(name, ".")
			parts = append(parts, DetachedPart{Name: partName, PartitionID: partitionID, Reason: reason, Path: path, SizeBytes: g.files.CreateHandle(path, inventory.File{}).GetSize()})
		}
	}
	return parts
}

// GetDiskUsage describes the file system of the data directory.
func (h *Host) GetDiskUsage() (vfs.DiskUsage, error) {
	return h.config.FS.GetDiskUsage(h.config.DataDirectory)
}

// GetDiskBudget returns the budget of the data directory.
func (h *Host) GetDiskBudget() *diskbudget.Budget { return h.budget }

// IsDiskStalled reports whether a write to the journal is taking seconds. It takes no lock.
func (h *Host) IsDiskStalled() bool { return h.journal.IsStalled() }
