// Package readerror gives an error code to the failure to read or decode a request body.
//
// Clients discard a batch that gets a permanent error, so a failure of the connection must not be
// reported as bad data.
package readerror

import (
	"context"
	"errors"
	"io"
	"net"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// ErrTruncated describes input that ends inside a value.
var ErrTruncated = errors.New("the data is truncated")

// Wrap prefixes err with location. It keeps the code of err if it has one, and uses NetworkError for a
// failure of the connection and IncorrectData for the rest. The result never matches io.EOF.
func Wrap(err error, location string) error {
	code := errcode.IncorrectData
	_, hasCode := errors.AsType[*errcode.Error](err)
	_, isNetworkError := errors.AsType[net.Error](err)
	switch {
	case hasCode || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded):
		code = errcode.Get(err)
	case isNetworkError:
		code = errcode.NetworkError
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		err = ErrTruncated
	}
	return errcode.New(code, "%s: %w", location, err)
}
