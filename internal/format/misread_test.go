package format

import (
	"strings"
	"testing"
)

const (
	reportFields = "day Date, campaign String, clicks UInt32, cost Float64"
	levelFields  = "id UInt32, level String, campaign String, cost Float64"
	reportTable  = "Day,Campaign,Clicks,Cost\n2027-03-04,boots,7,1.5\n"
	reportRow    = "'2027-03-04','boots',7,1.5"
)

func checkReadCases(t *testing.T, accepted, rejected []readCase) {
	t.Helper()
	for _, c := range accepted {
		if actual, err := describeRows(c.format, []byte(c.input), makeCaseOptions(t, c.fields), 3); err != nil || actual != c.expected {
			t.Errorf("%s %q: %s, error %v, expected %s", c.format, c.input, actual, err, c.expected)
		}
	}
	for _, c := range rejected {
		_, err := describeRows(c.format, []byte(c.input), makeCaseOptions(t, c.fields), 3)
		checkRejected(t, c.format+" "+c.input, err, c.expected)
	}
}

func TestInputWithoutLineEndsIsRefused(t *testing.T) {
	const fields, message = "id UInt32, campaign String, cost Float64", "lost its line ends"
	checkReadCases(t, []readCase{
		{"CSVWithNames", fields, "id,campaign,cost,note", ""},
		{"CSVWithNames", fields, "id,campaign", ""},
		{"Values", "id UInt8", "(1) -- first", "1"},
		{"Values", "id UInt8", "(1)\n-- (2)", "1"},
		{"CSVWithNames", fields, "id,campaign,cost_usd,country,site,device\n", ""},
		{"CSVWithNames", fields, "id,country,site,device\r", ""},
	}, []readCase{
		{"CSVWithNames", fields, "id,campaign,cost1,boots,0.52,hats,1.5", message},
		{"CSVWithNames", fields, "id;campaign;cost 1;boots;0.5\n", message},
		{"CSVWithNames", fields, `"id","campaign","cost""1","boots","0.5"`, message},
		{"CSVWithNames", fields, "campaign,noteboots,x", message},
		{"CSVWithNames", fields, "id,campaign,cost,note1,boots,0.5,x", message},
		{"TSVWithNames", fields, "id\tcampaign\tcost\\n1\tboots\t0.5", message},
		{"TSVRawWithNames", fields, "id\tcampaign\tcost1\tboots\t0.5", message},
		{"CSV", fields, "id,campaign,cost,note1,,,", message},
		{"Values", "id UInt8", "(1), -- first(2);", message},
	})
	options := makeCaseOptions(t, fields)
	options.SkipFirstCSVLines = 1
	_, err := describeRows("CSV", []byte("id,campaign,cost1,boots,0.5"), options, windowBytes)
	checkRejected(t, "a skipped line", err, message)
}

