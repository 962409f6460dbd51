package format

import "testing"

func TestNestedTupleFieldsAreNotSkipped(t *testing.T) {
	for _, c := range []struct{ field, value, columnType string }{
		{"geo__country Array(String)", "['DE']", "Array(Tuple(country String))"},
		{"geo__country Array(Array(String))", "[['DE']]", "Array(Array(Tuple(country String)))"},
		{"geo__address Tuple(country String)", "('DE')", "Tuple(address Tuple(country String))"},
		{"geo__stops__country Array(String)", "['DE']", "Tuple(stops Array(Tuple(country String)))"},
	} {
		for _, name := range []string{"Parquet", "Native", "JSONEachRow", "TSVWithNames", "RowBinaryWithNamesAndTypes"} {
			input := convertValues(t, name, "id UInt8, "+c.field, "(1, "+c.value+")")
			_, err := describeRows(name, input, makeCaseOptions(t, "id UInt8, geo "+c.columnType), windowBytes)
			checkRejected(t, name+" into "+c.columnType, err, "is a field of a Tuple column")
			checkRows(t, readCase{name, "id UInt8, geo Array(Tuple(zone String))", string(input), "1,?"})
		}
	}
	for _, c := range []readCase{
		{"CSVWithNames", "id UInt8, geo Array(Tuple(zone UInt8))", "id,geo.zone\n1,[7]\n", `"geo.zone" is a field of a Tuple column`},
		{"CSVWithNames", "id UInt8, geo Tuple(address Tuple(zone UInt8))", "id,geo.address\n1,(7)\n", `"geo.address" is a field of a Tuple column`},
		{"JSONEachRow", "geo Tuple(address Tuple(zone UInt8))", `{"geo":{"address.zone":7}}`, `"address.zone" is a field of a Tuple column`},
	} {
		_, err := describeRows(c.format, []byte(c.input), makeCaseOptions(t, c.fields), windowBytes)
		checkRejected(t, c.input, err, c.expected)
	}
	checkRows(t, readCase{"TSVWithNames", "geo Array(Tuple(zone UInt8))", "geo.zone\tgeo\n[7]\t[(7)]\n", "[(7)]"})
}
