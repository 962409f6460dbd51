// Package httpwire defines what the HTTP server and the HTTP client must agree on: header names, the
// text of an error, and the trailer that carries an error after the output has begun.
package httpwire

import (
	"bytes"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/version"
)

// Header names, in the letter case of ClickHouse.
const (
	HeaderUser          = "X-ClickHouse-User"
	HeaderKey           = "X-ClickHouse-Key"
	HeaderDatabase      = "X-ClickHouse-Database"
	HeaderFormat        = "X-ClickHouse-Format"
	HeaderQueryID       = "X-ClickHouse-Query-Id"
	HeaderProgress      = "X-ClickHouse-Progress"
	HeaderSummary       = "X-ClickHouse-Summary"
	HeaderTimeZone      = "X-ClickHouse-Timezone"
	HeaderDisplayName   = "X-ClickHouse-Server-Display-Name"
	HeaderExceptionCode = "X-ClickHouse-Exception-Code"
	HeaderExceptionTag  = "X-ClickHouse-Exception-Tag"
	HeaderStale         = "X-Lodestone-Stale"
	HeaderQueued        = "X-Lodestone-Queued"
	HeaderDuplicate     = "X-Lodestone-Duplicate"
)

const (
	// TagLength is the length of the value of HeaderExceptionTag.
	TagLength = 16
	// MaxTrailerBytes bounds the size of an exception trailer. Clients search only that far back.
	MaxTrailerBytes = 16 << 10

	maxMessageBytes = 8 << 10
	trailerMarker   = "\r\n__exception__\r\n"
)

var errorPattern = regexp.MustCompile(`(?s)^Code: (\d{1,9})\. DB::Exception: (.*)\. \([A-Z0-9_]+\) \(version [^)]*\)\s*$`)

// FormatError returns err as the line that ClickHouse clients parse. A long message is truncated.
func FormatError(err error) string {
	code, message := errcode.Get(err), strings.TrimSuffix(err.Error(), ".")
	if len(message) > maxMessageBytes {
		message = message[:maxMessageBytes] + ".."
	}
	return fmt.Sprintf("Code: %d. DB::Exception: %s. (%s) (version %s)\n", code, message, code, version.ClickHouse)
}

// ParseError is the inverse of FormatError. It returns nil if text has another form.
func ParseError(text []byte) error {
	match := errorPattern.FindSubmatch(text)
	if match == nil {
		return nil
	}
	code, _ := strconv.ParseInt(string(match[1]), 10, 32) // The pattern allows at most nine digits.
	return errcode.New(errcode.Code(code), "%s", match[2])
}

// FormatTrailer returns the bytes that end a response whose output was interrupted by err.
func FormatTrailer(err error, tag string) string {
	message := FormatError(err)
	return fmt.Sprintf("%s%s\r\n%s%d %s%s", trailerMarker, tag, message, len(message), tag, trailerMarker)
}

// CutTrailer splits the end of a response body into the output and the error of its trailer.
// Without a trailer for tag, it returns body and nil.
func CutTrailer(body []byte, tag string) ([]byte, error) {
	if tag == "" || !bytes.HasSuffix(body, []byte(" "+tag+trailerMarker)) {
		return body, nil
	}
	output, trailer, found := bytes.Cut(body, []byte(trailerMarker+tag+"\r\n"))
	if !found {
		return body, nil
	}
	message := trailer[:max(0, len(trailer)-len(trailerMarker))]
	message = message[:bytes.LastIndexByte(message, '\n')+1]
	if err := ParseError(message); err != nil {
		return output, err
	}
	return output, errcode.New(errcode.StdException, "%s", message)
}

// Summary is the JSON value of HeaderSummary. It is all zeros if the output began before the statement ended.
type Summary struct {
	ReadRows        uint64 `json:"read_rows,string"`
	ReadBytes       uint64 `json:"read_bytes,string"`
	WrittenRows     uint64 `json:"written_rows,string"`
	WrittenBytes    uint64 `json:"written_bytes,string"`
	TotalRowsToRead uint64 `json:"total_rows_to_read,string"`
	ResultRows      uint64 `json:"result_rows,string"`
	ResultBytes     uint64 `json:"result_bytes,string"`
	ElapsedNanos    uint64 `json:"elapsed_ns,string"`
}
