package engine

import (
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
