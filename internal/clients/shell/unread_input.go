package shell

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/sql"
)

// defaultInputTimeout bounds the wait for standard input beside inline rows. A command can inherit a pipe that stays open and empty.
const defaultInputTimeout = 250 * time.Millisecond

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
	s.inputProbe = result
	go func() {
		defer close(result)
		if _, err := io.ReadFull(s.options.Input, make([]byte, 1)); err == nil {
			result <- errUnreadInput
		}
	}()
	return s.waitForInputProbe(ctx, time.After(s.inputTimeout))
}

// waitForInputProbe returns errUnreadInput if standard input has data before timeout, which can be nil.
func (s *Shell) waitForInputProbe(ctx context.Context, timeout <-chan time.Time) error {
	select {
	case err := <-s.inputProbe:
		return err
	case <-timeout:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("wait for standard input: %w", ctx.Err())
	}
}
