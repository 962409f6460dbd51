package catalog

import (
	"context"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// runWithSlowRegistry calls run on a cluster of one shard whose calls to etcd each take latency.
func runWithSlowRegistry(t *testing.T, latency time.Duration, run func(script)) {
	t.Helper()
	result := runSimulation(t, *firstSeed, clusterSize{1, 1}, profile{}, func(c *simulatedCluster) {
		defer c.lock()()
		script{c}.start()
		c.etcdLatency = latency
		run(script{c})
		c.etcdLatency = 0
	})
	if result.failure != "" {
		t.Errorf("violation at a latency of %v: %s", latency, result.failure)
	}
}

// HANG-941. These latencies exceed reportTimeout, then callTimeout, and then unavailableTimeout.
func TestTimeoutsFollowLatencyOfRegistry(t *testing.T) {
	for _, latency := range []time.Duration{time.Second, 2 * time.Second, 3 * time.Second} {
		runWithSlowRegistry(t, latency, func(s script) {
			statement := s.nodes[0].process.startStatement(addColumnKind, firstTable, 25*time.Second)
			if s.advanceClock(30 * time.Second); !statement.hasSucceeded() {
				t.Errorf("at a latency of %v: %v", latency, statement.err)
			}
		})
	}
}

// waitBesideStatements runs WaitForDDL with timeout, while clientCount clients send statements whose timeout is too short for the registry.
func (s script) waitBesideStatements(clientCount int, timeout time.Duration) (err error) {
	isDone, process := false, s.nodes[0].process
	process.tasks.Go(func() {
		time.Sleep(time.Second) // The clients begin first.
		ctx, cancel := context.WithTimeout(process.ctx, timeout)
		defer cancel()
		_, waitError := process.catalog.WaitForDDL(ctx, func(*ddl.State) ([]*schema.Table, error) { return nil, nil })
		defer s.lock()()
		isDone, err = true, waitError
	})
	for statements := make([]*statement, clientCount); !isDone; s.advanceClock(10 * time.Millisecond) {
		for index, last := range statements {
			if last == nil || last.isDone {
				statements[index] = s.nodes[index%len(s.nodes)].process.startStatement(addColumnKind, firstTable, 2*time.Second)
				break
			}
		}
	}
	return err
}

// HANG-941. A barrier lets statements pass for maximumTicketDelay, although none of them can commit.
func TestExpectedFailureStatementsThatTimeOutDelayBarrier(t *testing.T) {
	for _, test := range []struct {
		clientCount int
		timeout     time.Duration
		isRefused   bool
	}{{0, 10 * time.Second, false}, {12, 5 * time.Minute, false}, {12, 10 * time.Second, true}} {
		runWithSlowRegistry(t, 1300*time.Millisecond, func(s script) {
			if err := s.waitBesideStatements(test.clientCount, test.timeout); errcode.Is(err, errcode.TableIsReadOnly) != test.isRefused || (err != nil) != test.isRefused {
				t.Errorf("%d clients and a timeout of %v: error %v, expected code 242: %t", test.clientCount, test.timeout, err, test.isRefused)
			}
		})
	}
}
