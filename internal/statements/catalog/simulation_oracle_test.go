//go:build pending_port

package catalog

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

type statementKind int

const (
	createKind statementKind = iota
	addColumnKind
	dropPartitionKind
	dropTableKind
)

// statement is one DDL statement of a client. No two add the same column or drop the same partition.
type statement struct {
	kind  statementKind
	table *tableHistory
	name  string // Of the column or the partition.

	isRunning, mustSucceed, hasSucceeded, isRefused bool
}

func (s *statement) String() string {
	return [...]string{
		createKind:        "CREATE TABLE " + s.table.name + " (p UInt32) PARTITION BY p ORDER BY p",
		addColumnKind:     "ALTER TABLE " + s.table.name + " ADD COLUMN " + s.name + " UInt8",
		dropPartitionKind: "ALTER TABLE " + s.table.name + " DROP PARTITION ID '" + s.name + "'",
		dropTableKind:     "DROP TABLE " + s.table.name,
	}[s.kind]
}

// isIn reports whether change, an entry of one of the table's groups, shows the effect of s.
func (s *statement) isIn(change manifest.Change) bool {
	return s.kind == createKind || s.kind == dropPartitionKind && change.Partition == s.name ||
		s.kind == addColumnKind && bytes.Contains(change.Puts[manifest.SchemaRecord], []byte(`"`+s.name+`"`))
}

// tableHistory is what the clients have done with one table name, which is never reused.
type tableHistory struct {
	name                  string
	uuids                 []string // More than one only if the catalog lost the entry of a running CREATE TABLE.
	isCreated, isDropSent bool
	erasedNodes           []string // Their replica of the table was erased.
}

// oracle holds the history of a schedule. Its methods on simulatedCluster need the mutex.
type oracle struct {
	profile           profile
	failure           string // The first violation.
	trace             []string
	callDigest        uint64 // Depends on the time and content of every remote call.
	coverage          map[string]int
	tables            []*tableHistory
	statements        []*statement
	persistedVersions map[string]uint64 // By node name.
}

func newOracle(faults profile) oracle {
	return oracle{profile: faults, coverage: map[string]int{}, persistedVersions: map[string]uint64{}}
}

func (c *simulatedCluster) log(format string, arguments ...any) {
	if c.ctx.Err() == nil {
		c.trace = append(c.trace, fmt.Sprintf("%013.9f ", time.Since(c.startedAt).Seconds())+fmt.Sprintf(format, arguments...))
	}
}

func (c *simulatedCluster) note(occurrence string) { c.coverage[occurrence]++ }

func (c *simulatedCluster) fail(format string, arguments ...any) {
	if c.failure == "" {
		c.failure = fmt.Sprintf(format, arguments...)
		c.log("violation: %s", c.failure)
	}
}

func (c *simulatedCluster) addTable() *tableHistory {
	c.tables = append(c.tables, &tableHistory{name: fmt.Sprint("t", len(c.tables))})
	return c.tables[len(c.tables)-1]
}

func (c *simulatedCluster) findTable(uuid string) *tableHistory {
	for _, table := range c.tables {
		if slices.Contains(table.uuids, uuid) {
			return table
		}
	}
	return &tableHistory{}
}

func (c *simulatedCluster) decode(records ddl.Records) *ddl.State {
	state, err := ddl.Decode(records, nil)
	if err != nil {
		panic(err)
	}
	return state
}

func (c *simulatedCluster) getGroupCatalog() *ddl.State {
	return c.decode(c.getGroup(manifest.CatalogGroup).state.Records)
}

// startStatement sends a statement to p. The client gives up after timeout.
func (p *simulatedProcess) startStatement(kind statementKind, table *tableHistory, timeout time.Duration) *statement {
	s := &statement{kind: kind, table: table, name: fmt.Sprint("n", len(p.statements)), isRunning: true}
	p.statements, table.isDropSent = append(p.statements, s), table.isDropSent || kind == dropTableKind
	p.log("%s executes %s", p.node.Name, s)
	parsed, err := sql.Parse(s.String())
	if err != nil {
		panic(err)
	}
	wasCreated := table.isCreated
	p.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(p.ctx, timeout)
		defer cancel()
		err := p.catalog.Execute(ctx, parsed, "")
		defer p.lock()()
		if s.isRunning = false; p.node.process == p {
			p.checkLookup(p.node, table, wasCreated, err)
			p.observeOutcome(s, err)
		}
	})
	return s
}

func (p *simulatedProcess) startLookup(table *tableHistory) {
	wasCreated := table.isCreated
	p.tasks.Go(func() {
		_, err := p.catalog.Resolve(p.ctx, "", table.name)
		defer p.lock()()
		p.checkLookup(p.node, table, wasCreated, err)
	})
}