func TestLineWithColumnNameIsNotAlwaysHeader(t *testing.T) {
	const rowMessage, titleMessage = "the line can be a row", "remove the lines above the header"
	checkReadCases(t, []readCase{
		{"CSVWithNames", levelFields, "campaign,note\nboots,x\n", "?,?,'boots',?"},
		{"CSVWithNames", levelFields, "campaign,a,b,c\nboots,1,2,3\n", "?,?,'boots',?"},
		{"CSVWithNames", levelFields, ",level,campaign,cost\n0,a,b,1\n", "?,'a','b',1"},
		{"CSVWithNames", "id UInt8", "id,2026,2027\n1,2,3\n", "1"},
		{"CSVWithNames", "a String, b String, c String", "b,a,note\nx,y,z\n", "'y','x',?"},
		{"CSVWithNames", "a String", "a,note\nx,y\n", "'x'"},
		{"CSV", "type String, name String", "type,x\nclick,y\n", "'type','x';'click','y'"},
		{"CSVWithNames", "a String, t Tuple(String, String)", "a,t,note\nx,\"('y','z')\",z\n", "'x',('y','z')"},
		{"TSVWithNames", logFields, "message\nat, level, message\n", "?,?,'at, level, message'"},
		{"CSVWithNames", reportFields, "Campaign,All,,\n,,,\n" + reportTable, reportRow},
		{"CSVWithNames", levelFields, "0,id,level,campaign\n0,1,a,b\n", "1,'a','b',?"},
		{"CSVWithNames", "country String, total UInt8, day Date", "country,total,2027\nde,1,2\n", "'de',1,?"},
		{"CSVWithNames", "a String, level String, campaign String", "a,level,note\ncampaign,level,\n", "'campaign','level',?"},
		{"CSVWithNames", "level Enum8('campaign' = 1), campaign String, cost Float64", "campaign,note\nboots,x\n", "?,'boots',?"},
	}, []readCase{
		{"CSVWithNames", levelFields, "1,campaign,boots,0.5\n2,creative,hats,1.5\n", rowMessage},
		{"CSVWithNames", levelFields, "1;campaign;level;0.5\n2;creative;hats;1.5\n", rowMessage},
		{"CSVWithNames", levelFields, "1,campaign,boots,0.5,extra\n", "lost its line ends"},
		{"CSVWithNames", levelFields, "1,Campaign,boots,0.5,x\n2,a,b,1,x\n", rowMessage},
		{"CSVWithNames", "type String, name String", "type,x\nclick,y\n", rowMessage},
		{"TSVWithNames", "type String, name String", "x\tname\nclick\ty\n", rowMessage},
		{"JSONCompactEachRowWithNames", "type String, name String", `["type","x"] ["click","y"]`, rowMessage},
		{"TSVWithNames", "level String, campaign String", "campaign\tboots\ncreative\thats\n", rowMessage},
		{"TSVWithNames", "level String, campaign String, flag Bool", "level\tcampaign\ttrue\na\tb\tfalse\n", rowMessage},
		{"JSONCompactEachRowWithNames", levelFields, `["1","campaign","boots","0.5"] ["2","a","b","1"]`, rowMessage},
		{"CSVWithNames", "day Date, level String, campaign String, cost Float64", "\"Mar 4, 2027\",campaign,x\n\"Mar 5, 2027\",ad,y\n", rowMessage},
		{"CSVWithNames", "level String, campaign String, cost Nullable(Float64)", "campaign,,\nad,hats,1\n", rowMessage},
		{"CSVWithNames", "campaign String", "Campaign,All\nCampaign,Clicks\nboots,7\n", titleMessage},
		{"CSVWithNames", "campaign String, note String", "Campaign,All,\n,,\nDay,Campaign,Clicks\nMonday,boots,7\n", titleMessage},
		{"CSVWithNames", "campaign String, site String", "Group by,Campaign,Site\nDay,Site,Campaign\nMonday,a,b\n", titleMessage},
		{"CSVWithNames", reportFields, "Campaign,All\n" + strings.ReplaceAll(reportTable, ",", ";"), titleMessage},
		{"JSONCompactEachRowWithNames", reportFields, `["campaign","All","",""] ["day","campaign","clicks","cost"]`, "before the header"},
		{"CSVWithNames", reportFields, "campaign,All,,\n" + reportTable, titleMessage},
		{"CSVWithNames", reportFields, "Campaign,All,Day,Monday\n" + reportTable, titleMessage},
		{"CSVWithNames", reportFields, "Campaign\n" + strings.ReplaceAll(reportTable, ",", ";"), titleMessage},
	})
}

func TestNumberNeedsOneReadingInItsInput(t *testing.T) {
	const message = "row 1, column a: the separator of"
	accepted := []readCase{
		{"TSV", "a Float64", "980.5\n12.500\n", "980.5;12.5"},
		{"TSV", "a Float64", "980,5\n0.500\n12.500,00\n1.25\n", "980.5;0.5;12500;1.25"},
		{"TSV", "a Float64, b Float64", "52.520\t1,5\n52.52\t2\n", "52.52,1.5;52.52,2"},
		{"TSV", "a UInt32, b Float64", "1,000\t1.5\n", "1000,1.5"},
		{"JSONEachRow", "a Float64", `{"a":12.500} {"a":"1,5"}`, "12.5;1.5"},
		{"CSV", "a Float64, b String", "12.500,\"1,5\"\n", "12.5,'1,5'"},
	}
	rejected := []readCase{
		{"TSV", "a Decimal(9, 2), b Float32", "12.500\t0,5\n", message},
		{"TSV", "a Float64, b UInt32", "12.500\t1.250.000\n", message},
		{"TSV", "a UInt32, b Float64", "5,000\t2,125e0\n", message},
		{"JSONEachRow", "a Array(Float64)", `{"a":["12.500","1,5"]}`, message},
		{"Values", "a Float64", "('12.500'), ('1,5')", message},
		{"TSV", "a Float64", "12.500\n" + strings.Repeat("1.5\n", maxBatchRows) + "1,5\n", `"1,5" in row 65538`},
		{"TSV", "a Int32", "\u22121.000\n", "the separator is ambiguous"},
	}
	for _, typeName := range []string{"Float32", "Nullable(Float64)", "Decimal(18, 2)", "Decimal(18, 4)", "Decimal(38, 4)"} {
		rejected = append(rejected,
			readCase{"CSV", "a " + typeName + ", b UInt8", "\"-12.500\";1\n1.250.000;1\n", message},
			readCase{"CSV", "a " + typeName + ", b UInt8", "980,5;1\n12.500;1\n", "row 2, column a: the separator of"},
			readCase{"JSONEachRow", "a " + typeName, `{"a":"12.500"} {"a":"980,5"}`, message})
	}
	checkReadCases(t, accepted, rejected)
}

