package format

import "testing"

func TestNestedParquetNullsBecomeDefaults(t *testing.T) {
	const structure = "geo Tuple(country Nullable(String), zone Nullable(Int32))"
	for _, c := range []struct{ source, rows, target, expected string }{
		{structure, "(('DE', 1)), ((NULL, NULL))", "geo Tuple(country String, zone UInt8)", "('DE',1);('',0)"},
		{structure, "((NULL, NULL))", "geo Tuple(zone UInt8, country Nullable(String))", "(NULL,0)"},
		{structure, "((NULL, NULL))", "geo Tuple(country UUID, zone String)", "(NULL,NULL)"},
		{"geo Array(Tuple(zone Nullable(Int32)))", "([(NULL), (2)])", "geo__zone Array(Int32)", "[0,2]"},
	} {
		checkRows(t, readCase{"Parquet", c.target, string(convertValues(t, "Parquet", c.source, c.rows)), c.expected})
	}
}

// Day 0 would become local midnight, which is not the default of a DateTime.
func TestNestedParquetNullDateIsNoTime(t *testing.T) {
	data := convertValues(t, "Parquet", "contract Tuple(expiry Nullable(Date32))", "((NULL))")
	checkRows(t, readCase{"Parquet", "contract Tuple(expiry DateTime('America/New_York'))", string(data), "(NULL)"})
}
