package history

import (
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestCheckStreams(t *testing.T) {
	at := func(start time.Duration, outcome Outcome) Operation {
		return Operation{Start: start, End: start + 1, Outcome: outcome}
	}
	saved := StreamAnswer{Operation: at(10, Succeeded), Sent: OffsetRange{0, 8}, Consumed: OffsetRange{0, 8}}
	refused := StreamAnswer{Operation: at(12, Refused), Sent: OffsetRange{8, 12}}
	unknown := StreamAnswer{Operation: at(12, Unknown), Sent: OffsetRange{8, 12}}
	falseOverlap := StreamAnswer{Operation: Operation{Start: 12, End: 13, Outcome: Refused, Code: errcode.DuplicateDataPart}, Sent: OffsetRange{6, 9}, Consumed: OffsetRange{6, 12}}
	refuseAsVoided := func(sent OffsetRange) StreamAnswer {
		return StreamAnswer{Operation: Operation{Start: 12, End: 13, Outcome: Refused, Code: errcode.BadArguments}, Sent: sent, Consumed: OffsetRange{sent.From, 8}}
	}
	refuseOverlap := func(sent OffsetRange, message string) StreamAnswer {
		answer := refuseAsVoided(sent)
		answer.Message = message
		return answer
	}
	fork := []DataLossFault{{Kind: AssumeLost, Start: 5, DamageTime: 15}}
	void, earlierVoid := []DataLossFault{buildVoidAt(5, streamTableName, 1, 0, 1)}, []DataLossFault{buildVoidAt(0, streamTableName, 1, 1)}
	for name, test := range map[string]struct {
		answer   StreamAnswer
		read     StreamRead
		faults   []DataLossFault
		expected Promise
	}{
		"complete":                    {answer: refused, read: StreamRead{EndOffset: 8}},
		"unknown and present":         {answer: unknown, read: StreamRead{EndOffset: 12}},
		"refused and present":         {answer: refused, read: StreamRead{EndOffset: 12}, expected: RefusedIsAbsent},
		"repeated":                    {read: StreamRead{EndOffset: 8, Repeated: []uint64{5}}, expected: OffsetIsStoredOnce},
		"absent":                      {read: StreamRead{EndOffset: 8, Absent: []uint64{5}}, expected: ConsumedIsPresent},
		"absent end":                  {read: StreamRead{EndOffset: 7}, expected: ConsumedIsPresent},
		"false overlap":               {answer: falseOverlap, read: StreamRead{EndOffset: 8}, expected: ConsumedIsPresent},
		"outdated resume":             {answer: StreamAnswer{Operation: at(12, Succeeded), EndOffset: 4}, read: StreamRead{EndOffset: 8}, expected: ConsumedIsPresent},
		"fork":                        {read: StreamRead{}, faults: fork},
		"fork and final read":         {read: StreamRead{IsFinal: true}, faults: fork, expected: ConsumedIsPresent},
		"voided":                      {read: StreamRead{EndOffset: 7, IsFinal: true}, faults: void},
		"voided batch":                {answer: refuseAsVoided(saved.Sent), read: StreamRead{EndOffset: 7}, faults: void},
		"voided batch without a void": {answer: refuseAsVoided(saved.Sent), read: StreamRead{EndOffset: 8}, expected: ErrorsAreRetryable},
		"voided batch never saved":    {answer: refuseAsVoided(OffsetRange{2, 8}), read: StreamRead{EndOffset: 7}, faults: void, expected: ErrorsAreRetryable},
		"voided overlap":              {answer: refuseOverlap(OffsetRange{2, 9}, "lost_from=2 and lost_to=8"), read: StreamRead{EndOffset: 7}, faults: void},
		"unsaved overlap":             {answer: refuseOverlap(OffsetRange{2, 9}, "lost_from=8 and lost_to=9"), read: StreamRead{EndOffset: 7}, faults: void, expected: ErrorsAreRetryable},
		"more lost than voided":       {read: StreamRead{EndOffset: 6}, faults: void, expected: ConsumedIsPresent},
		"lost in another partition":   {read: StreamRead{EndOffset: 8, Absent: []uint64{5}}, faults: void, expected: ConsumedIsPresent},
		"lost after a void":           {read: StreamRead{EndOffset: 7}, faults: earlierVoid, expected: ConsumedIsPresent},
		"refused after a void":        {answer: refuseAsVoided(saved.Sent), read: StreamRead{EndOffset: 8}, faults: earlierVoid, expected: ErrorsAreRetryable},
	} {
		test.read.Operation = at(20, Succeeded)
		violations := checkStreams(&History{StreamAnswers: []StreamAnswer{saved, test.answer}, StreamReads: []StreamRead{test.read}, DataLossFaults: test.faults})
		if len(violations) > 1 || len(violations) == 1 && violations[0].Promise != test.expected || len(violations) == 0 && test.expected != "" {
			t.Errorf("%s: violations %v, expected %q", name, violations, test.expected)
		}
	}
}

func TestVoidedRecordCountsForOneStream(t *testing.T) {
	history := History{DataLossFaults: []DataLossFault{buildVoidAt(5, streamTableName, 1, 1)}}
	for stream := range uint64(2) {
		history.StreamAnswers = append(history.StreamAnswers, StreamAnswer{Operation: succeedAt(10), Stream: stream, Sent: OffsetRange{0, 8}, Consumed: OffsetRange{0, 8}})
		history.StreamReads = append(history.StreamReads, StreamRead{Operation: succeedAt(20), Stream: stream, EndOffset: 7, IsFinal: true})
	}
	if violations := checkStreams(&history); len(violations) != 1 || violations[0].Promise != ReportIsTrue {
		t.Errorf("violations %v, expected %q", violations, ReportIsTrue)
	}
}

func TestVoidBoundsRecordsOfAllReads(t *testing.T) {
	for secondOffset, expectedCount := range map[uint64]int{5: 0, 6: 1} {
		history := History{
			DataLossFaults: []DataLossFault{buildVoidAt(5, streamTableName, 1, 5%streamPartitionCount, 6%streamPartitionCount)},
			StreamAnswers:  []StreamAnswer{{Operation: succeedAt(10), Sent: OffsetRange{0, 8}, Consumed: OffsetRange{0, 8}}},
			StreamReads:    []StreamRead{{Operation: succeedAt(20), EndOffset: 8, Absent: []uint64{5}}, {Operation: succeedAt(30), EndOffset: 8, Absent: []uint64{secondOffset}}},
		}
		if violations := checkStreams(&history); len(violations) != expectedCount {
			t.Errorf("the reads lack 5 and %d: violations %v, expected %d", secondOffset, violations, expectedCount)
		}
	}
}

func TestCopyOfStreamIsComparedAfterVoid(t *testing.T) {
	history := History{
		StreamAnswers:  []StreamAnswer{{Operation: succeedAt(10), Sent: OffsetRange{0, 8}}},
		DataLossFaults: []DataLossFault{buildVoidAt(5, streamTableName, 1, 1)},
	}
	for name, test := range map[string]struct {
		actual     []uint64
		isAccepted bool
	}{
		"whole": {[]uint64{4, 5, 6, 7}, true}, "voided": {[]uint64{4, 5, 6}, true}, "lost": {[]uint64{4, 5, 7}, false},
		"not consumed": {[]uint64{4, 5, 6, 8}, false}, "repeated": {[]uint64{4, 5, 6, 6}, false},
	} {
		if isAccepted := hasConsumedRecords(&history, 0, test.actual, []uint64{4, 5, 6, 7}, 20); isAccepted != test.isAccepted {
			t.Errorf("%s: accepted: %t, expected %t", name, isAccepted, test.isAccepted)
		}
	}
}

func TestRefusedBackupNeedsPauseOrPartialBatch(t *testing.T) {
	const paused, partial = "the streams are paused", `stream "s" has the partial batch [0, 8)`
	for name, test := range map[string]struct {
		kind                     DataLossKind
		table, message           string
		resumeStart, backupStart time.Duration
		isAccepted               bool
	}{
		"paused":                {AssumeLost, streamTableName, paused, 60, 50, true},
		"resumed too early":     {AssumeLost, streamTableName, paused, 25, 50, true},
		"resumed":               {AssumeLost, streamTableName, paused, 40, 50, false},
		"partial after resume":  {AssumeLost, streamTableName, partial, 40, 50, true},
		"before the command":    {AssumeLost, streamTableName, paused, 60, 15, false},
		"no flag":               {NoLoss, streamTableName, paused, 60, 50, false},
		"table without streams": {AssumeLost, deleteTableName, paused, 60, 50, false},
		"other cause":           {AssumeLost, streamTableName, "other", 60, 50, false},
	} {
		backup := Statement{Kind: CreateBackup, Text: "BACKUP TABLE d." + test.table + " TO Disk('a', 'b')",
			Operation: Operation{Start: test.backupStart, End: test.backupStart + 1, Outcome: Refused, Code: errcode.CannotBackupTable, Message: test.message}}
		resume := Statement{Operation: succeedAt(test.resumeStart), Kind: Maintenance, Text: "ALTER TABLE d." + streamTableName + " RESUME STREAMS"}
		history := History{Statements: []Statement{backup, resume}, DataLossFaults: []DataLossFault{{Kind: test.kind, Start: 10, CommandTime: 20, End: 30}}}
		if violations := Check(&history); (len(violations) == 0) != test.isAccepted {
			t.Errorf("%s: violations %v, expected acceptance: %t", name, violations, test.isAccepted)
		}
	}
}
