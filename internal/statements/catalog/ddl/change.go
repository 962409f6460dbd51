package ddl

import (
	"bytes"
	"maps"
	"slices"
	"strconv"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const (
	// maximumChangeBytes bounds the records of one change, so that it fits in a registry transaction.
	maximumChangeBytes = 900 << 10
	// recentEntryCount is the number of entries whose UUID the catalog keeps.
	recentEntryCount = 64
	// The low counterBits of a catalog version count the entries. The others hold the time of the last statement.
	counterBits = 20
	counterMask = 1<<counterBits - 1
)

func measureRecords(records Records) (sizeBytes int) {
	for key, value := range records {
		sizeBytes += len(key) + len(value)
	}
	return sizeBytes
}

func getEntryKey(version uint64) string {
	return entryPrefix + strconv.FormatUint(version%recentEntryCount, 10)
}

func newChange(previousVersion, version uint64, update Records) *manifest.Change {
	change := &manifest.Change{PreviousVersion: previousVersion, Version: version, Puts: Records{}}
	for _, key := range slices.Sorted(maps.Keys(update)) {
		if value := update[key]; len(value) > 0 {
			change.Puts[key] = value
		} else {
			change.Deletes = append(change.Deletes, key)
		}
	}
	return change
}

// makeChange returns the catalog entry that follows s and applies update. now is zero unless it is a statement's.
//
// A wrong --assume-lost can fork the catalog, and nodes keep the copy with the higher version. The time in the
// version makes that the branch with the latest statement, and keeps two branches from sharing a version.
func (s *State) makeChange(update Records, entryUUID string, now time.Time) *manifest.Change {
	version := s.Version + 1
	version = max(version, getMilliseconds(now)<<counterBits|version&counterMask)
	update[versionKey], update[getEntryKey(version)] = encodeRecord(version), encodeRecord(entryUUID)
	return newChange(s.Version, version, update)
}

func getMilliseconds(now time.Time) uint64 {
	return uint64(min(max(now.UnixMilli(), 0), 1<<(63-counterBits)))
}

// Apply returns the state after change, which was planned on s.
func (s *State) Apply(change *manifest.Change) (*State, error) {
	records := ApplyUpdate(s.Records, change.Puts)
	for _, key := range change.Deletes {
		delete(records, key)
	}
	return Decode(records, s)
}

// Contains reports whether change, a result of Plan, is in the history of s. isKnown is false if s is too old
// or too new to tell.
func (s *State) Contains(change *manifest.Change) (contains, isKnown bool) {
	key := getEntryKey(change.Version)
	return bytes.Equal(s.Records[key], change.Puts[key]), s.Version > change.PreviousVersion && (s.Version-change.PreviousVersion)&counterMask <= recentEntryCount
}

// PlanAdoption returns the next change that fills the catalog group from newest, the highest final catalog among
// the nodes. The group is empty or has lost its newest entries; it is at groupVersion and holds current. A large
// catalog takes several changes, and only the last sets the version record. In a new cluster newest is empty.
func PlanAdoption(groupVersion uint64, current Records, newest *State) *manifest.Change {
	version := max(groupVersion, newest.Version) + 1
	update, sizeBytes := Records{versionKey: encodeRecord(version)}, 0
	for _, key := range slices.Sorted(maps.Keys(ApplyUpdate(current, newest.Records))) {
		value := newest.Records[key]
		if key == versionKey || bytes.Equal(current[key], value) {
			continue
		}
		if sizeBytes += len(key) + len(value); sizeBytes > maximumChangeBytes {
			update[versionKey] = nil
			break
		}
		update[key] = value
	}
	return newChange(groupVersion, version, update)
}

var groupOperations = map[OperationKind]manifest.Operation{
	DropPartition: manifest.DropPartition, DetachPartition: manifest.DetachPartition,
	AttachPartition: manifest.AttachPartition, StopMerges: manifest.StopMerges, StartMerges: manifest.StartMerges,
}

// PlanGroupChange returns the change that a group of the table must log next if it is at groupVersion, or nil.
// Only a group that has lost entries can be behind the pruned operations. The change skips them, and lists those
// that the group may have to repeat.
func (s *State) PlanGroupChange(tableUUID string, groupVersion uint64) *manifest.Change {
	table := s.FindTableByUUID(tableUUID)
	if table == nil || groupVersion >= table.Definition.Version {
		return nil
	}
	next := &Operation{Kind: SetDefinition, Definition: table.Definition}
	operations := s.operations[tableUUID]
	if index := slices.IndexFunc(operations, func(o *Operation) bool { return o.Definition.Version > groupVersion }); index >= 0 {
		next = operations[index]
	}
	change := newChange(groupVersion, next.Definition.Version, Records{manifest.SchemaRecord: encodeRecord(next.Definition)})
	change.Operations = []manifest.PartitionOperation{{Kind: groupOperations[next.Kind], Partition: next.PartitionID}}
	return change
}

func (t *Table) addRecentOperation(operation Operation) {
	if operation.Kind != SetDefinition {
		t.RecentOperations = append(slices.Clip(t.RecentOperations), RecentOperation{operation.Kind, operation.PartitionID, operation.Definition.Version})
	}
}

// GetGroupTable returns the table as its group in shard needs it.
func (t *Table) GetGroupTable(shard int) *manifest.Table {
	table := &manifest.Table{
		Version: t.Definition.Version, FenceVersion: t.Definition.FenceVersion, Definition: encodeRecord(t.Definition),
		OperationsAfter: t.RecentAfter, IsStarted: !slices.Contains(t.UnstartedShards, shard),
	}
	for _, recent := range t.RecentOperations {
		table.Operations = append(table.Operations, manifest.PartitionOperation{Version: recent.Version, Kind: groupOperations[recent.Kind], Partition: recent.PartitionID})
	}
	return table
}

// GetFinishedVersion returns the version of the table that every one of its groups is known to have logged.
func (s *State) GetFinishedVersion(table *Table) uint64 {
	if operations := s.operations[table.Definition.UUID]; operations != nil {
		return operations[0].PreviousVersion
	}
	return table.Definition.Version
}

// PlanPruning returns the catalog entry that removes finished operations and records started groups, or nil.
// groupVersions maps a table UUID to a version that is final in each of its groups, in the order of shards.
func (s *State) PlanPruning(groupVersions map[string][]uint64, entryUUID string) *manifest.Change {
	update := Records{}
	for _, uuid := range slices.Sorted(maps.Keys(groupVersions)) {
		table, versions := s.FindTableByUUID(uuid), groupVersions[uuid]
		if table == nil || len(versions) == 0 || measureRecords(update) > maximumChangeBytes/2 {
			continue
		}
		for _, operation := range s.operations[uuid] {
			if operation.Definition.Version <= slices.Min(versions) {
				update[getOperationKey(operation.Definition)] = nil
			}
		}
		updated := *table
		updated.UnstartedShards = slices.DeleteFunc(slices.Clone(table.UnstartedShards), func(shard int) bool { return versions[shard-1] > 0 })
		if len(updated.UnstartedShards) < len(table.UnstartedShards) {
			update[tablePrefix+uuid] = encodeRecord(updated)
		}
	}
	if len(update) == 0 {
		return nil
	}
	return s.makeChange(update, entryUUID, time.Time{})
}
