package part

import (
	"errors"
	"syscall"
)

// IsDamagedContent reports whether err is about the bytes of a part. A failed read says nothing about those.
func IsDamagedContent(err error) bool {
	_, isSystemError := errors.AsType[syscall.Errno](err)
	return errors.Is(err, ErrCorrupt) && !isSystemError
}
