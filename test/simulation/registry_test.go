package simulation

import (
	"cmp"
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

// etcd holds what all prefixes share.
type etcd struct {
	lineage  uint64
	revision int64
	raftTerm uint64       // A restore raises it, and it never falls, so that only the lineage shows a snapshot restore.
	history  []etcdBackup // The state before each write.
	// firstProvenTerm is the Raft term after the last in which the clock of etcd has shown a revert of its memory or a pause.
	firstProvenTerm uint64
}

type etcdBackup struct {
	lineage  uint64
	revision int64
	prefixes []keySpace // Parallel to listPrefixes.
}

type storedKey struct {
	value                                []byte
	createRevision, modRevision, version int64
}

// registryDamage says what has happened to a registry since a leader last published it.
type registryDamage struct {
	isVisible bool // Keys were deleted or copied back, or a snapshot was restored.
	isSilent  bool // etcd's data directories were replaced by an earlier copy.
}

// keySpace is the content of one prefix. keys is replaced, and not modified.
type keySpace struct {
	keys   map[string]*storedKey
	damage registryDamage
}

// registryServer is one prefix of etcd.
type registryServer struct {
	keySpace
	downUntil              [replicaCount]time.Duration // For each node.
	writeCount, faultCount int
	afterWrite             func() // Runs once.
}

func (w *world) listPrefixes() (prefixes []*registryServer) {
	for _, g := range w.groups {
		prefixes = append(prefixes, &g.registry)
	}
	return append(prefixes, &w.catalog.witness)
}

func (w *world) backUpEtcd() etcdBackup {
	backup := etcdBackup{lineage: w.etcd.lineage, revision: w.etcd.revision}
	for _, prefix := range w.listPrefixes() {
		backup.prefixes = append(backup.prefixes, prefix.keySpace)
	}
	return backup
}

func (s keySpace) getKey(key string) storedKey {
	if stored := s.keys[key]; stored != nil {
		return *stored
	}
	return storedKey{}
}

func (s keySpace) listKeys() (keys []registry.KeyValue) {
	for _, key := range slices.Sorted(maps.Keys(s.keys)) {
		keys = append(keys, registry.KeyValue{Key: key, Value: s.keys[key].value})
	}
	return keys
}

func (w *world) getStamp(stored storedKey) registry.Stamp {
	return registry.Stamp{Lineage: w.etcd.lineage, CreateRevision: stored.createRevision, Version: stored.version, RaftTerm: w.etcd.raftTerm}
}

func (w *world) writeKeys(prefix *registryServer, puts []registry.KeyValue, deletes []registry.KeyRange) {
	w.etcd.history = append(w.etcd.history, w.backUpEtcd())
	w.etcd.revision++
	keys := maps.Clone(prefix.keys)
	if keys == nil {
		keys = map[string]*storedKey{}
	}
	for _, put := range puts {
		previous, revision := prefix.getKey(put.Key), w.etcd.revision
		keys[put.Key] = &storedKey{put.Value, cmp.Or(previous.createRevision, revision), revision, previous.version + 1}
	}
	for _, deleted := range deletes {
		maps.DeleteFunc(keys, func(key string, _ *storedKey) bool { return deleted.Contains(key) })
	}
	prefix.keys = keys
}

func (g *group) readAll(space keySpace) registry.Result {
	return registry.Result{
		Succeeded: true, Keys: space.listKeys(), HeadStamp: g.getStamp(space.getKey(registry.HeadKey)), Revision: g.etcd.revision,
		MayBeReverted: g.etcd.raftTerm < g.etcd.firstProvenTerm,
	}
}

func (g *group) readImage() *registry.Image {
	return registry.ReadImage(g.readAll(g.registry.keySpace))
}

func (g *group) executeTransaction(transaction *registry.Transaction) registry.Result {
	r := &g.registry
	if transaction.RevokedLineage == g.etcd.lineage {
		g.replaceLineage()
	}
	if transaction.ReadAll {
		return g.readAll(r.keySpace)
	}
	claim, head := r.getKey(registry.ClaimKey), r.getKey(registry.HeadKey)
	if actual := (registry.Guard{Claim: claim.value, Head: head.value}); !actual.Equal(transaction.Guard) {
		return registry.Result{Actual: actual, Revision: max(claim.modRevision, head.modRevision)}
	}
	if len(transaction.Puts)+len(transaction.Deletes) > 0 {
		g.executeWrites(transaction)
	}
	result := registry.Result{Succeeded: true, Revision: g.etcd.revision, RaftTerm: g.etcd.raftTerm}
	if transaction.CountKeys {
		result.KeyCount = len(r.keys)
		for _, stored := range r.keys {
			if stored.modRevision > transaction.CheckedRevision {
				result.ModRevisions = append(result.ModRevisions, stored.modRevision)
			}
		}
	}
	return result
}

func (g *group) executeWrites(transaction *registry.Transaction) {
	r, isPut := &g.registry, map[string]bool{}
	if count := len(transaction.Puts) + len(transaction.Deletes); count >= maxOperations {
		g.fail("a transaction has %d operations", count)
	}
	for _, put := range transaction.Puts {
		if isPut[put.Key] || slices.ContainsFunc(transaction.Deletes, func(deleted registry.KeyRange) bool { return deleted.Contains(put.Key) }) {
			g.fail("a transaction writes key %s twice", put.Key)
		}
		isPut[put.Key] = true
	}
	g.writeKeys(r, transaction.Puts, transaction.Deletes)
	r.writeCount++
	if len(transaction.Deletes) > 0 && transaction.Purpose != registry.PurposeRestore && r.damage == (registryDamage{}) {
		g.recordCoverage("trim")
		if problem := g.readImage().Problem; problem != nil {
			g.fail("a leader's trim left the registry incomplete: %v", problem)
		}
	}
	if trigger := r.afterWrite; trigger != nil {
		r.afterWrite = nil
		trigger()
	}
}

// isPublication reports whether transaction is the one that starts an epoch.
func isPublication(transaction *registry.Transaction) bool {
	return transaction.Purpose == registry.PurposeRestore &&
		slices.ContainsFunc(transaction.Puts, func(put registry.KeyValue) bool { return strings.HasPrefix(put.Key, "replicas/") })
}

// sendToRegistry runs one attempt. It can time out and still be executed, much later.
func (n *node) sendToRegistry(p *process, request replication.RegistryRequest) {
	isAnswered, transaction, readFaultCount := false, request.Transaction, p.readFaultCount
	entries := n.oracle.observeProposals(p, transaction)
	p.registryRequestID = request.ID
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
	n.scheduleStep(step{kind: transactionStep, replica: n.replica, transaction: transaction}, n.getLatency(), func() {
		result := n.executeTransaction(transaction)
		if transaction.ReadAll && request.ID == p.registryRequestID {
			n.oracle.observeFullRead(p)
		}
		if result.Succeeded && transaction.Purpose != registry.PurposeRead {
			n.oracle.observeLogged(entries)
			if isPublication(transaction) && readFaultCount == n.registry.faultCount {
				n.registry.damage = registryDamage{}
			}
			if isAnswered {
				n.recordCoverage("late write")
			}
		}
		if !n.chance(n.lossRate) {
			n.scheduleStep(step{kind: transactionReplyStep, replica: n.replica, transaction: transaction}, n.getLatency(), func() { answer(result, nil) })
		}
	})
}

// markDamaged follows each fault of the prefix that a reader can see.
func (r *registryServer) markDamaged() {
	r.damage.isVisible = true
	r.faultCount++
}

// wipeRegistry deletes the keys that start with prefix.
func (g *group) wipeRegistry(prefix string) {
	g.log("the registry is wiped under prefix '%s'", prefix)
	g.writeKeys(&g.registry, nil, []registry.KeyRange{{Start: prefix, End: prefix + "\xff"}})
	if !strings.HasPrefix(prefix, "replicas/") {
		g.registry.markDamaged()
	}
}

// wipeEtcd starts etcd on empty directories.
func (w *world) wipeEtcd() {
	w.restoreEtcd(etcdBackup{prefixes: make([]keySpace, len(w.listPrefixes()))}, false)
}

// restoreEtcd restores backup as a snapshot, or, if isSilent, as a copy of the data directories.
func (w *world) restoreEtcd(backup etcdBackup, isSilent bool) {
	w.log("etcd is rolled back from revision %d to %d, silently: %t", w.etcd.revision, backup.revision, isSilent)
	w.etcd.history = append(w.etcd.history, w.backUpEtcd())
	w.etcd.lineage, w.etcd.revision = backup.lineage, backup.revision
	w.etcd.raftTerm++
	if !isSilent {
		w.etcd.lineage = w.random.Uint64() | 1
	}
	for index, prefix := range w.listPrefixes() {
		prefix.keySpace = backup.prefixes[index]
		prefix.damage = registryDamage{isVisible: prefix.damage.isVisible || !isSilent, isSilent: isSilent}
		prefix.faultCount++
	}
}

// restoreEtcdAtSameTerm is restoreEtcd without a sign in the Raft term. A restored snapshot can regain its term, and a
// snapshot of etcd's memory keeps it.
func (w *world) restoreEtcdAtSameTerm(backup etcdBackup, isSilent bool) {
	w.restoreEtcd(backup, isSilent)
	w.etcd.raftTerm--
}

// revertEtcdMemory reverts etcd to an image of its memory, which only its clock shows.
func (w *world) revertEtcdMemory(backup etcdBackup) {
	w.restoreEtcdAtSameTerm(backup, true)
	w.etcd.firstProvenTerm = w.etcd.raftTerm + 1
}

// replaceLineage makes a silent rollback visible in every prefix.
func (w *world) replaceLineage() {
	w.etcd.history = append(w.etcd.history, w.backUpEtcd())
	w.etcd.lineage = w.random.Uint64() | 1
	for _, prefix := range w.listPrefixes() {
		prefix.damage.isSilent = false
		prefix.markDamaged()
	}
}

// copyKeysBack writes each of the group's keys in backup with the given probability.
func (g *group) copyKeysBack(backup etcdBackup, probability float64) {
	g.log("keys of revision %d are copied back", backup.revision)
	puts := slices.DeleteFunc(backup.prefixes[g.shard-1].listKeys(), func(registry.KeyValue) bool { return !g.chance(probability) })
	g.writeKeys(&g.registry, puts, nil)
	g.registry.markDamaged()
}