func TestUnquotedDigitsOfDateAreNoUnixTime(t *testing.T) {
	const message = "the number is ambiguous"
	rejected := []readCase{
		{"JSONEachRow", "a DateTime", `{"a":20270304}`, message},
		{"JSONEachRow", "a DateTime64(3)", `{"a":20270304}`, message},
		{"JSONEachRow", "a DateTime", `{"a":99991231}`, message},
		{"JSONEachRow", "a DateTime", `{"a":999912312359}`, message},
		{"Values", "a DateTime", "(+202703041000)", message},
		{"CSV", "a DateTime", "20270304-1030", "the hyphen is ambiguous"},
		{"CSV", "a DateTime64(3)", "2.02703041E+11", message},
	}
	for _, typeName := range []string{"Date", "Date32", "DateTime", "DateTime64(0)", "DateTime64(3)", "DateTime64(6)", "DateTime64(9)"} {
		for _, number := range []string{"202703041000", "202703041000.0", "2.02703041e11", "20270304100000", "20270304100000123"} {
			rejected = append(rejected,
				readCase{"JSONEachRow", "a " + typeName, `{"a":` + number + `}`, message},
				readCase{"Values", "a " + typeName, "(" + number + ")", message},
				readCase{"TSV", "a Array(" + typeName + ")", "[" + number + "]", message})
		}
	}
	checkReadCases(t, []readCase{
		{"JSONEachRow", "a DateTime", `{"a":946684800000} {"a":2027030410} {"a":20271304}`, "'2000-01-01 00:00:00';'2034-03-27 00:00:10';'1970-08-23 14:55:04'"},
		{"CSV", "a DateTime, b Date", "20270304-103045,2027-03-04-05:00\n2027-03-04-10:30:45,20270304", "'2027-03-04 10:30:45','2027-03-04';'2027-03-04 10:30:45','2027-03-04'"},
	}, rejected)
}

// WRONG-984. ClickHouse accepts and refuses the same input in the format TSV.
func TestBackslashBeforeSeparatorKeepsRulesOfTabSeparated(t *testing.T) {
	const fields = "id UInt8, name String, path String"
	checkReadCases(t, []readCase{
		{"TSV", fields, "1\ta\tb\\\n", `1,'a','b\n'`},
		{"TSV", "path String", "b\\\n", `'b\n'`},
		{"TSV", fields, "1\ta\tb\\\\\\\n", `1,'a','b\\\n'`},
		{"TSV", fields, "1\ta\tb\\\\\n", `1,'a','b\\'`},
		{"TSV", "path String", "b\\\\\n", `'b\\'`},
		{"TSVWithNames", fields, "id\tname\tpath\n1\ta\tb\\\n", `1,'a','b\n'`},
		{"TSVWithNames", "path String", "\"path\"\n\"a\"\nb\\\n", `'a';'b\\'`}, // The quoted header selects the rules of CSV.
		{"TSVRaw", "path String", "b\\\n", `'b\\'`},
		{"CSV", "path String", "b\\\n", `'b\\'`},
	}, []readCase{
		{"TSV", fields, "1\ta\tb\\\n2\t\"q\"\tx\\ty\n", "row 1, column path: expected 3 fields"},
		{"TSV", fields, "1\ta\\\tb\n2\t\"q\"\tx\\ty\n", "row 1, column path: the line has 2 fields"},
		{"TSV", fields, "1\ta\tb\\", "row 1, column path: the data is truncated"},
		{"TSV", "path String", "b\\", "row 1, column path: the data is truncated"},
	})
	if texts := decodeMessages(t, "TSV", parseFields(t, fields), []byte("1\ta\tb\\\n")); len(texts) != 1 || texts[0] != "1\ta\tb\\n\n" {
		t.Errorf("the message has the rows %q, expected a path that ends in a line feed", texts)
	}
}
