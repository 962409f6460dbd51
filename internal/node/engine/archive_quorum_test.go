package engine

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

func TestRunOnQuorum(t *testing.T) {
	delays := map[string]time.Duration{"slow": minimumLastReplicaWait / 2, "frozen": time.Hour, "suspected": time.Hour}
	for _, testCase := range []struct {
		nodeNames     string
		requiredCount int
		expected      string
	}{
		{"a b slow", 2, "[a b slow] <nil> 500ms"},
		{"frozen a b", 2, "[a b] <nil> 1s"},
		{"a suspected b", 2, "[a b] <nil> 0s"},
		{"a failed b", 2, "[a b] <nil> 0s"},
		{"a failed suspected", 2, "[a suspected] <nil> 1h0m0s"},
		{"a b suspected", 3, "[a b suspected] <nil> 1h0m0s"},
		{"a frozen failed", 3, "[] node failed: refused 0s"},
	} {
		synctest.Test(t, func(t *testing.T) {
			var replicas []topology.Node
			for name := range strings.FieldsSeq(testCase.nodeNames) {
				replicas = append(replicas, topology.Node{Name: name})
			}
			startTime, isSuspected := time.Now(), func(name string) bool { return name == "suspected" }
			succeeded, err := runOnQuorum(t.Context(), replicas, testCase.requiredCount, isSuspected, func(ctx context.Context, node topology.Node) error {
				if node.Name == "failed" || !wait.Sleep(ctx, delays[node.Name]) {
					return errors.New("refused")
				}
				return nil
			})
			var names []string
			for _, node := range succeeded {
				names = append(names, node.Name)
			}
			if actual := fmt.Sprint(names, err, time.Since(startTime)); actual != testCase.expected {
				t.Errorf("%d of %s: %q, expected %q", testCase.requiredCount, testCase.nodeNames, actual, testCase.expected)
			}
		})
	}
}
