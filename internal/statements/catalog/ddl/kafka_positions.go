package ddl

import (
	"fmt"
	"maps"
	"regexp"
	"strings"

	"github.com/zeebo/xxh3"
)

// KafkaAnchor gives a leader epoch to an offset that follows no stored batch: a start offset, or that of SKIP STREAM.
type KafkaAnchor struct {
	Offset uint64 `json:"offset"`
	Tag    uint32 `json:"tag"` // A schema.StreamRange.Tag.
}

// KafkaTruncation pauses a partition at Offset until a SKIP STREAM to that offset or beyond, whatever the log has later.
type KafkaTruncation struct {
	Offset uint64 `json:"offset"`
	// EndOffset is the first offset that is known to be gone from the log.
	EndOffset uint64 `json:"end_offset"`
}

// KafkaPositions is what the consumers have learned about the logs of a topic, by partition. It needs clusterformat.Version5.
type KafkaPositions struct {
	Anchors     map[int32]KafkaAnchor     `json:"anchors,omitempty"`
	Truncations map[int32]KafkaTruncation `json:"truncations,omitempty"`
}

// Merge returns p with the elements of newer. It changes neither.
func (p KafkaPositions) Merge(newer KafkaPositions) KafkaPositions {
	return KafkaPositions{Anchors: mergeMaps(p.Anchors, newer.Anchors), Truncations: mergeMaps(p.Truncations, newer.Truncations)}
}

// Subtract returns p without the elements that other also has. It changes neither.
func (p KafkaPositions) Subtract(other KafkaPositions) KafkaPositions {
	p = p.Merge(KafkaPositions{})
	maps.DeleteFunc(p.Anchors, func(partition int32, anchor KafkaAnchor) bool { return other.Anchors[partition] == anchor })
	maps.DeleteFunc(p.Truncations, func(partition int32, truncation KafkaTruncation) bool {
		return other.Truncations[partition] == truncation
	})
	return p
}

// remove returns p without the selected elements. It does not change p.
func (p KafkaPositions) remove(isSelected func(partition int32, offset uint64) bool) KafkaPositions {
	p = p.Merge(KafkaPositions{})
	maps.DeleteFunc(p.Anchors, func(partition int32, anchor KafkaAnchor) bool { return isSelected(partition, anchor.Offset) })
	maps.DeleteFunc(p.Truncations, func(partition int32, truncation KafkaTruncation) bool {
		return isSelected(partition, truncation.Offset)
	})
	return p
}

// IsEmpty reports whether p has no element.
func (p KafkaPositions) IsEmpty() bool { return len(p.Anchors)+len(p.Truncations) == 0 }

func mergeMaps[Value any](older, newer map[int32]Value) map[int32]Value {
	merged := map[int32]Value{}
	maps.Copy(merged, older)
	maps.Copy(merged, newer)
	return merged
}

// MakeKafkaStreamName must never change. It ends with the partition, so that the partitions of a topic take the shards in turn.
func MakeKafkaStreamName(topicKey, topicID string, partition int32) string {
	return fmt.Sprintf("kafka/%.150s/%s/%016x/%d", topicKey[strings.LastIndexByte(topicKey, '/')+1:], topicID, xxh3.HashString(topicKey), partition)
}

var kafkaStreamNamePattern = regexp.MustCompile(`^kafka/[^/]*/.*/[0-9a-f]{16}/[0-9]+$`)

// IsKafkaStreamName reports whether MakeKafkaStreamName can have returned name.
func IsKafkaStreamName(name string) bool { return kafkaStreamNamePattern.MatchString(name) }

// PlanKafkaPositions returns the change that adds positions, which a consumer of observed has found, to a topic of that table, or nil.
// It omits those that a later SKIP STREAM has accepted, and all if the topic is another by now.
func (s *State) PlanKafkaPositions(observed *Table, topicKey string, positions KafkaPositions) *Change {
	target := s.tablesByUUID[observed.Definition.UUID]
	if target == nil || target.KafkaTopics[topicKey].ID != observed.KafkaTopics[topicKey].ID {
		return nil
	}
	topic := target.KafkaTopics[topicKey]
	positions = positions.Subtract(topic.KafkaPositions).remove(func(partition int32, offset uint64) bool {
		name := MakeKafkaStreamName(topicKey, topic.ID, partition)
		skippedTo := target.Definition.Streams.Placements[name].SkippedTo
		return offset <= skippedTo && skippedTo != observed.Definition.Streams.Placements[name].SkippedTo
	})
	if positions.IsEmpty() {
		return nil
	}
	target, topic.KafkaPositions = target.clone(), topic.Merge(positions)
	target.setKafkaTopic(topicKey, topic)
	return &Change{
		Summary: fmt.Sprintf("(%s records %d leader epochs and %d truncations of the Kafka topic %s)",
			GetName(target.Definition), len(positions.Anchors), len(positions.Truncations), topicKey),
		Tables: []*Table{target},
	}
}

// removeKafkaPositions is the effect of SKIP STREAM: the operator accepts the log as it is below end. It reports whether t has changed.
func (t *Table) removeKafkaPositions(streamName string, end uint64) (hasChanged bool) {
	for key, topic := range t.KafkaTopics {
		kept := topic.remove(func(partition int32, offset uint64) bool {
			return offset <= end && MakeKafkaStreamName(key, topic.ID, partition) == streamName
		})
		if !topic.Subtract(kept).IsEmpty() {
			topic.KafkaPositions, hasChanged = kept, true
			t.setKafkaTopic(key, topic)
		}
	}
	return hasChanged
}
