package replica

import (
	"context"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestTaskThatItsGroupCancelsHasRetryableError(t *testing.T) {
	tasks := newTaskGroup(t.Context())
	err := tasks.run(t.Context(), func(ctx context.Context) error {
		tasks.cancel()
		<-ctx.Done()
		return ctx.Err()
	})
	if code := errcode.Get(err); !code.IsRetryable() {
		t.Fatalf("error %v has code %d, expected a retryable code", err, code)
	}
}
