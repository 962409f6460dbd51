//go:build pending_port

package simulation

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

const tableUUID = "11111111-1111-1111-1111-111111111111"

// Rows in the last partition are never dropped, so that they can be checked after any fork.
var partitions = []string{"1", "2", "3"}

type clients struct {
	inserts []*insert
	leader  int // The replica that last answered as the leader.
	// catalog is always available here. The group logs its operations, which any node submits at any time.
	catalog         *ddl.State
	hasGroupStarted bool
	isIdle          bool
}

// insert is one client insert, which can be attempted many times.
type insert struct {
	block      replication.Block
	partitions []string
	salvaged   []share // Parallel to partitions, for a replay.
	dropFloors []uint64
}

// initialCatalog is immutable, so the schedules share it.
var initialCatalog = func() *ddl.State {
	empty, err := ddl.Decode(nil, nil)
	if err == nil {
		empty, err = empty.Apply(ddl.PlanAdoption(0, nil, empty))
	}
	if err != nil {
		panic(err)
	}
	return applyStatement(empty, "CREATE TABLE t (p UInt8) ENGINE = MergeTree PARTITION BY p ORDER BY p", tableUUID)
}()

func applyStatement(state *ddl.State, text, uuid string) *ddl.State {
	statement, err := sql.Parse(text)
	var entry ddl.Entry
	if err == nil {
		entry, err = ddl.Plan(state, ddl.Request{Statement: statement, UUID: uuid, ShardCount: 1})
	}
	if err == nil && entry.Change != nil {
		state, err = state.Apply(entry.Change)
	}
	if err != nil {
		panic(fmt.Sprintf("%s: %v", text, err))
	}
	return state
}

func (w *world) startClients() {
	w.clients.catalog = initialCatalog
	repeat := func(meanInterval time.Duration, isEnabled func() bool, act func()) {
		var next func()
		next = func() {
			if isEnabled() {
				act()
				w.schedule(w.randomDuration(2*meanInterval), next)
			}
		}
		w.schedule(w.randomDuration(meanInterval), next)
	}
	whileFaults := func() bool { return w.hasFaults }
	repeat(pick(w.random, 30*time.Millisecond, 150*time.Millisecond), whileFaults, w.sendInsert)
	repeat(300*time.Millisecond, whileFaults, w.sendRead)
	repeat(pick(w.random, time.Second, 10*time.Second), whileFaults, w.sendStatement)
	repeat(200*time.Millisecond, func() bool { return !w.clients.isIdle }, w.driveDDL)
}

// callLeader sends request to the last known leader, or sometimes to any replica, such as a deposed one.
func (w *world) callLeader(request *replication.Request, respond func(*node, replication.Reply)) {
	n := w.nodes[w.clients.leader]
	if w.hasFaults && w.chance(0.25) {
		n = pick(w.random, w.nodes[:]...)
	}
	n.submit(request, func(reply replication.Reply) {
		if reply.Epoch != 0 {
			w.clients.leader = n.replica
		} else if w.clients.leader == n.replica {
			w.clients.leader = w.random.IntN(replicaCount)
		}
		respond(n, reply)
	})
}

func (w *world) createInsert() *insert {
	created := &insert{}
	binary.BigEndian.PutUint16(created.block.ID[:], uint16(len(w.clients.inserts)))
	for _, index := range w.random.Perm(len(partitions))[:pick(w.random, 1, 1, 2, 3)] {
		created.partitions = append(created.partitions, partitions[index])
	}
	created.block.PartitionCount = uint32(len(created.partitions))
	w.clients.inserts = append(w.clients.inserts, created)
	return created
}

// sendInsert sends new inserts and retries. Several are combined into one entry, as a node does with concurrent ones.
func (w *world) sendInsert() {
	var combined []*insert
	for range pick(w.random, 1, 1, 1, 2, 3) {
		var next insert
		if earlier := w.clients.inserts; len(earlier) > 0 && w.chance(0.4) {
			next = *earlier[len(earlier)-1-w.random.IntN(min(len(earlier), pick(w.random, 3, len(earlier))))]
			if !w.profile.mayFork && w.chance(0.05) {
				next.block.ContentHash[0]++ // The same token with other values.
			}
		} else {
			next = *w.createInsert()
		}
		if !slices.ContainsFunc(combined, func(other *insert) bool { return other.block.ID == next.block.ID }) {
			combined = append(combined, &next)
		}
	}
	w.attemptInserts(combined, func(bool) {})
}

func (w *world) sendRead() {
	reader, acknowledged := pick(w.random, w.nodes[:]...), w.oracle.acknowledgedIndex
	w.callLeader(&replication.Request{Read: &replication.Read{}}, func(_ *node, reply replication.Reply) {
		if reply.Outcome == replication.Done && !w.profile.mayFork && reply.Position.Index < acknowledged {
			w.fail("a confirmed read is at index %d, but index %d was acknowledged before it", reply.Position.Index, acknowledged)
		}
		w.schedule(w.getLatency(), func() { w.oracle.checkRead(reader) })
	})
}

func (w *world) sendStatement() {
	partition := pick(w.random, partitions[:len(partitions)-1]...)
	statements := []string{
		"ALTER TABLE t DROP PARTITION " + partition, "ALTER TABLE t DROP PARTITION " + partition,
		"ALTER TABLE t DETACH PARTITION " + partition, "ALTER TABLE t ATTACH PARTITION " + partition,
		"SYSTEM STOP MERGES t PARTITION " + partition, "SYSTEM START MERGES t",
		"ALTER TABLE t ADD COLUMN c" + strconv.FormatUint(w.sequence, 10) + " UInt8",
	}
	if !w.profile.mayFork {
		statements = append(statements, "TRUNCATE TABLE t")
	}
	switch w.random.IntN(5) {
	case 0:
		w.callLeader(&replication.Request{Optimize: new("")}, func(*node, replication.Reply) {})
	case 1:
		w.expirePart(partition)
	default:
		text := pick(w.random, statements...)
		w.log("statement: %s", text)
		w.clients.catalog = applyStatement(w.clients.catalog, text, fmt.Sprint(w.sequence))
	}
}

// expirePart drops one part, as the TTL does.
func (w *world) expirePart(partitionID string) {
	n := w.nodes[w.clients.leader]
	if n.process == nil {
		return
	}
	state := n.machine.Manifest()
	if partition := state.Partitions[partitionID]; partition != nil && len(partition.Parts) > 0 {
		expired := pick(w.random, partition.Parts...)
		drop := &replication.Drop{Parts: []manifest.Range{{Partition: partitionID, Min: expired.Min, Max: expired.Max}}, Version: state.Version}
		n.submit(&replication.Request{Drop: drop}, func(replication.Reply) {})
	}
}

// driveDDL submits the operation that one replica, whose view can be old, treats as the next.
func (w *world) driveDDL() {
	n := pick(w.random, w.nodes[:]...)
	if n.process == nil {
		return
	}
	version := n.machine.Manifest().Version
	w.clients.hasGroupStarted = w.clients.hasGroupStarted || version > 0
	if change := w.clients.catalog.PlanGroupChange(tableUUID, version); change != nil {
		w.callLeader(&replication.Request{Change: change}, func(_ *node, reply replication.Reply) { w.oracle.observeAcknowledgement(reply) })
	}
}
