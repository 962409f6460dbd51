//go:build pending_port

package simulation

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

const (
	registryTimeout = 300 * time.Millisecond
	// maxOperations is etcd's limit for one transaction.
	maxOperations = 128
)

var errTimeout = errors.New("timeout")

// registryServer is etcd, with every state that it has had.
type registryServer struct {
	keys       map[string][]byte // Replaced, not modified.
	history    []map[string][]byte
	downUntil  [replicaCount]time.Duration // For each node.
	writeCount int
	afterWrite func() // Runs once.
}

func (r *registryServer) replace(keys map[string][]byte) {
	r.keys, r.history = keys, append(r.history, r.keys)
}

func (r *registryServer) list() []registry.KeyValue {
	var keys []registry.KeyValue
	for _, key := range slices.Sorted(maps.Keys(r.keys)) {
		keys = append(keys, registry.KeyValue{Key: key, Value: r.keys[key]})
	}
	return keys
}

func (w *world) executeTransaction(transaction *registry.Transaction) registry.Result {
	r := &w.registry
	if transaction.ReadAll {
		return registry.Result{Succeeded: true, Keys: r.list()}
	}
	if actual := (registry.Guard{Claim: r.keys[registry.ClaimKey], Head: r.keys[registry.HeadKey]}); !actual.Equal(transaction.Guard) {
		return registry.Result{Actual: actual}
	}
	if count := len(transaction.Puts) + len(transaction.Deletes); count >= maxOperations {
		w.fail("a transaction has %d operations", count)
	} else if count == 0 {
		return registry.Result{Succeeded: true, KeyCount: len(r.keys)}
	}
	keys, isPut := maps.Clone(r.keys), map[string]bool{}
	for _, put := range transaction.Puts {
		if isPut[put.Key] || slices.ContainsFunc(transaction.Deletes, func(deleted registry.KeyRange) bool { return deleted.Contains(put.Key) }) {
			w.fail("a transaction writes key %s twice", put.Key)
		}
		keys[put.Key], isPut[put.Key] = put.Value, true
	}
	for _, deleted := range transaction.Deletes {
		w.recordCoverage("trim")
		maps.DeleteFunc(keys, func(key string, _ []byte) bool { return deleted.Contains(key) })
	}
	previous := r.keys
	r.replace(keys)
	r.writeCount++
	if trigger := r.afterWrite; trigger != nil {
		r.afterWrite = nil
		trigger()
	}
	w.oracle.observeRegistryWrite(transaction, previous)
	return registry.Result{Succeeded: true, KeyCount: len(keys)}
}

// sendToRegistry runs one attempt. It can time out and still be executed, much later.
func (n *node) sendToRegistry(p *process, request replication.RegistryRequest) {
	isAnswered := false
	answer := func(result registry.Result, err error) {
		if !isAnswered {
			isAnswered = true
			n.deliver(p, func() { p.machine.HandleRegistryResult(request.ID, result, err) })
		}
	}
	n.schedule(registryTimeout, func() { answer(registry.Result{}, errTimeout) })
	if n.now < n.registry.downUntil[n.replica] || n.chance(n.lossRate) {
		return
	}
	n.scheduleStep(step{kind: transactionStep, replica: n.replica, transaction: request.Transaction}, n.getLatency(), func() {
		result := n.executeTransaction(request.Transaction)
		if isAnswered && result.Succeeded && request.Transaction.Purpose != registry.PurposeRead {
			n.recordCoverage("late write")
		}
		if !n.chance(n.lossRate) {
			n.scheduleStep(step{kind: transactionReplyStep, replica: n.replica, transaction: request.Transaction}, n.getLatency(), func() { answer(result, nil) })
		}
	})
}

// damageRegistry replaces the registry's content. The watch of a node notices it or not.
func (w *world) damageRegistry(description string, keys map[string][]byte) {
	w.log("the registry is %s", description)
	w.registry.replace(keys)
	for _, n := range w.nodes {
		if p := n.process; w.chance(0.3) {
			n.enqueueEvent(p, w.getLatency(), func() { p.machine.HandleRegistryChange() })
		}
	}
}

// deleteKeys removes one key, one subtree or everything.
func (w *world) deleteKeys() {
	keys := maps.Clone(w.registry.keys)
	prefix := pick(w.random, "", "", "", "log/", "checkpoint/", "replicas/", registry.ClaimKey, registry.HeadKey)
	if stored := w.registry.list(); len(stored) > 0 && w.chance(0.2) {
		prefix = pick(w.random, stored...).Key
	}
	maps.DeleteFunc(keys, func(key string, _ []byte) bool { return strings.HasPrefix(key, prefix) })
	w.damageRegistry("wiped under prefix '"+prefix+"'", keys)
}

// rollBack returns to an earlier state, or copies some of its keys back.
func (w *world) rollBack() {
	history := w.registry.history
	if len(history) == 0 {
		return
	}
	earlier := history[len(history)-1-w.random.IntN(min(len(history), pick(w.random, 2, 6, len(history))))]
	if w.chance(0.8) {
		w.damageRegistry("rolled back", earlier)
		return
	}
	keys := maps.Clone(w.registry.keys)
	for _, key := range slices.Sorted(maps.Keys(earlier)) {
		if w.chance(0.5) {
			keys[key] = earlier[key]
		}
	}
	w.damageRegistry("mixed with old keys", keys)
}
