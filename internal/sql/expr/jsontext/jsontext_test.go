package jsontext

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"
	"unicode/utf8"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/column/vectortest"
)

// limitedSyntax matches what Parse can refuse in a document that follows the grammar.
var limitedSyntax = regexp.MustCompile(`(?i)\\ud|\d{19}|e\+?\d{3}`)

func FuzzExtract(f *testing.F) {
	for _, document := range []string{` {"a" : [1, -2.50, null], "\u0062": {"a": "\ud83d\ude00\n"}} `, `["\ud800"]`, `[[], {}, "]", true]`, `1e20`, `{`} {
		f.Add([]byte(document))
	}
	types := vectortest.ListTypes(f)
	f.Fuzz(func(t *testing.T, document []byte) {
		value := Parse(document)
		mayExceedLimits := limitedSyntax.Match(document) || !utf8.Valid(document) || len(document) > maximumDepth
		if isValid := json.Valid(document); len(value) > 0 && !isValid || len(value) == 0 && isValid && !mayExceedLimits {
			t.Fatalf("%q is parsed as %q, but json.Valid returns %t", document, value, isValid)
		}
		normalized := value.AppendNormalized(nil)
		if len(value) > 0 && (!json.Valid(normalized) || Value(normalized).CountMembers() != value.CountMembers()) {
			t.Fatalf("%q is normalized to %q", document, normalized)
		}
		for _, element := range types {
			if strings.Contains(element.String(), "Map(") || strings.Contains(element.String(), "Nothing") {
				continue
			}
			for _, target := range []*column.Type{element, column.ArrayOf(element), column.MapOf(column.String, element), column.TupleOf(element, element)} {
				vector := column.NewVector(target)
				if isAppended := NewExtractor(target).Append(vector, value); vector.Len() != int(column.ToByte(isAppended)) {
					t.Fatalf("%q as %s: Append returned %t and appended %d rows", document, target, isAppended, vector.Len())
				}
			}
		}
	})
}
