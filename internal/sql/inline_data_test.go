package sql

import "testing"

func TestDataThatResemblesCommentIsAccepted(t *testing.T) {
	for _, suffix := range []string{"CSVWithNames\n# Weekly report\na,b", "CSV\n--,5", "TSV\n//host/a", "TSV\n#1", "TSV\na\n-- b", "RowBinary\n-- a"} {
		if _, err := Parse("INSERT INTO t FORMAT " + suffix); err != nil {
			t.Errorf("FORMAT %q: %v", suffix, err)
		}
	}
}
