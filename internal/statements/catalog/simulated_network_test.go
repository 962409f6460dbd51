package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// callRemote runs handle after a latency, even if the caller has timed out or crashed by then. The request or the reply
// can be lost, which the caller learns from an error or from the end of ctx.
func callRemote[T any](ctx context.Context, p *simulatedProcess, description string, delay time.Duration, handle func() (T, error)) (T, error) {
	type reply struct {
		value T
		err   error
	}
	replies := make(chan reply, 1)
	unlock := p.lock()
	deadline, _ := ctx.Deadline()
	random := p.createRandom(p.node.Name, description, deadline.UnixNano())
	isRequestLost, isReplyLost, isUnresponsive := random.Float64() < p.lossRate, random.Float64() < p.lossRate, random.IntN(2) == 0
	requestLatency, replyLatency := delay+p.getLatency(random), p.getLatency(random)
	if p.ctx.Err() == nil && ctx.Err() == nil {
		p.observeCopy()
		p.callDigest += random.Uint64()
		p.runAfter(requestLatency, func() {
			result := reply{err: errUnreachable}
			if !isRequestLost {
				result.value, result.err = handle()
			}
			if isReplyLost {
				result = reply{err: errUnreachable}
			}
			if (!isUnresponsive || !isRequestLost && !isReplyLost) && wait.Sleep(p.simulatedCluster.ctx, replyLatency) {
				replies <- result
			}
		})
	}
	unlock()
	select {
	case result := <-replies:
		return result.value, result.err
	case <-ctx.Done():
		time.Sleep(1 + requestLatency%time.Millisecond) // A timeout can coincide with a timer of the same process.
		return *new(T), ctx.Err()
	}
}

func (n *simulatedNode) getSide() int {
	if time.Now().Before(n.cutUntil) {
		return n.side
	}
	return 0
}

// cutOff puts nodes on a side of their own, without etcd.
func (c *simulatedCluster) cutOff(duration time.Duration, nodes ...*simulatedNode) {
	for _, n := range nodes {
		c.log("%s is cut off for %s", n.Name, duration)
		n.cutUntil, n.side = time.Now().Add(duration), 1+slices.Index(c.nodes, nodes[0])
	}
}

// cutOffFromNodes is cutOff with etcd.
func (c *simulatedCluster) cutOffFromNodes(duration time.Duration, nodes ...*simulatedNode) {
	c.cutOff(duration, nodes...)
	for _, n := range nodes {
		n.reachesEtcdUntil = n.cutUntil
	}
}

func (p *simulatedProcess) canReach(target *simulatedNode) bool {
	return target.process != nil && target.process.catalog != nil && target.getSide() == p.node.getSide() &&
		target.Shard <= p.catalog.config.Topology.GetShardCount()
}

func (p *simulatedProcess) newEnvironment() environment {
	return environment{
		report: simulateMethod(p, (*Catalog).handleReport), prepare: simulateMethod(p, (*Catalog).handlePrepare),
		accept: simulateMethod(p, (*Catalog).handleAccept), fetch: simulateMethod(p, (*Catalog).handleFetch),
		notify: simulateMethod(p, (*Catalog).handleNotify), confirm: simulateMethod(p, (*Catalog).handleConfirm),
		adopt: simulateMethod(p, (*Catalog).handleAdopt), relayRestore: simulateMethod(p, (*Catalog).handleRestoreRelay),
		shareRestore: simulateMethod(p, (*Catalog).handleSharedRestore),
		reportGroup:  simulateMethod(p, (*Catalog).handleReportGroup), notifyGroup: simulateMethod(p, (*Catalog).handleNotifyGroup),
		isSuspected: func(nodeName string) bool {
			defer p.lock()()
			return time.Since(p.failedAt[nodeName]) < 3*time.Second
		},
		generateJitter: func(limit time.Duration) time.Duration { return generateDuration(p.createRandom(p.node.Name), limit) },
		generateID:     func() uint64 { return p.createRandom(p.node.Name).Uint64() },
		// It can count its calls, because a process plans one statement at a time.
		generateUUID: func() string {
			return fmt.Sprintf("%08x-0000-4000-8000-000000000000", p.createRandom(p.node.Name, p.uuidCount.Add(1)).Uint32())
		},
	}
}

