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
	fork := []DataLossFault{{Kind: AssumeLost, Start: 5, DamageTime: 15}}
	void := []DataLossFault{{Kind: VoidMissing, Restores: []TableRestore{{Table: "d." + streamTableName, Actual: RestoreResult{VoidedRowCount: 1}}}}}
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
		"more lost than voided":       {read: StreamRead{EndOffset: 6, IsFinal: true}, faults: void, expected: ReportIsTrue},
	} {
		test.read.Operation = at(20, Succeeded)
		violations := checkStreams(&History{StreamAnswers: []StreamAnswer{saved, test.answer}, StreamReads: []StreamRead{test.read}, DataLossFaults: test.faults})
		if len(violations) > 1 || len(violations) == 1 && violations[0].Promise != test.expected || len(violations) == 0 && test.expected != "" {
			t.Errorf("%s: violations %v, expected %q", name, violations, test.expected)
		}
	}
}
