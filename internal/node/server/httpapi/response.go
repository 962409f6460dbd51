package httpapi

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/format/compress"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/httpwire"
	"lodestone.example/lodestone.git/internal/statements/query"
)

const (
	// bufferBytes is the output that is held back, so that an error can still set the status.
	bufferBytes = 1 << 20
	// waitBufferBytes replaces it with wait_end_of_query=1, and bounds http_response_buffer_size.
	waitBufferBytes   = 64 << 20
	retryAfterSeconds = "1"
	// minSegmentBytes is the size below which buffered writes share a segment.
	minSegmentBytes = 16 << 10
)

// response buffers the start of the output, and ends it with a status or an exception trailer.
type response struct {
	writer      http.ResponseWriter
	controller  *http.ResponseController
	bufferLimit int
	slot        query.OutputSlot
	// segments holds bufferedBytes of output. Each ends where a call of Write did.
	segments      [][]byte
	bufferedBytes int
	memory        bufferReservation // Of segments.
	// lastByte is the byte that sendChunk holds back, or empty.
	lastByte []byte
	// needsChunks sends even a complete result with sendChunk, if it is larger than one read of clickhouse-connect.
	needsChunks bool
	// exceptionTag is set when the status has been sent.
	exceptionTag string
	// frames is not nil if the output is compressed. It writes to the response.
	frames  *compress.Writer
	summary httpwire.Summary
	// hasProgressHeader makes the final response repeat the summary as progress.
	hasProgressHeader bool
	// isRepeatedByDriver says that after status 503 the client's driver repeats any statement, and reports only the last outcome.
	isRepeatedByDriver bool
}

// setHeader keeps the letter case of name, for scripts that match ClickHouse's spelling.
func (r *response) setHeader(name, value string) { r.writer.Header()[name] = []string{value} }

// getOutput returns the destination of the result.
func (r *response) getOutput() io.Writer {
	if r.frames != nil {
		return r.frames
	}
	return r
}

func (r *response) Write(data []byte) (count int, err error) {
	err = r.slot.RunWithoutSlot(func() error {
		count, err = r.write(data)
		return err
	})
	return count, err
}

func (r *response) write(data []byte) (int, error) {
	if r.exceptionTag == "" {
		if r.bufferedBytes+len(data) <= r.bufferLimit {
			if err := r.memory.reserve(r.bufferedBytes + len(data)); err != nil {
				return 0, err
			}
			r.appendSegment(data)
			return len(data), nil
		}
		r.exceptionTag = strings.ToLower(rand.Text()[:httpwire.TagLength])
		r.setHeader(httpwire.HeaderExceptionTag, r.exceptionTag)
		if err := r.sendBuffer(); err != nil {
			return 0, err
		}
	}
	return len(data), r.sendChunk(data)
}

func (r *response) appendSegment(data []byte) {
	if last := len(r.segments) - 1; last >= 0 && len(r.segments[last]) < minSegmentBytes {
		r.segments[last] = append(r.segments[last], data...)
	} else {
		r.segments = append(r.segments, bytes.Clone(data))
	}
	r.bufferedBytes += len(data)
}

func (r *response) setSummaryHeader(name string) {
	summary, _ := json.Marshal(r.summary) // Integers always encode.
	r.setHeader(name, string(summary))
}

// sendProgress sends the summary in an interim response, so that a later error still sets the status. 100 is the only
// interim status that Python's http.client skips.
func (r *response) sendProgress(elapsed time.Duration) {
	if r.exceptionTag != "" {
		return
	}
	r.summary.ElapsedNanos = uint64(elapsed)
	r.setSummaryHeader(httpwire.HeaderProgress)
	_ = r.controller.SetWriteDeadline(time.Now().Add(writeTimeout)) // On a closed connection the write fails too.
	r.writer.WriteHeader(http.StatusContinue)
}

func (r *response) sendBuffer() error {
	r.setSummaryHeader(httpwire.HeaderSummary)
	if r.hasProgressHeader {
		r.setSummaryHeader(httpwire.HeaderProgress)
	}
	defer r.memory.release()
	for index, segment := range r.segments {
		r.segments[index] = nil
		if err := r.sendChunk(segment); err != nil {
			return err
		}
	}
	return nil
}

// sendChunk sends data. With needsChunks, data ends at a Native block, and the HTTP chunk ends one byte earlier:
// clickhouse-connect ignores a failed read, discards the incomplete chunk, and reports an error only if the rest ends inside a block.
func (r *response) sendChunk(data []byte) error {
	if !r.needsChunks || len(data) == 0 {
		return r.send(data)
	}
	end := len(data) - 1
	start := min(end, bufferBytes) // This bounds the copy. The last block of data begins far before that offset.
	err := cmp.Or(r.sendAndFlush(slices.Concat(r.lastByte, data[:start])), r.sendAndFlush(data[start:end]))
	r.lastByte = append(r.lastByte[:0], data[end])
	return err
}

// sendAndFlush sends data as exactly one HTTP chunk. net/http splits a write only if its buffer holds an earlier one.
func (r *response) sendAndFlush(data []byte) error {
	return cmp.Or(r.send(data), wrapWriteError(r.controller.Flush()))
}

func (r *response) send(data []byte) error {
	_ = r.controller.SetWriteDeadline(time.Now().Add(writeTimeout)) // On a closed connection the write fails too.
	_, err := r.writer.Write(data)
	return wrapWriteError(err)
}

func wrapWriteError(err error) error {
	if err != nil {
		return errcode.New(errcode.NetworkError, "write to the client: %w", err)
	}
	return nil
}

// finish ends a successful response.
func (r *response) finish() error {
	if r.frames != nil {
		if err := r.frames.Close(); err != nil {
			return err
		}
	}
	if r.exceptionTag == "" {
		r.exceptionTag = "-"
		if r.needsChunks = r.needsChunks && r.bufferedBytes > bufferBytes; !r.needsChunks {
			r.setHeader("Content-Length", strconv.Itoa(r.bufferedBytes))
		}
		if err := r.sendBuffer(); err != nil {
			return err
		}
	}
	return r.send(r.lastByte)
}

// fail ends the response with err. Failures to write are ignored: the client has gone.
func (r *response) fail(err error) {
	if r.exceptionTag != "" {
		if r.frames != nil {
			_ = r.frames.Flush()
		}
		_, _ = io.WriteString(r.getOutput(), httpwire.FormatTrailer(err, r.exceptionTag))
		if r.frames != nil {
			_ = r.frames.Flush()
		}
		_ = r.send(r.lastByte)
		_ = r.controller.Flush()
		// Without the last chunk, even a client that ignores the trailer sees that the result is incomplete.
		panic(http.ErrAbortHandler)
	}
	code := errcode.Get(err)
	header := r.writer.Header()
	delete(header, httpwire.HeaderFormat)
	r.setHeader("Content-Type", "text/plain; charset=UTF-8")
	r.setHeader(httpwire.HeaderExceptionCode, strconv.Itoa(int(code)))
	status := errcode.GetHTTPStatus(err)
	if code == errcode.UnknownStatusOfInsert && r.isRepeatedByDriver {
		status = http.StatusConflict // The repeat could double the rows, or report a refusal although they are saved.
	} else if errcode.IsRetryable(err) {
		r.setHeader("Retry-After", retryAfterSeconds)
	}
	r.writer.WriteHeader(status)
	_ = r.send([]byte(httpwire.FormatError(err)))
}
