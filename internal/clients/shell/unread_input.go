package shell

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"syscall"
	"time"

	"lodestone.example/lodestone.git/internal/sql"
)

// inputMessageDelay is the time after which a wait for standard input is reported. It does not affect the outcome.
const inputMessageDelay = time.Second

var errUnreadInput = errors.New("standard input has data, but the INSERT has text after its format or VALUES; " +
	"put all data on standard input, or redirect that from /dev/null")

// classifyInsert reports whether text is an INSERT with client data, and whether it includes that data.
func (s *Shell) classifyInsert(text string) (isInsert, hasInlineData bool) {
	statement, _ := sql.ParseWithParameters(text, s.options.Parameters) // The server reports a syntax error.
	insert, isInsert := statement.(*sql.Insert)
	isInsert = isInsert && insert.Select == nil
	return isInsert, isInsert && strings.TrimSpace(text[insert.DataOffset:]) != ""
}

// checkInputIsUsed refuses statements whose inserts all have inline data, if standard input has data too.
// An idle pipe cannot be told from a slow producer, so it waits for the first byte or the end of the input.
func (s *Shell) checkInputIsUsed(ctx context.Context, statements []string) error {
	if s.options.Input == nil {
		return nil
	}
	hasInsert := false
	for _, text := range statements {
		isInsert, hasInlineData := s.classifyInsert(text)
		if isInsert && !hasInlineData {
			return nil
		}
		hasInsert = hasInsert || isInsert
	}
	if !hasInsert {
		return nil
	}
	result := make(chan error, 1)
	go func() {
		_, err := io.ReadFull(s.options.Input, make([]byte, 1))
		result <- err
	}()
	for messageTimer := time.After(inputMessageDelay); ; {
		select {
		case err := <-result:
			switch {
			case err == nil:
				return errUnreadInput
			case errors.Is(err, io.EOF), errors.Is(err, syscall.EBADF): // nohup opens standard input for writing only.
				return nil
			}
			return fmt.Errorf("read standard input: %w", err)
		case <-messageTimer:
			s.printMessage("Waiting for the end of standard input before the INSERT. If it has no rows, redirect it from /dev/null.")
		case <-ctx.Done():
			return fmt.Errorf("wait for standard input: %w", ctx.Err())
		}
	}
}
