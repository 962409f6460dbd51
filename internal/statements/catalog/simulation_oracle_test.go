package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// oracle records every entry that any node has installed, and judges the nodes and the statements by them.
//
// The entries form a tree. A branch is a forced or first entry with its descendants up to the next forced ones. Every rule
// holds without exception within a branch, and only --abandon-ddl may create a second one.
type oracle struct {
	profile    profile
	trace      []string
	failure    string
	coverage   map[string]int
	callDigest uint64

	mayForce bool
	entries  map[consensus.Head]*installedEntry
	// successors holds the entry that follows each head without being forced.
	successors map[consensus.Head]consensus.Head
	// lastIndexes holds the highest installed index of each branch.
	lastIndexes   map[consensus.Head]uint64
	startRecords  map[manifest.GroupID][]*installedEntry // The entries that record that the group has started, at most one in each history.
	removedTables map[string]bool
	statements    []*statement
}

type installedEntry struct {
	*consensus.Entry
	change      *ddl.Change
	branch      consensus.Head
	installTime time.Time // On the first node.
}

func newOracle(faults profile) oracle {
	return oracle{
		profile: faults, coverage: map[string]int{}, entries: map[consensus.Head]*installedEntry{},
		successors: map[consensus.Head]consensus.Head{}, lastIndexes: map[consensus.Head]uint64{},
		startRecords: map[manifest.GroupID][]*installedEntry{}, removedTables: map[string]bool{},
	}
}

func (c *simulatedCluster) log(format string, arguments ...any) {
	if c.ctx.Err() != nil {
		return
	}
	c.trace = append(c.trace, fmt.Sprintf("%013.9f ", time.Since(c.startedAt).Seconds())+fmt.Sprintf(format, arguments...))
}

func (c *simulatedCluster) fail(format string, arguments ...any) {
	if c.failure == "" {
		c.failure = fmt.Sprintf(format, arguments...)
		c.log("VIOLATION: %s", c.failure)
	}
}

func (o *oracle) recordCoverage(occurrence string) { o.coverage[occurrence]++ }

// observeCopy runs before a process sends or answers anything.
func (p *simulatedProcess) observeCopy() {
	if p.catalog == nil || p.node.process != p {
		return
	}
	local := p.catalog.current.Load()
	if p.catalog.acceptor.Load().IsVerified || !p.catalog.isCandidate() && len(local.history) > 0 {
		p.node.diskState = intactDisk
	}
	if local == p.observedCopy {
		return
	}
	if previous := p.observedCopy; previous != nil && !local.history.Contains(previous.history.GetHead()) {
		p.recordCoverage("adoption")
		if !p.mayForce {
			p.fail("%s has moved from entry %s to %s, which is no descendant", p.node.Name, previous.history.GetHead(), local.history.GetHead())
		}
	}
	p.observedCopy = local
	for _, header := range local.history {
		if p.entries[header.Head] == nil {
			entry, err := p.catalog.files.readEntry(local, header.Head)
			if err != nil {
				panic(err)
			}
			p.recordEntry(entry)
		}
	}
}

func (p *simulatedProcess) recordEntry(entry *consensus.Entry) {
	change, err := ddl.DecodeChange(entry.Change)
	if err != nil {
		panic(err)
	}
	p.log("%s has installed entry %s: %s", p.node.Name, entry.Head, change.Summary)
	installed, parent := &installedEntry{Entry: entry, change: change, branch: entry.Head, installTime: time.Now()}, p.entries[entry.Parent]
	if entry.Generation > entry.Parent.Generation {
		p.recordCoverage("forced generation")
		if !p.mayForce {
			p.fail("entry %s is forced without --abandon-ddl", entry.Head)
		}
	} else {
		if sibling, exists := p.successors[entry.Parent]; exists {
			p.fail("the catalog has forked at index %d: %q and %q", entry.Head.Index, p.entries[sibling].change.Summary, change.Summary)
		}
		p.successors[entry.Parent] = entry.Head
		if parent != nil {
			installed.branch = parent.branch
		}
	}
	if parent != nil && !slices.Equal(parent.Voters, entry.Voters) {
		p.recordCoverage("change of voters")
	}
	p.entries[entry.Head], p.lastIndexes[installed.branch] = installed, entry.Head.Index
	for uuid, shards := range change.StartedShards {
		for _, shardNumber := range shards {
			group := manifest.GroupID{Table: uuid, Shard: shardNumber}
			p.startRecords[group] = append(p.startRecords[group], installed)
		}
	}
}

func (p *simulatedProcess) checkStartOptions(tableUUID string, options replica.StartOptions) {
	for _, record := range p.startRecords[manifest.GroupID{Table: tableUUID, Shard: p.node.Shard}] {
		if options.IsNew && record.installTime.Before(p.startTime) {
			p.fail("%s starts the group of %s as new, although it took inserts before the process started", p.node.Name, tableUUID)
		}
	}
}

