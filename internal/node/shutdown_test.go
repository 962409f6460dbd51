package node

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestBlockedShutdownTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{Options: Options{Cluster: &config.Config{}, Logger: slog.New(slog.DiscardHandler)}}
		n.Cluster.Limits.ShutdownTimeoutSeconds = 30
		require.NoError(t, n.waitForShutdown(func() { time.Sleep(42 * time.Second) }))
		if err := n.waitForShutdown(func() { <-t.Context().Done() }); err == nil || !strings.Contains(err.Error(), "within 43s") {
			t.Errorf("error %v, expected a timeout of 43 s", err)
		}
	})
}
