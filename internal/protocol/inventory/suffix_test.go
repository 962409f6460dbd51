package inventory

import (
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

func TestSuffixCompletesHeldFiles(t *testing.T) {
	createFile := func(minBlock, maxBlock, rowCount, attemptIDSum uint64) File {
		return File{Partition: "p", Min: minBlock, Max: maxBlock, RowCount: rowCount, AttemptIDSum: attemptIDSum, Epoch: 1}
	}
	source, held, last := createFile(1, 9, 100, 1000), createFile(1, 8, 90, 900), createFile(9, 9, 10, 100)
	for _, c := range []struct {
		name       string
		held       []File
		sizeBytes  uint64
		selected   File
		isExpected bool
	}{
		{"one held file", []File{held}, 1000, last, true},
		{"two held files", []File{createFile(1, 4, 50, 500), createFile(5, 8, 40, 400)}, 1000, last, true},
		{"no held file", nil, 1000, last, false},
		{"small saving", []File{held}, 100, last, false},
		{"under half of the rows", []File{createFile(1, 8, 49, 900)}, 1000, createFile(9, 9, 51, 100), false},
		{"held end", []File{createFile(2, 9, 90, 900)}, 1000, createFile(1, 1, 10, 100), false},
		{"gap in the held files", []File{createFile(1, 7, 80, 800)}, 1000, last, false},
		{"other attempt in a held file", []File{createFile(1, 8, 90, 901)}, 1000, last, false},
		{"target before the end of the source", []File{createFile(1, 7, 90, 900)}, 1000, createFile(8, 8, 10, 100), false},
	} {
		suffix, isSelected := NewSuffix(source, RequestedRange{Range: source.GetRange(), Held: c.held}, c.sizeBytes, 100)
		if isSelected {
			suffix.target, suffix.expected = c.selected, manifest.Part{AttemptIDSum: source.AttemptIDSum}
			_, isSelected = suffix.GetTarget()
		}
		if isSelected != c.isExpected {
			t.Errorf("%s: the suffix is sent: %t, expected %t", c.name, isSelected, c.isExpected)
		}
	}
}