// startConfirmation checks that a confirmation has every entry of its branch that any node had installed before it began.
func (p *simulatedProcess) startConfirmation() {
	expectedIndexes := maps.Clone(p.lastIndexes)
	p.tasks.Go(func() {
		result, err := p.catalog.confirmWithRetries(p.ctx)
		defer p.lock()()
		if err != nil || p.ctx.Err() != nil {
			return
		}
		p.observeCopy()
		p.recordCoverage("confirmation")
		if expected := expectedIndexes[p.entries[result.Head].branch]; result.Head.Index < expected {
			p.fail("%s has confirmed the stale entry %s, expected index %d", p.node.Name, result.Head, expected)
		}
	})
}

type statementKind int

const (
	createKind statementKind = iota
	addColumnKind
	dropPartitionKind
	dropTableKind
)

type statement struct {
	kind statementKind
	text string
	// summaryPrefix identifies its entries. Only two drops of one table share it.
	summaryPrefix string
	cancel        context.CancelFunc
	mustSucceed   bool
	isDone        bool
	err           error // errCrashed if no answer was sent.
}

func (s *statement) hasSucceeded() bool { return s.isDone && s.err == nil }

// isRefused reports whether the answer says that the statement has no effect.
func (s *statement) isRefused() bool {
	return s.err != nil && errcode.GetHTTPStatus(s.err) != http.StatusConflict && !errors.Is(s.err, errCrashed)
}

func newStatement(kind statementKind, tableName string, number int) *statement {
	s := &statement{kind: kind}
	switch kind {
	case createKind:
		s.text = fmt.Sprintf("CREATE TABLE t%d (a UInt32, t DateTime) PARTITION BY a ORDER BY a TTL t + INTERVAL 1 DAY", number)
		s.summaryPrefix = fmt.Sprintf("CREATE TABLE default.t%d ", number)
	case addColumnKind:
		s.summaryPrefix = fmt.Sprintf("ALTER TABLE default.%s ADD COLUMN c%d_", tableName, number)
		s.text = s.summaryPrefix + " UInt8"
	case dropPartitionKind:
		s.summaryPrefix = fmt.Sprintf("ALTER TABLE default.%s DROP PARTITION ID '%d'", tableName, number)
		s.text = s.summaryPrefix
	case dropTableKind:
		s.text = "DROP TABLE default." + tableName
		s.summaryPrefix = s.text + ";"
	}
	return s
}

func (p *simulatedProcess) startStatement(kind statementKind, tableName string, timeout time.Duration) *statement {
	s := newStatement(kind, tableName, len(p.statements))
	p.statements = append(p.statements, s)
	parsed, err := sql.Parse(s.text)
	if err != nil {
		panic(err)
	}
	p.log("%s receives %s", p.node.Name, s.text)
	var ctx context.Context
	ctx, s.cancel = context.WithTimeout(p.ctx, timeout)
	p.tasks.Go(func() {
		defer s.cancel()
		err := p.catalog.Execute(ctx, parsed, "")
		defer p.lock()()
		s.isDone, s.err = true, errCrashed
		if p.ctx.Err() == nil {
			s.err = err
			p.checkAnswer(s)
		}
	})
	return s
}

func (o *oracle) findEntries(s *statement) (entries []*installedEntry) {
	for _, entry := range o.entries {
		if strings.HasPrefix(entry.change.Summary+";", s.summaryPrefix) {
			entries = append(entries, entry)
		}
	}
	return entries
}

func (p *simulatedProcess) checkAnswer(s *statement) {
	p.observeCopy()
	p.log("%s answers %s: %v", p.node.Name, s.text, s.err)
	switch {
	case s.err != nil && s.mustSucceed:
		p.fail("%s has failed without a fault: %v", s.text, s.err)
	case s.isRefused():
		p.recordCoverage("statement refused")
	case s.err != nil:
		p.recordCoverage("statement unfinished")
	default:
		p.recordCoverage("statement succeeded")
		if !slices.ContainsFunc(p.findEntries(s), p.hasTakenEffect) {
			p.fail("%s succeeded, but has not taken effect", s.text)
		}
	}
}

func (p *simulatedProcess) hasTakenEffect(entry *installedEntry) bool {
	state, versions := p.catalog.GetState(), map[string]uint64{}
	for _, table := range entry.change.Tables {
		versions[table.Definition.UUID] = table.Definition.Version
	}
	for uuid, operations := range entry.change.Operations {
		versions[uuid] = operations[0].Version
	}
	for _, group := range listGroups(state, slices.Collect(maps.Keys(versions))) {
		if p.groupVersions[group] < versions[group.Table] || p.startRecords[group] == nil && entry.Parent.Origin == p.getFreshOrigin() {
			return false
		}
	}
	for group := range p.groupVersions {
		if slices.Contains(entry.change.DroppedTables, group.Table) && p.countIntactReplicas(group) > 1 {
			return false
		}
	}
	return p.observedCopy.history.Contains(entry.Head)
}

// getFreshOrigin returns the origin of the history, unless it was migrated with tables that had already started.
func (o *oracle) getFreshOrigin() uint64 {
	if first := o.entries[o.successors[consensus.Head{}]]; first != nil && first.LegacyVersion == 0 {
		return first.Head.Origin
	}
	return 0
}

