package engine

import (
	"context"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestPermanentErrorOfAnyTargetPrevails(t *testing.T) {
	errorByName := map[string]error{"b": errcode.New(errcode.TableIsReadOnly, "no leader"), "c": errcode.NewPermanent(errcode.Unfinished, "interrupted")}
	err := runForEach([]string{"a", "b", "c"}, func(name string) string { return name }, func(name string) error { return errorByName[name] })
	if expected := "c: interrupted; 1 more failed: b"; err.Error() != expected || errcode.IsRetryable(err) {
		t.Errorf("error %q, expected the permanent error %q", err, expected)
	}
}

func TestUnconfirmedStartOfReplacementPermitsRepeat(t *testing.T) {
	err := explainUnfinishedCopy(errcode.NewPermanent(errcode.Unfinished, "the statement may or may not take effect; do not repeat it: %w", context.DeadlineExceeded))
	if !errcode.IsRetryable(err) || strings.Contains(err.Error(), "do not repeat") {
		t.Errorf("error %q, expected a retryable one that does not forbid a repeat", err)
	}
}