func simulateMethod[Request, Response any](p *simulatedProcess,
	handle func(*Catalog, context.Context, *Request) (*Response, error),
) call[Request, Response] {
	return func(ctx context.Context, nodeName string, request *Request) (*Response, error) {
		unlock := p.lock()
		node, delay := p.findNode(nodeName), time.Duration(0)
		if p.delayRequest != nil {
			delay = p.delayRequest(p.node, node, request)
		}
		unlock()
		response, err := callRemote(ctx, p, fmt.Sprintf("%s %T", nodeName, handle), delay, func() (*Response, error) {
			unlock := p.lock()
			target, isReachable := node.process, p.canReach(node)
			unlock()
			if !isReachable {
				return nil, errUnreachable
			}
			deadline, _ := ctx.Deadline()
			handlerContext, cancel := context.WithDeadline(target.ctx, deadline)
			defer cancel()
			response, err := handle(target.catalog, handlerContext, request)
			defer p.lock()()
			target.observeCopy()
			switch {
			case target.ctx.Err() != nil || !p.canReach(node):
				return nil, errUnreachable
			case err != nil:
				return nil, errors.New(err.Error()) // The chain of an error does not cross the network.
			}
			return response, nil
		})
		if err != nil {
			defer p.lock()()
			p.failedAt[nodeName] = time.Now()
		}
		return response, err
	}
}

// simulatedEtcd holds the witness, and the UUIDs of the tables that have keys. Its lineage is that of witness.Stamp.
type simulatedEtcd struct {
	witness   registry.StampedValue
	tables    map[string]bool
	revision  int64
	downUntil time.Time
}

func (e simulatedEtcd) clone() simulatedEtcd {
	e.tables = maps.Clone(e.tables)
	return e
}

// replaceWitness also serves the tests that use the real network.
func (e *simulatedEtcd) replaceWitness(previous registry.StampedValue, value []byte, newLineage uint64) bool {
	if e.witness.Stamp != previous.Stamp || !bytes.Equal(e.witness.Value, previous.Value) {
		return false
	}
	e.revision++
	if e.witness.Stamp.CreateRevision == 0 {
		e.witness.Stamp = registry.Stamp{Lineage: newLineage, CreateRevision: e.revision}
	}
	e.witness.Value = value
	e.witness.Stamp.Version++
	return true
}

func (c *simulatedCluster) wipeRegistry() {
	c.log("the registry is wiped")
	c.recordCoverage("wipe")
	c.etcd = simulatedEtcd{tables: map[string]bool{}}
}

func (c *simulatedCluster) restoreSnapshot(snapshot simulatedEtcd, random *rand.Rand) {
	c.log("the registry is restored from a snapshot")
	c.recordCoverage("rollback")
	c.etcd = snapshot.clone()
	if c.etcd.witness.Value != nil {
		c.etcd.witness.Stamp.Lineage = random.Uint64() | 1
	}
}

func (c *simulatedCluster) copyWitnessBack(snapshot simulatedEtcd) {
	c.log("the witness is copied back")
	if snapshot.witness.Value != nil {
		c.etcd.replaceWitness(c.etcd.witness, snapshot.witness.Value, snapshot.witness.Stamp.Lineage+1)
	}
}

func callEtcd[T any](ctx context.Context, p *simulatedProcess, description string, handle func() T) (T, error) {
	return callRemote(ctx, p, description, 3*p.GetRecentLatency(), func() (result T, err error) {
		defer p.lock()()
		if p.node.getSide() != 0 && time.Now().After(p.node.reachesEtcdUntil) || time.Now().Before(p.etcd.downUntil) || time.Now().Before(p.node.lacksEtcdUntil) {
			return result, errUnreachable
		}
		return handle(), nil
	})
}

func (p *simulatedProcess) ReadWitness(ctx context.Context, _ string) (registry.StampedValue, error) {
	return callEtcd(ctx, p, "read", func() registry.StampedValue { return p.etcd.witness })
}

func (p *simulatedProcess) ReplaceWitness(ctx context.Context, _ string, previous registry.StampedValue, value []byte) (bool, error) {
	return callEtcd(ctx, p, "replace", func() bool {
		isReplaced := p.etcd.replaceWitness(previous, value, p.createRandom().Uint64()|1)
		if trigger := p.afterProposal; trigger != nil && isReplaced {
			p.afterProposal = nil
			trigger(p.node)
		}
		return isReplaced
	})
}

func (p *simulatedProcess) GetRecentLatency() time.Duration {
	defer p.lock()()
	return p.etcdLatency
}

func (p *simulatedProcess) ListTables(ctx context.Context) ([]string, error) {
	return callEtcd(ctx, p, "list", func() []string { return slices.Sorted(maps.Keys(p.etcd.tables)) })
}

func (p *simulatedProcess) DeleteTable(ctx context.Context, tableUUID string) error {
	_, err := callEtcd(ctx, p, "delete", func() struct{} {
		delete(p.etcd.tables, tableUUID)
		p.removedTables[tableUUID] = true
		return struct{}{}
	})
	return err
}
