package catalog

import (
	"fmt"
	"testing"
	"time"
)

// countSuccesses runs clients that each send one statement after another to one of nodes, for duration on the virtual clock.
// It returns the number of statements that have succeeded and that were left unfinished in the second half of that time.
func (s script) countSuccesses(kind statementKind, clientCount int, nodes []*simulatedNode, duration time.Duration) (successCount, unfinishedCount int) {
	const timeout = 25 * time.Second
	s.extraLatency = starvedLatency / 4
	statements := make([]*statement, clientCount)
	for startTime := time.Now(); time.Since(startTime) < duration; s.advanceClock(10 * time.Millisecond) {
		for index, last := range statements {
			if last != nil && !last.isDone {
				continue
			}
			if last != nil && time.Since(startTime) > duration/2 {
				if last.hasSucceeded() {
					successCount++
				} else if !last.isRefused() {
					unfinishedCount++
				}
			}
			statements[index] = nodes[index%len(nodes)].process.startStatement(kind, firstTable, timeout)
			break
		}
	}
	s.extraLatency = 0
	return successCount, unfinishedCount
}

// TEST-19. 48 clients need more than the timeout of a statement for one turn each.
func TestOverloadKeepsRateOfOneClient(t *testing.T) {
	for name, kind := range map[string]statementKind{"create": createKind, "alter": addColumnKind} {
		for _, nodeCount := range []int{1, 6} {
			t.Run(fmt.Sprintf("%s on %d nodes", name, nodeCount), func(t *testing.T) {
				t.Parallel()
				runClients := func(clientCount int) (successCount, unfinishedCount int) {
					result := runSimulation(t, *firstSeed, clusterSize{2, 2}, profile{}, func(c *simulatedCluster) {
						defer c.lock()()
						script{c}.start()
						successCount, unfinishedCount = script{c}.countSuccesses(kind, clientCount, c.nodes[:nodeCount], 2*time.Minute)
					})
					if result.failure != "" {
						t.Errorf("violation with %d clients: %s", clientCount, result.failure)
					}
					return successCount, unfinishedCount
				}
				expectedCount, _ := runClients(1)
				successCount, unfinishedCount := runClients(48)
				t.Logf("1 client: %d successes; 48 clients: %d successes, %d unfinished", expectedCount, successCount, unfinishedCount)
				if expectedCount == 0 || successCount < expectedCount || unfinishedCount > successCount/10 {
					t.Errorf("expected at least the successes of 1 client, and at most a tenth as many unfinished statements")
				}
			})
		}
	}
}