// checkLookup checks that no outage and no old copy hides a table whose creation had succeeded before the request.
func (c *simulatedCluster) checkLookup(n *simulatedNode, table *tableHistory, wasCreated bool, err error) {
	if errcode.Is(err, errcode.UnknownTable) && wasCreated && !table.isDropSent && !c.profile.mayLoseStatements() {
		c.fail("%s reports that table %s does not exist", n.Name, table.name)
	}
}

func (c *simulatedCluster) observeOutcome(s *statement, err error) {
	if err != nil {
		c.log("%s fails with %s", s, errcode.Get(err))
		c.note("statement failed")
		s.isRefused = strings.Contains(err.Error(), "was not executed")
		// The catalog can report these only if it has executed the statement a second time.
		isRepeated := errcode.Is(err, errcode.TableAlreadyExists) || errcode.Is(err, errcode.DuplicateColumn)
		if s.mustSucceed || isRepeated && !c.profile.mayLoseEntries() {
			c.fail("%s fails: %v", s, err)
		}
		return
	}
	c.log("%s succeeds", s)
	c.note("statement succeeded")
	s.hasSucceeded, s.table.isCreated = true, s.table.isCreated || s.kind == createKind
	for shardNumber := 1; shardNumber <= len(c.topology.Shards); shardNumber++ {
		if !slices.ContainsFunc(s.table.uuids, func(uuid string) bool { return c.isFinished(s, manifest.GroupID{Table: uuid, Shard: shardNumber}) }) {
			c.fail("%s succeeded, but has not taken effect in shard %d", s, shardNumber)
		}
	}
}

func (c *simulatedCluster) isFinished(s *statement, id manifest.GroupID) bool {
	if s.kind != dropTableKind {
		return s.table.isDropSent || slices.ContainsFunc(c.getGroup(id).log, s.isIn)
	}
	// A replica that is started again on an empty disk is recovering, and acknowledges nothing.
	return len(slices.DeleteFunc(slices.Clone(c.listReplicas(id.Shard)), func(n *simulatedNode) bool {
		_, hasJournal := n.journals[id.Table]
		return !hasJournal || slices.Contains(s.table.erasedNodes, n.Name)
	})) < 2
}

// observeChange checks the newest entry of a group.
func (c *simulatedCluster) observeChange(author *simulatedNode, id manifest.GroupID, group *simulatedGroup) {
	change, earlier := group.log[len(group.log)-1], group.log[:len(group.log)-1]
	if id == manifest.CatalogGroup {
		c.log("the catalog logs version %x from %s: puts %v, deletes %v", change.Version, author.Name, slices.Sorted(maps.Keys(change.Puts)), change.Deletes)
		c.observeCatalogChange(change, len(earlier) == 0)
		return
	}
	c.log("shard %d of %s logs version %d %s from %s", id.Shard, c.findTable(id.Table).name, change.Version, change.Partition, author.Name)
	for _, s := range c.statements {
		if s.kind == dropPartitionKind && s.isIn(change) && s.isRefused {
			c.fail("%s was refused, but %s logs it", s, id)
		}
	}
	if c.profile.mayLoseEntries() {
		return
	}
	if change.Partition != "" && slices.ContainsFunc(earlier, func(other manifest.Change) bool { return other.Partition == change.Partition }) {
		c.fail("%s logs the drop of partition %s twice", id, change.Partition)
	}
	if expected := c.listOperations(id.Table); len(expected) <= len(earlier) || expected[len(earlier)].Definition.Version != change.Version ||
		expected[len(earlier)].PartitionID != change.Partition {
		c.fail("entry %d of %s has version %d, which is not the next operation of the catalog", len(earlier), id, change.Version)
	}
}

// listOperations returns the operations that the catalog's log has for a table, in order. No statement has two.
func (c *simulatedCluster) listOperations(uuid string) (operations []ddl.Operation) {
	for _, change := range c.getGroup(manifest.CatalogGroup).log {
		for key, value := range change.Puts {
			var operation ddl.Operation
			if strings.HasPrefix(key, "operation/"+uuid) && json.Unmarshal(value, &operation) == nil {
				operations = append(operations, operation)
			}
		}
	}
	return operations
}

func (c *simulatedCluster) observeCatalogChange(change manifest.Change, isFirst bool) {
	if isFirst && len(change.Puts) > 1 {
		c.note("adoption")
	}
	for _, definition := range c.decode(change.Puts).ListStoredTables() {
		table := c.tables[slices.IndexFunc(c.tables, func(table *tableHistory) bool { return table.name == definition.Name })]
		if !slices.Contains(table.uuids, definition.UUID) {
			table.uuids = append(table.uuids, definition.UUID)
		}
	}
}

