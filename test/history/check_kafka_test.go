package history

import "testing"

func TestCheckKafka(t *testing.T) {
	batches := []KafkaBatch{
		{Operation: Operation{Outcome: Succeeded}, ID: 1, MessageCount: 3},
		{Operation: Operation{Outcome: Refused}, ID: 2, MessageCount: 1},
		{Operation: Operation{Outcome: Unknown}, ID: 3, MessageCount: 1},
	}
	earlier := KafkaRead{Operation: Operation{Start: 10, End: 11, Outcome: Succeeded}, Messages: map[uint64]uint64{1: 0b1}}
	fork := []DataLossFault{{Kind: AssumeLost, Start: 5, DamageTime: 15}}
	void, earlierVoid := []DataLossFault{buildVoidAt(5, kafkaTableName, 1)}, []DataLossFault{buildVoidAt(0, kafkaTableName, 1)}
	for name, test := range map[string]struct {
		read          KafkaRead
		faults        []DataLossFault
		expectedCount int
	}{
		"lagging":               {read: KafkaRead{Messages: map[uint64]uint64{1: 0b11}}},
		"complete":              {read: KafkaRead{Messages: map[uint64]uint64{1: 0b111}, IsFinal: true}},
		"unknown and present":   {read: KafkaRead{Messages: map[uint64]uint64{1: 0b111, 3: 0b1}, IsFinal: true}},
		"later batches":         {read: KafkaRead{FirstBatch: 2}},
		"repeated":              {read: KafkaRead{Messages: map[uint64]uint64{1: 0b1}, Repeated: []uint64{1}}, expectedCount: 1},
		"aborted":               {read: KafkaRead{Messages: map[uint64]uint64{1: 0b1, 2: 0b1}}, expectedCount: 1},
		"never sent":            {read: KafkaRead{Messages: map[uint64]uint64{1: 0b1001}}, expectedCount: 1},
		"vanished":              {read: KafkaRead{Messages: map[uint64]uint64{1: 0b10}}, expectedCount: 1},
		"fork":                  {faults: fork},
		"fork and final read":   {read: KafkaRead{IsFinal: true}, faults: fork, expectedCount: 1},
		"voided":                {read: KafkaRead{Messages: map[uint64]uint64{1: 0b110}, IsFinal: true}, faults: void},
		"vanished after a void": {read: KafkaRead{Messages: map[uint64]uint64{1: 0b110}}, faults: earlierVoid, expectedCount: 1},
		"more lost than voided": {read: KafkaRead{Messages: map[uint64]uint64{1: 0b100}, IsFinal: true}, faults: void, expectedCount: 1},
	} {
		test.read.Operation = Operation{Start: 20, End: 21, Outcome: Succeeded}
		violations := checkKafka(&History{KafkaBatches: batches, KafkaReads: []KafkaRead{earlier, test.read}, DataLossFaults: test.faults})
		if len(violations) != test.expectedCount {
			t.Errorf("%s: violations %v, expected %d", name, violations, test.expectedCount)
		}
	}
}

// One message is voided, and a read during that disaster has all three. Two concurrent reads follow.
func TestVoidBoundsVanishedMessagesOfAllReads(t *testing.T) {
	for name, test := range map[string]struct {
		laterMessages [2]uint64
		expectedCount int
	}{
		"both lack one":      {[2]uint64{0b110, 0b110}, 0},
		"one lacks one":      {[2]uint64{0b110, 0b111}, 0},
		"one lacks two":      {[2]uint64{0b100, 0b111}, 1},
		"each lacks another": {[2]uint64{0b011, 0b110}, 1},
	} {
		history := History{
			DataLossFaults: []DataLossFault{buildVoidAt(5, kafkaTableName, 1)},
			KafkaBatches:   []KafkaBatch{{Operation: succeedAt(0), ID: 1, MessageCount: 3}},
			KafkaReads: []KafkaRead{
				{Operation: succeedAt(10), Messages: map[uint64]uint64{1: 0b111}},
				{Operation: succeedAt(20), Messages: map[uint64]uint64{1: test.laterMessages[0]}},
				{Operation: succeedAt(20), Messages: map[uint64]uint64{1: test.laterMessages[1]}},
			},
		}
		if violations := checkKafka(&history); len(violations) != test.expectedCount {
			t.Errorf("%s: violations %v, expected %d", name, violations, test.expectedCount)
		}
	}
}
