package catalog

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/fanout"
)

// peerLoad counts the calls among the nodes. A caller needs one connection for each node that it calls.
type peerLoad struct {
	callCounts map[*simulatedNode]int                     // By receiver.
	callers    map[*simulatedNode]map[*simulatedNode]bool // By receiver.
}

// measureLoad returns the calls that start during run. It holds the mutex, as a script does.
func (s script) measureLoad(run func()) peerLoad {
	load := peerLoad{map[*simulatedNode]int{}, map[*simulatedNode]map[*simulatedNode]bool{}}
	s.delayRequest = func(source, target *simulatedNode, _ any) time.Duration {
		if load.callers[target] == nil {
			load.callers[target] = map[*simulatedNode]bool{}
		}
		load.callCounts[target]++
		load.callers[target][source] = true
		return 0
	}
	run()
	s.delayRequest = nil
	return load
}

// countMaxReceivers returns the most nodes that one node has called.
func (l peerLoad) countMaxReceivers() (maxCount int) {
	receiverCounts := map[*simulatedNode]int{}
	for _, callers := range l.callers {
		for caller := range callers {
			receiverCounts[caller]++
			maxCount = max(maxCount, receiverCounts[caller])
		}
	}
	return maxCount
}

// checkHealth runs CheckHealth on n.
func (s script) checkHealth(n *simulatedNode) (health Health) {
	p := n.process
	s.runUnlocked(func() { health = p.catalog.CheckHealth(p.ctx) })
	return health
}

func (l peerLoad) summarize() (callCount, connectionCount, maxCallerCount int) {
	for target, callers := range l.callers {
		callCount, connectionCount, maxCallerCount = callCount+l.callCounts[target], connectionCount+len(callers), max(maxCallerCount, len(callers))
	}
	return callCount, connectionCount, maxCallerCount
}

// restoreOnEveryNode is SYSTEM RESTORE REPLICA on all nodes at once.
func (s script) restoreOnEveryNode() {
	var restores sync.WaitGroup
	for _, n := range s.nodes {
		p, delay := n.process, generateDuration(s.createRandom(n.Name), time.Millisecond)
		restores.Go(func() {
			time.Sleep(delay)
			ctx, cancel := context.WithTimeout(p.ctx, recoveryTimeout)
			defer cancel()
			if _, err := p.catalog.RestoreForShard(ctx); err != nil {
				defer s.lock()()
				s.fail("the restore on %s has failed: %v", n.Name, err)
			}
		})
	}
	s.runUnlocked(restores.Wait)
	if s.etcd.witness.Value == nil {
		s.fail("the witness is absent after the restores")
	}
}

// TestLoadGrowsWithNodeCount runs on the virtual clock, so that the periodic calls and the retries do not depend on the machine.
func TestLoadGrowsWithNodeCount(t *testing.T) {
	// The 15 voters call each other, whatever the size of the cluster.
	const voterCount, voterCallCount, voterConnectionCount = 15, 5000, 15 * 15
	const maxConnectionsPerNode = 6
	maxCallsPerNode := map[string]int{"DDL": 10, "status": 2, "restore": 10, "cold start": 35} // With the periodic polls.
	for _, shardCount := range []int{10, 100} {
		t.Run(fmt.Sprint(shardCount, "-shards"), func(t *testing.T) {
			t.Parallel()
			loads := map[string]peerLoad{}
			result := runSimulation(t, *firstSeed, clusterSize{shardCount, shardCount}, profile{}, func(c *simulatedCluster) {
				defer c.lock()()
				s := script{c}
				s.runUnlocked(s.startNodes)
				s.advanceClock(2 * statementTime)
				loads["DDL"] = s.measureLoad(func() { s.mustExecute(s.nodes[len(s.nodes)-1], createKind) })
				loads["status"] = s.measureLoad(func() {
					if health := s.checkHealth(s.nodes[len(s.nodes)-1]); health.ReadError != nil || health.VerifiedCount != voterCount {
						s.fail("the health is %+v, expected no error and %d verified voters", health, voterCount)
					}
				})
				s.wipeRegistry()
				loads["restore"] = s.measureLoad(s.restoreOnEveryNode)
				s.wipeRegistry()
				loads["cold start"] = s.measureLoad(func() {
					for _, n := range s.nodes {
						s.crashNode(n, time.Millisecond+generateDuration(s.createRandom(n.Name), time.Second))
					}
					s.advanceClock(2 * statementTime)
				})
				for _, n := range s.nodes {
					if !n.process.catalog.IsReady() {
						s.fail("%s has not confirmed the catalog after the cold start", n.Name)
					}
				}
			})
			if result.failure != "" {
				t.Fatal(result.failure)
			}
			nodeCount := 3 * shardCount
			for name, load := range loads {
				callCount, connectionCount, maxCallerCount := load.summarize()
				t.Logf("%s: %d calls, %d connections, at most %d callers of one node", name, callCount, connectionCount, maxCallerCount)
				// A relay is also a node of its shard, and calls a voter.
				if actual, expected := load.countMaxReceivers(), fanout.Width+nodeCount/fanout.Width+4; actual > expected {
					t.Errorf("%s: one node calls %d others, expected at most %d", name, actual, expected)
				}
				if expected := voterCallCount + maxCallsPerNode[name]*nodeCount; callCount > expected {
					t.Errorf("%s: %d calls, expected at most %d", name, callCount, expected)
				}
				if expected := voterConnectionCount + maxConnectionsPerNode*nodeCount; connectionCount > expected {
					t.Errorf("%s: %d connections, expected at most %d", name, connectionCount, expected)
				}
				if expected := voterCount + nodeCount/3; maxCallerCount > expected {
					t.Errorf("%s: %d nodes call the same one, expected at most %d", name, maxCallerCount, expected)
				}
			}
		})
	}
}

func TestStatementReachesAllNodesDespiteFailedRelays(t *testing.T) {
	const shardCount = 40
	result := runSimulation(t, *firstSeed, clusterSize{shardCount, shardCount}, profile{}, func(c *simulatedCluster) {
		defer c.lock()()
		s := script{c}
		s.runUnlocked(s.startNodes)
		s.advanceClock(2 * statementTime)
		stoppedRelay, frozenRelay := s.nodes[fanout.Width], s.nodes[2*fanout.Width]
		s.stopNodes(stoppedRelay)
		s.delayRequest = func(_, target *simulatedNode, _ any) time.Duration {
			if target == frozenRelay {
				return time.Minute
			}
			return 0
		}
		const timeout = 4 * notifyTimeout
		executed := s.nodes[0].process.startStatement(createKind, firstTable, timeout)
		if s.advanceClock(timeout); !executed.hasSucceeded() {
			s.fail("%s has not succeeded within %v: %v", executed.text, timeout, executed.err)
		}
		head := s.nodes[0].process.catalog.current.Load().history.GetHead()
		for _, n := range s.nodes {
			if n != stoppedRelay && n != frozenRelay && !n.process.catalog.current.Load().history.Contains(head) {
				s.fail("%s lacks entry %s after the statement", n.Name, head)
			}
		}
		s.delayRequest = nil
	})
	if result.failure != "" {
		t.Fatal(result.failure)
	}
}