// countIntactReplicas counts the replicas of group on nodes that have never removed theirs.
func (c *simulatedCluster) countIntactReplicas(group manifest.GroupID) (count int) {
	for _, n := range c.listReplicas(group.Shard) {
		if n.disk.tables[group.Table] && !n.removedReplicas[group.Table] {
			count++
		}
	}
	return count
}

// findDifference describes why the cluster has not converged, or returns the empty string.
func (c *simulatedCluster) findDifference() string {
	if slices.ContainsFunc(c.statements, func(s *statement) bool { return !s.isDone }) {
		return "a statement is running"
	}
	var first *localCopy
	for _, n := range c.listMembers() {
		if n.process == nil || !n.process.catalog.IsReady() || n.process.catalog.getInstallError() != nil {
			return n.Name + " is not ready"
		}
		n.process.observeCopy()
		local := n.process.observedCopy
		if first == nil {
			first = local
		}
		if local.getPosition() != first.getPosition() {
			return fmt.Sprintf("%s is at entry %s, and another node at %s", n.Name, local.history.GetHead(), first.history.GetHead())
		}
		if slices.ContainsFunc(slices.Collect(maps.Keys(n.disk.tables)), local.state.IsDropped) {
			return n.Name + " has a replica of a dropped table"
		}
	}
	witness := consensus.Decide(consensus.Observation{Topology: c.topology, History: first.history, Witness: consensus.DecodeWitness(c.etcd.witness, nil)})
	switch {
	case witness.Witness != consensus.WitnessCurrent || witness.Undecided != nil:
		return "the witness is not current"
	case !slices.Equal(first.history.GetVoters(), consensus.GetDefaultVoters(c.topology.GetShardCount())):
		return fmt.Sprint("the voters are ", first.history.GetVoters())
	case slices.ContainsFunc(first.state.ListTables(), func(table *ddl.Table) bool { return len(table.UnstartedShards) > 0 }):
		return "a started group is not recorded"
	case slices.ContainsFunc(slices.Collect(maps.Keys(c.etcd.tables)), first.state.IsDropped):
		return "the registry has keys of a dropped table"
	}
	return ""
}

func (c *simulatedCluster) checkEndState() {
	acceptedCounts := map[string]int{}
	for _, s := range c.statements {
		if !s.isRefused() {
			acceptedCounts[s.text]++
		}
	}
	for _, s := range c.statements {
		switch count := len(c.findEntries(s)); {
		case count > 0 && acceptedCounts[s.text] == 0:
			c.fail("%s was refused, but is in the catalog: %v", s.text, s.err)
		case count > acceptedCounts[s.text]:
			c.fail("%s is in the catalog twice", s.text)
		}
	}
	final := c.nodes[0].process.observedCopy
	// A drop that the final history lacks is the exception of invariant 2. checkAbandonedEntry requires a forced generation for it.
	isDropped := map[string]bool{}
	for _, entry := range c.entries {
		for _, uuid := range entry.change.DroppedTables {
			isDropped[uuid] = true
		}
	}
	for uuid := range c.removedTables {
		if !isDropped[uuid] {
			c.fail("table %s was removed, but no entry has dropped it", uuid)
		}
	}
	columnNames := map[string]string{} // By table UUID and column ID.
	for _, entry := range c.entries {
		for _, table := range entry.change.Tables {
			for _, column := range table.Definition.Columns {
				key := fmt.Sprint(table.Definition.UUID, "/", column.ID)
				if name := columnNames[key]; name != "" && name != column.Name {
					c.fail("two branches reuse a column ID: %s", key)
				}
				columnNames[key] = column.Name
			}
		}
		if !final.history.Contains(entry.Head) {
			c.checkAbandonedEntry(entry, final)
		}
	}
}

// checkAbandonedEntry checks that the final history cannot reuse the numbers of an entry that it lacks, or expire rows without it.
func (c *simulatedCluster) checkAbandonedEntry(entry *installedEntry, final *localCopy) {
	head := final.history.GetHead()
	if entry.branch == c.entries[head].branch {
		c.fail("entry %s is lost", entry.Head)
	}
	if entry.Generation >= head.Generation {
		return // Only lost disks had that generation, so no node can know of it.
	}
	for _, table := range final.state.ListTables() {
		uuid := table.Definition.UUID
		for _, lost := range entry.change.Tables {
			if lost.Definition.UUID == uuid && lost.Definition.NextColumnID+1000 > table.Definition.NextColumnID {
				c.fail("table %s can reuse a column ID of the abandoned entry %s", uuid, entry.Head)
			}
		}
		for _, lost := range entry.change.Operations[uuid] {
			if lost.Version >= table.Definition.FenceVersion {
				c.fail("table %s can reuse a version of the abandoned entry %s", uuid, entry.Head)
			}
			if !table.IsTTLSuspended {
				c.fail("table %s expires rows without the abandoned entry %s", uuid, entry.Head)
			}
		}
	}
}
