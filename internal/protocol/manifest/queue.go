package manifest

import (
	"slices"
	"strconv"
	"strings"
)

// The partitions of the insert queue, whose rules package insertqueue has. No partition key gives an ID with these prefixes.
const (
	queuedPrefix = "queued-"
	// RejectedPartitions is the prefix of the rejected inserts. An operation with this ID applies to all of them.
	RejectedPartitions = "rejected"
	rejectedPrefix     = RejectedPartitions + "-"
)

// MakeQueuedPartition returns the ID under which rows of the partition targetID wait for the shard home.
func MakeQueuedPartition(home int, targetID string) string {
	return queuedPrefix + strconv.Itoa(home) + "-" + targetID
}

// MakeRejectedPartition returns the ID under which rows of the partition targetID stay after their home has refused them.
func MakeRejectedPartition(targetID string) string { return rejectedPrefix + targetID }

// GetQueuedHome returns the home in an ID from MakeQueuedPartition, or 0 for any other ID.
func GetQueuedHome(id string) int {
	rest, isQueued := strings.CutPrefix(id, queuedPrefix)
	if !isQueued {
		return 0
	}
	number, _, _ := strings.Cut(rest, "-")
	home, _ := strconv.Atoi(number)
	return home
}

// IsRejectedPartition reports whether id is from MakeRejectedPartition.
func IsRejectedPartition(id string) bool { return strings.HasPrefix(id, rejectedPrefix) }

// IsQueuePartition reports whether id has queued or rejected inserts. Such a partition is neither read nor merged.
func IsQueuePartition(id string) bool {
	return strings.HasPrefix(id, queuedPrefix) || IsRejectedPartition(id)
}

// GetTargetPartition returns the ID that the partition key gives the rows of the partition id.
func GetTargetPartition(id string) string {
	if rest, isQueued := strings.CutPrefix(id, queuedPrefix); isQueued {
		_, targetID, _ := strings.Cut(rest, "-")
		return targetID
	}
	return TrimCopyPrefix(strings.TrimPrefix(id, rejectedPrefix))
}

// CoversPartition reports whether an operation on the partition operationID applies to the partition id.
func CoversPartition(operationID, id string) bool {
	return operationID == "" || operationID == id || operationID == GetTargetPartition(id) || operationID == RejectedPartitions && IsRejectedPartition(id)
}

// applyToDerivedPartitions applies operation to the queued, rejected and copied rows of its partition, and returns the partitions that it changed.
func (m *Manifest) applyToDerivedPartitions(operation PartitionOperation) (changed []string) {
	for id, partition := range m.Partitions {
		if operation.Partition != "" && operation.Partition != id && operation.AffectsRows(id) {
			partition.applyOperation(operation.Kind, m.Index())
			changed = append(changed, id)
		}
	}
	slices.Sort(changed)
	return changed
}

// Delivery is a position of another shard that includes the queued inserts which this shard has delivered there. It only tells a read
// that it must be repeated, and no row depends on it, so a fork of either shard needs no repair.
type Delivery struct {
	_        struct{} `cbor:",toarray"`
	Shard    int
	Position Position
}

// AddDeliveries returns the higher position of each shard in current and added, by shard. It modifies neither.
func AddDeliveries(current, added []Delivery) []Delivery {
	sorted := slices.Concat(current, added)
	slices.SortFunc(sorted, func(a, b Delivery) int {
		if a.Shard != b.Shard {
			return a.Shard - b.Shard
		}
		return b.Position.Compare(a.Position)
	})
	return slices.CompactFunc(sorted, func(a, b Delivery) bool { return a.Shard == b.Shard })
}

// Dequeue removes queued parts whose inserts are delivered or rejected.
type Dequeue struct {
	Parts      []Range    `cbor:"1,keyasint"`
	Deliveries []Delivery `cbor:"2,keyasint,omitempty"`
}

func (m *Manifest) applyDequeue(dequeue *Dequeue) (changed []string) {
	m.Deliveries = AddDeliveries(m.Deliveries, dequeue.Deliveries)
	return m.applyDrop(dequeue.Parts, false)
}

// Amount is the size of some parts.
type Amount struct {
	PartCount int    `json:"part_count"`
	RowCount  uint64 `json:"row_count"`
	SizeBytes uint64 `json:"size_bytes"`
}
