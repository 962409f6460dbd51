package reference

import (
	"errors"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestEngineRunsStatements(t *testing.T) {
	engine, err := Start(t.Context(), t.TempDir())
	if errors.Is(err, ErrNotConfigured) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	if _, err := engine.Query("CREATE TABLE t (n UInt8, s String) ENGINE = MergeTree ORDER BY n"); err != nil {
		t.Fatal(err)
	}
	if _, err := engine.Insert("t", "RowBinary", []byte("\x07\x02\xff\x00")); err != nil {
		t.Fatal(err)
	}
	if output, err := engine.Query("SELECT n, hex(s) FROM t"); output != "7\tFF00" || err != nil {
		t.Errorf("output %q, error %v, expected the inserted row", output, err)
	}
	if _, err := engine.Query("SELECT * FROM absent"); !errcode.Is(err, errcode.UnknownTable) {
		t.Errorf("error %v, expected UNKNOWN_TABLE", err)
	}
	if err := engine.Close(); err != nil {
		t.Error(err)
	}
}
