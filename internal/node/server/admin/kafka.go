package admin

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"lodestone.example/lodestone.git/internal/statements/kafka"
)

// KafkaStatus sums the partitions of one view of a Kafka table.
type KafkaStatus struct {
	View           string `json:"view"`
	PartitionCount int    `json:"partition_count"`
	// StateCounts counts the partitions by state. It lacks those of a shard whose leader does not answer.
	StateCounts map[string]int `json:"state_counts"`
	Lag         uint64         `json:"lag"` // In offsets.
	// SecondsToCurrent is that of the slowest partition. It is absent unless each is current, or has a shrinking lag.
	SecondsToCurrent *float64 `json:"seconds_to_current,omitempty"`
	// States and TimeToCurrent are StateCounts and SecondsToCurrent as text.
	States        string `json:"states"`
	TimeToCurrent string `json:"time_to_current"`
}

// evaluateKafka lowers the health for a partition that needs an operator, or that has failed for longer than a failover.
func (e *evaluator) evaluateKafka() {
	views := map[string][]kafka.Status{}
	for _, node := range e.topology.ListNodes() {
		isReported := map[[3]string]bool{} // All partitions of a broker fail alike.
		for _, status := range e.reports[node.Name].Kafka {
			views[status.View] = append(views[status.View], status)
			key := [3]string{status.View, status.Error, status.Action}
			if isReported[key] || status.State != kafka.StatePaused && status.FailureDuration < kafka.LastingFailureDuration {
				continue
			}
			isReported[key] = true
			subject := "the Kafka consumer"
			if status.Partition >= 0 {
				subject = fmt.Sprintf("partition %d of the topic %s", status.Partition, status.Topic)
			} else if status.Topic != "" {
				subject = "the topic " + status.Topic
			}
			e.addProblem(Problem{Health: Degraded, Table: status.View, Shards: []int{node.Shard},
				Description: fmt.Sprintf("%s is %s: %s", subject, status.State, status.Error), Action: status.Action})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(views)) {
		e.status.Kafka = append(e.status.Kafka, sumKafkaStatuses(views[name]))
	}
}

func sumKafkaStatuses(statuses []kafka.Status) KafkaStatus {
	type partitionKey struct {
		topic  string
		number int32
	}
	sum := KafkaStatus{View: statuses[0].View, StateCounts: map[string]int{}, TimeToCurrent: "unknown"}
	// Two shards report a partition while the one that it has moved from fills a gap. The slower one counts.
	partitions, seconds := map[partitionKey]kafka.Status{}, 0.0
	for _, status := range statuses {
		if sum.PartitionCount = max(sum.PartitionCount, status.PartitionCount); seconds >= 0 && status.SecondsToCurrent >= 0 {
			seconds = max(seconds, status.SecondsToCurrent)
		} else {
			seconds = -1
		}
		key := partitionKey{status.Topic, status.Partition}
		if other, isRepeated := partitions[key]; status.Partition >= 0 && (!isRepeated || status.Offset < other.Offset) {
			partitions[key] = status
		}
	}
	for _, status := range partitions {
		sum.StateCounts[status.State]++
		sum.Lag += status.GetLag()
	}
	sum.States = fmt.Sprintf("%d of %d %s", sum.StateCounts[kafka.StateCurrent], sum.PartitionCount, kafka.StateCurrent)
	for _, state := range slices.Sorted(maps.Keys(sum.StateCounts)) {
		if state != kafka.StateCurrent {
			sum.States += fmt.Sprintf(", %d %s", sum.StateCounts[state], state)
		}
	}
	if missingCount := sum.PartitionCount - len(partitions); missingCount > 0 {
		sum.States += fmt.Sprintf(", %d without a consumer", missingCount)
	} else if seconds >= 0 {
		sum.SecondsToCurrent, sum.TimeToCurrent = &seconds, fmt.Sprintf("%.0f s", seconds)
	}
	return sum
}

type kafkaMetric struct {
	description *prometheus.Desc
	valueType   prometheus.ValueType
	getValue    func(*kafka.Status) float64 // A negative one is omitted.
}

func newKafkaMetric(name, help string, valueType prometheus.ValueType, getValue func(*kafka.Status) float64) kafkaMetric {
	return kafkaMetric{prometheus.NewDesc("lodestone_kafka_"+name, help, []string{"view", "topic", "partition"}, nil), valueType, getValue}
}

var kafkaMetrics = []kafkaMetric{
	newKafkaMetric("lag_messages", "Offsets of the partition that are not stored yet.", prometheus.GaugeValue,
		func(s *kafka.Status) float64 { return float64(s.GetLag()) }),
	newKafkaMetric("seconds_to_current", "Estimated time until the lag is gone. Absent unless it shrinks.", prometheus.GaugeValue,
		func(s *kafka.Status) float64 { return s.SecondsToCurrent }),
	newKafkaMetric("paused", "1 if the partition needs an operator. Partition -1 is a whole topic.", prometheus.GaugeValue,
		func(s *kafka.Status) float64 { return convertFlag(s.State == kafka.StatePaused) }),
	newKafkaMetric("failing", "1 if the last attempt has failed, and is retried.", prometheus.GaugeValue,
		func(s *kafka.Status) float64 { return convertFlag(s.State == kafka.StateFailing) }),
	newKafkaMetric("messages_total", "Messages whose offsets this node has stored.", prometheus.CounterValue,
		func(s *kafka.Status) float64 { return float64(s.MessageCount) }),
	newKafkaMetric("bad_messages_total", "Messages that have reached a view with _error.", prometheus.CounterValue,
		func(s *kafka.Status) float64 { return float64(s.BadCount) }),
}

func collectKafkaMetrics(statuses []kafka.Status, metrics chan<- prometheus.Metric) {
	for _, status := range statuses {
		for _, m := range kafkaMetrics {
			value := m.getValue(&status)
			metric, err := prometheus.NewConstMetric(m.description, m.valueType, value, status.View, status.Topic, strconv.Itoa(int(status.Partition)))
			if err == nil && value >= 0 {
				metrics <- metric
			}
		}
	}
}
