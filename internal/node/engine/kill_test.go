package engine

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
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
