package ddl

import (
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// The offsets of a Kafka view belong to its target, under the names of its group and its topic. They outlive the view and
// the Kafka table, so a user can drop and create both to change them.

// KafkaTopic is the topic that a group reads into a table, as it was when it was first read.
type KafkaTopic struct {
	ID string `json:"id,omitempty"` // Empty after SYSTEM RESET KAFKA TOPIC.
	// StartOffsets has the first offset to read in each partition. A later partition starts at 0.
	StartOffsets []int64 `json:"start_offsets,omitempty"`
	// StartTags has a schema.StreamRange.Tag for each of StartOffsets: the epoch of the group's commit, or else that of the leader
	// that has listed the offset. It needs clusterformat.Version5.
	StartTags []uint32 `json:"start_tags,omitempty"`
	KafkaPositions
}

// MakeKafkaTopicKey returns a key of Table.KafkaTopics. A topic name has no slash.
func MakeKafkaTopicKey(groupName, topicName string) string { return groupName + "/" + topicName }

// RecordKafkaTopic is the statement with which a consumer adds an element to Table.KafkaTopics, unless it has an ID.
type RecordKafkaTopic struct {
	sql.Options
	TargetUUID, Key string
	Topic           KafkaTopic
	// IsReset says that Topic was computed for an element without an ID.
	IsReset bool
}

// The virtual columns of a Kafka table.
const (
	KafkaTopicColumn           = "_topic"
	KafkaPartitionColumn       = "_partition"
	KafkaOffsetColumn          = "_offset"
	KafkaKeyColumn             = "_key"
	KafkaTimestampColumn       = "_timestamp"
	KafkaTimestampMillisColumn = "_timestamp_ms"
	KafkaHeaderNamesColumn     = "_headers.name"
	KafkaHeaderValuesColumn    = "_headers.value"
	KafkaErrorColumn           = "_error"
	KafkaRawMessageColumn      = "_raw_message"
)

// AddVirtualColumns returns table with the columns that its views can also read. As MATERIALIZED columns, they are not part of *.
func AddVirtualColumns(table *schema.Table) *schema.Table {
	if table.Engine != schema.KafkaEngine {
		return table
	}
	declarations := [][2]string{
		{KafkaTopicColumn, "LowCardinality(String)"}, {KafkaPartitionColumn, "UInt64"}, {KafkaOffsetColumn, "UInt64"}, {KafkaKeyColumn, "String"},
		{KafkaTimestampColumn, "Nullable(DateTime)"}, {KafkaTimestampMillisColumn, "Nullable(DateTime64(3))"},
		{KafkaHeaderNamesColumn, "Array(String)"}, {KafkaHeaderValuesColumn, "Array(String)"},
	}
	if kafka, _ := (&Table{Definition: table}).ParseKafkaSettings(); kafka.KeepsBadMessages { // CREATE has checked the settings.
		declarations = append(declarations, [2]string{KafkaErrorColumn, "String"}, [2]string{KafkaRawMessageColumn, "String"})
	}
	extended := *table
	extended.Columns = slices.Clone(table.Columns)
	for _, declaration := range declarations {
		if t, err := column.ParseType(declaration[1]); err == nil && table.FindColumn(declaration[0]) == nil {
			extended.Columns = append(extended.Columns, schema.Column{Name: declaration[0], Type: t, DefaultKind: schema.Materialized})
		}
	}
	return &extended
}

// listKafkaTopicKeys returns nil unless table is a Kafka table.
func listKafkaTopicKeys(table *schema.Table) []string {
	if table.Engine != schema.KafkaEngine {
		return nil
	}
	kafka, _ := (&Table{Definition: table}).ParseKafkaSettings() // CREATE has checked the settings.
	return column.MapSlice(kafka.Topics, func(topic string) string { return MakeKafkaTopicKey(kafka.GroupName, topic) })
}

// checkKafkaConsumers refuses a view that would share its offsets with another, so that each got only some of the messages.
func (p *planner) checkKafkaConsumers(source, target *schema.Table) error {
	for _, other := range p.state.ListViewsTo(target.UUID) {
		for _, key := range listKafkaTopicKeys(p.state.FindTableByUUID(other.View.SourceUUID).Definition) {
			if slices.Contains(listKafkaTopicKeys(source), key) {
				return errcode.New(errcode.BadArguments, "the view %s already reads that topic into %s with the same kafka_group_name, "+
					"under which the table keeps its offsets; use a Kafka table with another group name", GetName(other), GetName(target))
			}
		}
	}
	return nil
}

func (p *planner) recordKafkaTopic(statement *RecordKafkaTopic) error {
	target := p.state.FindTableByUUID(statement.TargetUUID)
	if target == nil {
		return errcode.New(errcode.UnknownTable, "the table with the UUID %s does not exist", statement.TargetUUID)
	}
	if topic, isKnown := target.KafkaTopics[statement.Key]; topic.ID == "" && isKnown == statement.IsReset {
		target = target.clone()
		target.setKafkaTopic(statement.Key, statement.Topic)
		p.change.Tables = []*Table{target}
		p.describeEffect("(%s reads the Kafka topic %s with the ID %s)", GetName(target.Definition), statement.Key, statement.Topic.ID)
	}
	return nil
}

func (t *Table) setKafkaTopic(key string, topic KafkaTopic) {
	topics := map[string]KafkaTopic{}
	maps.Copy(topics, t.KafkaTopics)
	topics[key], t.KafkaTopics = topic, topics
}

// controlKafkaTable plans SYSTEM STOP and START KAFKA CONSUMERS, and SYSTEM RESET KAFKA TOPIC.
func (p *planner) controlKafkaTable(statement *sql.SystemKafka) error {
	table, err := p.state.GetTable(Qualify(statement.Table, p.Database))
	if err != nil {
		return err
	}
	name := GetName(table.Definition)
	if table.Definition.Engine != schema.KafkaEngine {
		return errcode.New(errcode.BadArguments, "%s is not a Kafka table", name)
	}
	p.describeEffect("SYSTEM %s %s %s", statement.Kind, name, statement.TopicID)
	if statement.Kind != sql.ResetKafkaTopic {
		stopped := table.clone()
		stopped.IsStopped = statement.Kind == sql.StopKafkaConsumers
		return p.putInputTable(stopped, table.Definition)
	}
	for _, view := range p.state.ListViewsFrom(table.Definition.UUID) {
		for _, key := range listKafkaTopicKeys(table.Definition) {
			if id := p.state.FindTableByUUID(view.View.TargetUUID).KafkaTopics[key].ID; id != "" && id == statement.TopicID {
				p.fenceTable(view.View.TargetUUID).setKafkaTopic(key, KafkaTopic{})
			}
		}
	}
	if p.change.Tables == nil {
		return errcode.New(errcode.BadArguments, "no view of %s reads a topic with the ID %.100q; system.kafka_consumers has the statement to run", name, statement.TopicID)
	}
	return nil
}
