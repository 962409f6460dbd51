// Package errcode attaches ClickHouse error codes to errors. Clients decide from the code whether to
// retry, so every error that can reach a client carries one. The package defines no code of its own.
package errcode

import (
	"context"
	"errors"
	"fmt"
	"net/http"
)

// Error is an error with a ClickHouse error code.
type Error struct {
	Code        Code
	cause       error
	isPermanent bool
}

// New returns an error with code. It formats like fmt.Errorf, so %w wraps a cause.
func New(code Code, format string, arguments ...any) error {
	return &Error{Code: code, cause: fmt.Errorf(format, arguments...)}
}

// NewPermanent is New for a failure that must not be retried, although other failures with code are temporary.
func NewPermanent(code Code, format string, arguments ...any) error {
	return &Error{Code: code, cause: fmt.Errorf(format, arguments...), isPermanent: true}
}

// IsPermanent reports whether the outermost code of err is from NewPermanent.
func IsPermanent(err error) bool {
	coded, ok := errors.AsType[*Error](err)
	return ok && coded.isPermanent
}

// GetHTTPStatus returns the status that the HTTP interface sends with err.
func GetHTTPStatus(err error) int {
	if code := Get(err); !code.IsRetryable() || !IsPermanent(err) {
		return code.HTTPStatus()
	}
	if Is(err, Unfinished) {
		return http.StatusConflict // The request can take effect, and a retry would then have a second one.
	}
	return http.StatusBadRequest
}

// IsRetryable reports whether the request that returned err can succeed later.
func IsRetryable(err error) bool { return err != nil && Get(err).IsRetryable() && !IsPermanent(err) }

func (e *Error) Error() string { return e.cause.Error() }

func (e *Error) Unwrap() error { return e.cause }

// Get returns the outermost code in the chain of err. Context errors map to TimeoutExceeded and
// QueryWasCancelled, and any other error without a code to StdException.
func Get(err error) Code {
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded.Code
	}
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return TimeoutExceeded
	case errors.Is(err, context.Canceled):
		return QueryWasCancelled
	}
	return StdException
}

// Is reports whether err is not nil and Get(err) equals code.
func Is(err error, code Code) bool { return err != nil && Get(err) == code }

// IsInternal reports whether err has no code or marks a defect, so that the operator should see it in the log.
func IsInternal(err error) bool { return Is(err, StdException) || Is(err, LogicalError) }
