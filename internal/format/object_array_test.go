package format

import "testing"

func TestObjectAtAnyIndexOfArrayIsNotSkipped(t *testing.T) {
	const fields = "id UInt8, geo__country Array(String)"
	for _, value := range []string{`[null,{"country":"DE"}]`, `[[],[{"country":"DE"}]]`, `[ "a" , 1 , {"country":"DE"} ]`} {
		_, err := describeRows("JSONEachRow", []byte(`{"id":1,"geo":`+value+"}"), makeCaseOptions(t, fields), windowBytes)
		checkRejected(t, value, err, "is an array of objects")
	}
	for _, value := range []string{`[]`, `[null]`, `["{",[1]]`} {
		checkRows(t, readCase{"JSONEachRow", fields, `{"id":1,"geo":` + value + "}", "1,?"})
	}
}
