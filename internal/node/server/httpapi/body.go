package httpapi

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clientconn"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// drainTimeout bounds the time for which a failed request's remaining body is discarded.
const drainTimeout = 5 * time.Second

const (
	// wholeBodyTimeout is how long a read waits for the whole rest of a body. A slower one is read as it arrives.
	wholeBodyTimeout = 100 * time.Millisecond
	// maxHTTPBufferedBytes is the most that net/http reads ahead.
	maxHTTPBufferedBytes = 4 << 10
)

// bodyReader reads a request body with a timeout on each read. It gives every failure a code, so that
// no decoder can accept a truncated body as complete.
type bodyReader struct {
	request    *http.Request
	controller *http.ResponseController
	hasStarted bool
	readBytes  int64
	// waitsForRest makes one read wait for the rest of a body with a Content-Length, for a caller that needs all of it.
	waitsForRest bool
	err          error
}

func (b *bodyReader) Read(buffer []byte) (int, error) {
	if b.err != nil {
		return 0, b.err // A deadline set after the end of the body would cancel the request.
	}
	if b.waitsForRest && b.hasStarted { // The first read sends "100 Continue".
		b.waitsForRest = false
		_ = b.controller.SetReadDeadline(time.Now().Add(wholeBodyTimeout))
		clientconn.WaitForInput(b.request.Context(), int(min(b.request.ContentLength-b.readBytes, int64(len(buffer))))-maxHTTPBufferedBytes)
	}
	b.hasStarted = true
	_ = b.controller.SetReadDeadline(time.Now().Add(readTimeout)) // On a closed connection the read fails too.
	count, err := b.request.Body.Read(buffer)
	b.readBytes += int64(count)
	switch _, isConnectionError := errors.AsType[net.Error](err); {
	case err == nil:
	case errors.Is(err, io.EOF):
		b.err = io.EOF
	case errors.Is(err, os.ErrDeadlineExceeded):
		b.err = errcode.New(errcode.NetworkError, "no byte of the request body arrived for %v", readTimeout)
	case isConnectionError || errors.Is(err, io.ErrUnexpectedEOF):
		// The rows can be valid, and some clients discard a batch that gets a 4xx status.
		b.err = errcode.New(errcode.NetworkError, "the connection ended within the request body: %s", err.Error())
	default:
		b.err = errcode.New(errcode.IncorrectData, "the request body is malformed: %s", err.Error())
	}
	return count, b.err
}

// drain discards the rest of the body. Most clients read no response until they have sent everything,
// and would see a reset connection instead of the error.
func (b *bodyReader) drain() {
	isWaitingToSend := !b.hasStarted && strings.EqualFold(b.request.Header.Get("Expect"), "100-continue")
	if b.err != nil || isWaitingToSend || b.request.Body == http.NoBody {
		return
	}
	_ = b.controller.SetReadDeadline(time.Now().Add(drainTimeout))
	_, _ = io.Copy(io.Discard, b.request.Body) // After a failure, net/http closes the connection.
}

// contentReader records whether its input had anything but white space.
type contentReader struct {
	reader     io.Reader
	hasContent bool
}

func (r *contentReader) Read(buffer []byte) (int, error) {
	count, err := r.reader.Read(buffer)
	for index := 0; !r.hasContent && index < count; index++ {
		r.hasContent = !strings.ContainsRune(" \t\r\n", rune(buffer[index]))
	}
	return count, err
}
