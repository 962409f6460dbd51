package format

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// decodeMessages returns the rows of each message as TabSeparated, or its error.
func decodeMessages(t testing.TB, name string, fields []column.Field, messages ...[]byte) (texts []string) {
	t.Helper()
	decoder, err := NewMessageDecoder(name, ReaderOptions{Fields: fields, SkipUnknownFields: true})
	if err != nil {
		t.Fatal(err)
	}
	for len(texts) < len(messages) {
		batch, results, err := decoder.Decode(messages[len(texts):], false, nil)
		if err != nil {
			t.Fatal(err)
		}
		start := 0
		for _, result := range results {
			text := string(encodeBlocks(t, "TabSeparated", fields, batch.Block.Slice(start, start+result.RowCount)))
			if result.Err != nil {
				text = fmt.Sprintf("error with %d row: %v", result.RowCount, result.Err)
			}
			texts, start = append(texts, text), start+result.RowCount
		}
		if start != batch.Block.RowCount {
			t.Fatalf("the results have %d rows, and the batch %d", start, batch.Block.RowCount)
		}
		batch.Release()
	}
	return texts
}

func TestMessageIsCompleteInput(t *testing.T) {
	for _, test := range []struct {
		format, fields string
		cases          [][2]string // A message, and its rows or a part of its error.
	}{
		{"JSONEachRow", "a UInt8, s String", [][2]string{
			{`{"a":1,"s":"x`, "error with 1 row"}, {`y"}`, "expected '{'"}, {`{"a":2}{"a":3,"s":"z"}`, "2\t\n3\tz\n"}, {`[{"a":4}`, "not closed"},
			{`{"a":5}]`, "row 2"}, {`[{"a":6}]`, "6\t\n"}, {`{"a":7}`, "7\t\n"}, {`{"other":1}`, "no column name"}, {`{"other":1}`, "no column name"},
			{`{"other":1,"a":8}`, "8\t\n"}, {`{"a":9} {"a":300}`, "row 2, column a"}, {"", ""}, {"{}", "0\t\n"},
		}},
		{"CSV", "s String, f Float64, p Tuple(UInt8, String)", [][2]string{
			{`"open,1,2,x`, "no closing quote"}, {`close",1.5,2,x`, "close\"\t1.5\t(2,'x')\n"}, {"s;1;2;x", "has 1 fields"}, {`a,"980,5",1,x`, "a\t980.5\t(1,'x')\n"},
			{"b,12.500,1,x", "b\t12.5\t(1,'x')\n"}, {"a,\"980,5\",1,x\nb,12.500,1,x", "ambiguous"}, {"s,f,p.1,p.2\nc,1,1,x", "column f"}, {"sep=;", "has 1 fields"},
		}},
		{"TSV", "a UInt8, s String", [][2]string{{"1\tx\\", "error with 1 row"}, {"2\ty\r\n3\tz", "2\ty\n3\tz\n"}, {"4", "column s"}, {"\t5", "0\t5\n"}}},
		{"RowBinary", "e Enum8('x' = 1), s String", [][2]string{
			{"\x01\x05ab", "error with 1 row"}, {"\x01\x01c\x01\x00", "x\tc\nx\t\n"}, {"\x01\x00\x07\x00", "row 2, column e"}, {"\x01\x01d", "x\td\n"},
		}},
		{"JSONAsString", "s String", [][2]string{{`[{"a": "}"}, {}]`, "{\"a\": \"}\"}\n{}\n"}, {`{"a":`, "error with 1 row"}, {"1", "expected a JSON object"}}},
		{"LineAsString", "s String", [][2]string{{"a\n\nb", "a\n\nb\n"}}},
		{"RawBLOB", "s String", [][2]string{{"a\nb", "a\\nb\n"}, {"", ""}}},
	} {
		messages := column.MapSlice(test.cases, func(c [2]string) []byte { return []byte(c[0]) })
		for index, actual := range decodeMessages(t, test.format, parseFields(t, test.fields), messages...) {
			expected := test.cases[index][1]
			if isRows := expected == "" || strings.HasSuffix(expected, "\n"); isRows && actual != expected ||
				!isRows && !(strings.HasPrefix(actual, "error with 1 row") && strings.Contains(actual, expected)) {
				t.Errorf("%s: message %q gives %q, expected %q", test.format, messages[index], actual, expected)
			}
		}
	}
}

func TestMessageCanExceedBatch(t *testing.T) {
	large := bytes.Repeat([]byte("7\n"), 3*maxBatchRows)
	texts := decodeMessages(t, "CSV", parseFields(t, "a UInt8"), []byte("1"), large, append(large, 'x'), []byte("2"))
	if texts[0] != "1\n" || texts[1] != string(large) || !strings.HasPrefix(texts[2], "error with 1 row") || texts[3] != "2\n" {
		t.Errorf("messages give %.80q", texts)
	}
}

func TestDamagedMessageDoesNotAffectOthers(t *testing.T) {
	allFields := listAllFields(t)
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		name, start := []string{"JSONEachRow", "CSV", "TSV", "RowBinary"}[seed%4], random.IntN(len(allFields)-5)
		fields := allFields[start : start+5]
		var messages [][]byte
		var expected []string
		for range 30 {
			block := generateBlock(random, fields, 1+random.IntN(3), true)
			message, isDamaged := encodeBlocks(t, name, fields, block), random.IntN(3) == 0
			if isDamaged {
				message = message[random.IntN(2)*random.IntN(len(message)):]
				message = message[:1+random.IntN(len(message))]
				message[random.IntN(len(message))] = "\"\\,[{\n\t9\xff"[random.IntN(9)]
			}
			alone := decodeMessages(t, name, fields, message)[0]
			if !isDamaged && alone != string(encodeBlocks(t, "TabSeparated", fields, block)) {
				t.Fatalf("seed %d: %s message %q gives %q", seed, name, message, alone)
			}
			messages, expected = append(messages, message), append(expected, alone)
		}
		if actual := decodeMessages(t, name, fields, messages...); !slices.Equal(actual, expected) {
			t.Fatalf("seed %d: %s messages give\n%q\ntogether, and alone\n%q", seed, name, actual, expected)
		}
	}
}

func FuzzMessagesAreIndependent(f *testing.F) {
	f.Add(uint8(0), []byte(`{"f":"1,5","a":[1,null]`), []byte(`{"s":"x","p":[1,"x"],"f":12.500}`))
	f.Add(uint8(1), []byte(`"1,5",s,"[1]",1,x`), []byte("12.500,\"s\n,[],1,x"))
	f.Add(uint8(2), []byte("1\ts\t[NULL]\t(1,'x')\\"), []byte("1\t\\N\t[]\t(1,'x')"))
	f.Add(uint8(3), []byte("12345678\x01\x00\x01\x01"), []byte("12345678\x00\x01s\x01\x01\x01\x02"))
	fields := parseFields(f, "f Float64, s Nullable(String), a Array(Nullable(Int8)), p Tuple(UInt8, Enum8('x' = 1))")
	f.Fuzz(func(t *testing.T, formatIndex uint8, first, second []byte) {
		name := []string{"JSONEachRow", "CSV", "TSV", "RowBinary"}[formatIndex%4]
		alone := slices.Concat(decodeMessages(t, name, fields, first), decodeMessages(t, name, fields, second))
		if together := decodeMessages(t, name, fields, first, second, first); !slices.Equal(together, append(alone, alone[0])) {
			t.Fatalf("%s: together %q, alone %q", name, together, alone)
		}
	})
}
