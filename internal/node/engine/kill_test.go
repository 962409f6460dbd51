package engine

import (
	"context"
	"log/slog"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/statements/query"
)

func TestKillChecksOwnerOfProcess(t *testing.T) {
	for requiredUser, expected := range map[string]bool{"reader": false, "writer": true, "": true} {
		e, p := &Engine{}, &process{id: "id", user: "writer", cancel: func() {}}
		e.processes.add(p)
		_, err := e.handleKill(t.Context(), &killRequest{ProcessID: p.id, RequiredUser: requiredUser})
		require.NoError(t, err)
		if p.isKilled.Load() != expected {
			t.Errorf("RequiredUser %q: isKilled is %t, expected %t", requiredUser, !expected, expected)
		}
	}
}

func TestKilledStatementIsNotRetryable(t *testing.T) {
	e, p := &Engine{config: Config{Logger: slog.New(slog.DiscardHandler)}}, &process{getStatistics: new(query.Progress).GetStatistics}
	err := e.runProcess(t.Context(), p, func(ctx context.Context) error {
		_, err := e.handleKill(t.Context(), &killRequest{ProcessID: p.id})
		require.NoError(t, err)
		return errcode.New(errcode.TableIsReadOnly, "the statement was not executed: %w", ctx.Err())
	})
	if !errcode.Is(err, errcode.QueryWasCancelled) || errcode.IsRetryable(err) {
		t.Errorf("code %d (%v), expected the permanent code 394", errcode.Get(err), err)
	}
}