// observeNewReplica checks that a replica is not trusted as new if its disk has forgotten the group.
func (c *simulatedCluster) observeNewReplica(n *simulatedNode, uuid string, options replica.StartOptions) {
	if table := c.findTable(uuid); options.IsNew && slices.Contains(table.erasedNodes, n.Name) && !c.profile.mayLoseEntries() {
		c.fail("%s starts table %s as new, although it has lost a replica of it", n.Name, table.name)
	}
}

func (c *simulatedCluster) observeErasure(n *simulatedNode) {
	delete(c.persistedVersions, n.Name)
	for uuid := range n.journals {
		table := c.findTable(uuid)
		table.erasedNodes = append(table.erasedNodes, n.Name)
	}
}

func (c *simulatedCluster) observeRemoval(n *simulatedNode, uuid string) {
	c.note("removal")
	if table := c.findTable(uuid); !table.isDropSent {
		c.fail("%s removes table %s, which no statement has dropped", n.Name, table.name)
	}
}

// checkPersistedCopy checks that the copy that a power loss would leave is whole, and has not moved backwards.
func (c *simulatedCluster) checkPersistedCopy(n *simulatedNode) *ddl.State {
	records, err := readFile(n.fs.CrashClone(vfs.CrashCloneCfg{}), "/")
	state := c.decode(records)
	if previous := c.persistedVersions[n.Name]; err != nil || state.Version < previous {
		c.fail("%s has persisted version %x after version %x, error %v", n.Name, state.Version, previous, err)
	}
	c.persistedVersions[n.Name] = state.Version
	return state
}

// findDivergence says how the cluster differs from one in which all DDL is finished, or returns the empty string.
func (c *simulatedCluster) findDivergence() string {
	if index := slices.IndexFunc(c.statements, func(s *statement) bool { return s.isRunning }); index >= 0 {
		return c.statements[index].String() + " is running"
	}
	state := c.getGroupCatalog()
	if pending := state.ListPendingTables(); len(pending) > 0 {
		return "table " + c.findTable(pending[0]).name + " has a pending operation"
	}
	for _, n := range c.nodes {
		if n.process == nil || time.Now().Before(n.cutUntil) || time.Now().Before(n.fullUntil) || !n.process.catalog.IsReady() {
			return n.Name + " is not ready"
		}
		for _, local := range []*ddl.State{n.process.catalog.GetState(), c.checkPersistedCopy(n)} {
			if local.Version != state.Version || !slices.EqualFunc(local.ListStoredTables(), state.ListStoredTables(), isSameDefinition) {
				return fmt.Sprintf("%s has version %x, and the catalog group has %x", n.Name, local.Version, state.Version)
			}
		}
		if slices.ContainsFunc(slices.Collect(maps.Keys(n.journals)), state.IsDropped) {
			return n.Name + " keeps a dropped table"
		}
		for _, definition := range state.ListStoredTables() {
			if _, isRunning := n.process.running[definition.UUID]; !isRunning {
				return n.Name + " does not run table " + definition.Name
			}
		}
	}
	return ""
}

func isSameDefinition(first, second *schema.Table) bool {
	return first.UUID == second.UUID && first.Version == second.Version && slices.EqualFunc(first.Columns, second.Columns,
		func(a, b schema.Column) bool { return a.ID == b.ID && a.Name == b.Name })
}

// checkEndState checks that every group has the catalog's definition, and that the catalog has every successful statement.
func (c *simulatedCluster) checkEndState() {
	state := c.getGroupCatalog()
	for _, definition := range state.ListStoredTables() {
		for shardNumber := 1; shardNumber <= definition.ShardCount; shardNumber++ {
			var logged schema.Table
			group := c.getGroup(manifest.GroupID{Table: definition.UUID, Shard: shardNumber})
			if json.Unmarshal(group.state.Records[manifest.SchemaRecord], &logged) != nil || !isSameDefinition(&logged, definition) {
				c.fail("shard %d of table %s has another definition than the catalog", shardNumber, definition.Name)
			}
		}
	}
	for _, s := range c.statements {
		table := state.FindTable(sql.TableName{Database: ddl.DefaultDatabase, Name: s.table.name})
		isVisible := table != nil && (s.kind == createKind || s.kind == addColumnKind && table.Definition.FindColumn(s.name) != nil)
		switch {
		case s.isRefused && isVisible:
			c.fail("%s was refused, but is in the catalog", s)
		case !s.hasSucceeded || s.kind == dropPartitionKind || c.profile.mayLoseStatements():
		case s.kind == dropTableKind && table != nil, s.kind != dropTableKind && !isVisible && !s.table.isDropSent:
			c.fail("%s succeeded, but is not in the catalog", s)
		}
	}
}
