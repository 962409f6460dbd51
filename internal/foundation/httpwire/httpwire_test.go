package httpwire

import (
	"bytes"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestFormatError(t *testing.T) {
	expected := "Code: 242. DB::Exception: registry is missing. (TABLE_IS_READ_ONLY) (version 25.8.1.1)\n"
	if actual := FormatError(errcode.New(errcode.TableIsReadOnly, "registry is missing")); actual != expected {
		t.Errorf("%q, expected %q", actual, expected)
	}
	if trailer := FormatTrailer(errcode.New(errcode.SyntaxError, "%s", strings.Repeat("x", 1<<20)), "tag"); len(trailer) > MaxTrailerBytes {
		t.Errorf("a trailer has %d bytes, and the limit is %d", len(trailer), MaxTrailerBytes)
	}
}

func FuzzTrailer(f *testing.F) {
	const tag = "0123456789abcdef"
	f.Add([]byte("1\t2\n"), "division by zero")
	f.Add([]byte(FormatTrailer(errcode.New(errcode.SyntaxError, "data"), "another tag")), "two\nlines. (NAME) (version 1)")
	f.Add([]byte(" "+tag+trailerMarker), "")
	f.Fuzz(func(t *testing.T, output []byte, message string) {
		cut, err := CutTrailer(output, tag)
		if bytes.Contains(output, []byte(tag)) {
			return // The server draws the tag at random, so only the absence of a panic matters here.
		}
		if err != nil || !bytes.Equal(cut, output) {
			t.Fatalf("output without a trailer became %q with error %v", cut, err)
		}
		cut, err = CutTrailer(append(bytes.Clone(output), FormatTrailer(errcode.New(errcode.IllegalDivision, "%s", message), tag)...), tag)
		if !errcode.Is(err, errcode.IllegalDivision) || !bytes.Equal(cut, output) {
			t.Fatalf("output with a trailer became %q with error %v", cut, err)
		}
	})
}
