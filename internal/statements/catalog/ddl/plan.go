package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/stream"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/layout"
)

// maximumSummaryLength bounds Change.Summary, in characters.
const maximumSummaryLength = 1000

// Request is a statement and the inputs that planning it needs.
type Request struct {
	Statement       sql.Statement
	Database        string             // Of the session.
	UUID            string             // Random. It identifies the table that the statement creates.
	UnixTime        int64              // Of the statement.
	ShardCount      int                // Of the cluster.
	Topology        *topology.Topology // It has at least ShardCount shards. With nil, the change records no nodes.
	FormatVersion   clusterformat.Source
	CheckProjection ProjectionChecker
	CheckRollup     RollupChecker
	// StreamSnapshots holds, for ALTER TABLE with commands for streams, confirmed reads of all streams of the table, by shard.
	StreamSnapshots map[int]*stream.Snapshot
	DescribeQuery   QueryDescriber
}

// Entry is a planned catalog entry.
type Entry struct {
	// Change is nil if the statement changes nothing.
	Change *Change
	// Awaited holds the UUIDs of the stored tables whose groups must reach the table's version before the statement succeeds.
	// A repeated CREATE TABLE IF NOT EXISTS thus waits for what the first attempt left pending.
	Awaited []string
	// ShardCount is the greatest shard count of the tables that the statement changes or drops.
	ShardCount int
}

type planner struct {
	Request
	state   *State
	change  Change
	effects []string // One description for each part of change.
	entry   Entry
	// replaced is the table that CREATE OR REPLACE drops, or nil.
	replaced *Table
	// redefinedRollups derive other rows, or none, after the change. archivedVersions and checkedSeals are those of AfterArchives.
	redefinedRollups               []schema.Rollup
	archivedVersions, checkedSeals map[string]uint64
	drainedVersions                map[string]uint64
}

func (p *planner) describeEffect(format string, arguments ...any) {
	p.effects = append(p.effects, strings.TrimSpace(fmt.Sprintf(format, arguments...)))
}

// Plan returns the catalog entry that executes a statement on state: CREATE, DROP, ALTER TABLE except FREEZE and
// UNFREEZE, TRUNCATE, or SYSTEM STOP or START MERGES.
func Plan(state *State, request Request) (Entry, error) {
	p := &planner{Request: request, state: state, change: Change{Operations: map[string][]manifest.PartitionOperation{}}}
	if wrapped, ok := p.Statement.(*AfterArchives); ok {
		p.Statement, p.archivedVersions, p.checkedSeals, p.drainedVersions = wrapped.Statement, wrapped.Versions, wrapped.CheckedSeals, wrapped.DrainedVersions
	}
	var err error
	switch statement := p.Statement.(type) {
	case *ArchiveStep:
		err = p.planArchiveStep(statement)
	case *SetQueueState:
		err = p.setQueueState(statement)
	case *BeginReplacement:
		err = p.beginReplacement(statement)
	case *EndReplacement:
		err = p.endReplacement(statement)
	case *DropCanceledCopies:
		p.dropCanceledCopies(statement)
	case *DeleteRows:
		err = p.deleteRows(statement)
	case *ExpireRows:
		err = p.expireRows(statement)
	case *RecordLoss:
		p.recordLoss(statement)
	case *FinishDeletes:
		p.finishDeletes(statement)
	case *SetBackupDestination:
		p.setBackupDestination(statement)
	case *ForgetBackupDestination:
		err = p.forgetBackupDestination(statement)
	case *SetRestoredDeleteState:
		err = p.setRestoredDeleteState(statement)
	case *RecordCopiedSources:
		err = p.recordCopiedSources(statement)
	case *StageRestore:
		err = p.stageRestore(statement)
	case *DropStagingTables:
		err = p.dropStagingTables(statement)
	case *PlaceStreams:
		err = p.placeStreams(statement)
	case *PublishRestore:
		err = p.publishRestore(statement)
	case *sql.CreateDatabase:
		err = p.createDatabase(statement)
	case *sql.DropDatabase:
		err = p.dropDatabase(statement)
	case *sql.CreateTable:
		err = p.createOrReplace(statement.Table, statement.OrReplace, func() error { return p.createTable(statement) })
	case *PublishTable:
		err = p.createOrReplace(statement.Table, statement.OrReplace, func() error { return p.publishTable(statement) })
	case *sql.CreateNamedQuery:
		err = p.createOrReplace(statement.Name, statement.OrReplace, func() error { return p.createNamedQuery(statement) })
	case *sql.Rename:
		err = p.renameTables(statement, false)
	case *RenameWithDeletedRows:
		p.Statement = statement.Rename
		err = p.renameTables(statement.Rename, true)
	case *sql.CreateView:
		err = p.createView(statement)
	case *sql.DropTable:
		err = p.dropTables(statement)
	case *sql.AlterTable:
		err = p.alterTable(statement)
	case *sql.Truncate:
		err = p.truncate(statement)
	case *sql.System:
		err = p.setMerges(statement)
	case *sql.SystemKafka:
		err = p.controlKafkaTable(statement)
	case *RecordKafkaTopic:
		err = p.recordKafkaTopic(statement)
	default:
		err = errcode.New(errcode.LogicalError, "a statement of type %T does not change the catalog", statement)
	}
	if err != nil {
		return Entry{}, err
	}
	if p.effects == nil {
		return p.entry, nil
	}
	p.removeDroppedRollups()
	p.recordUsedShards()
	if err := cmp.Or(p.checkRemovalScope(), p.requireArchives(), p.requireDrainedQueues()); err != nil {
		return Entry{}, err
	}
	p.change.Summary = fmt.Sprintf("%.*s", maximumSummaryLength, strings.Join(p.effects, "; "))
	if sizeBytes := len(p.change.Encode()); sizeBytes > maximumChangeBytes {
		return Entry{}, errcode.New(errcode.BadArguments, "the catalog entry has %d bytes, the limit is %d; split the statement", sizeBytes, maximumChangeBytes)
	}
	p.entry.Change = &p.change
	return p.entry, nil
}

func (p *planner) createDatabase(statement *sql.CreateDatabase) error {
	if p.state.FindDatabase(statement.Name) == nil {
		p.change.Databases = []*Database{{Name: statement.Name, Comment: statement.Comment}}
		p.describeEffect("CREATE DATABASE %s", sql.QuoteName(statement.Name))
		return validateName("database", statement.Name)
	}
	if statement.IfNotExists {
		return nil
	}
	return errcode.New(errcode.DatabaseAlreadyExists, "Database %s already exists", sql.QuoteName(statement.Name))
}

func (p *planner) dropDatabase(statement *sql.DropDatabase) error {
	if statement.Name == DefaultDatabase || statement.Name == SystemDatabase {
		return errcode.New(errcode.BadArguments, "the database %s cannot be dropped", statement.Name)
	}
	defer p.awaitDrops(sql.TableName{Database: statement.Name})
	if err := p.state.CheckDatabase(statement.Name); err != nil {
		return ignoreIf(statement.IfExists, err)
	}
	p.change.DroppedDatabases = []string{statement.Name}
	p.describeEffect("DROP DATABASE %s", sql.QuoteName(statement.Name))
	for _, table := range p.state.ListTables() {
		if table.Definition.Database == statement.Name {
			p.dropTable(table)
		}
	}
	if err := p.finishViewDrops(); err != nil {
		return err
	}
	p.fenceTargets()
	return nil
}

func ignoreIf(condition bool, err error) error {
	if condition {
		return nil
	}
	return err
}

func (p *planner) dropTables(statement *sql.DropTable) error {
	for _, name := range statement.Tables {
		table, err := p.state.GetTable(Qualify(name, p.Database))
		switch {
		case err == nil && statement.IsView && table.Definition.View == nil && table.Definition.Engine != schema.ViewEngine:
			return errcode.New(errcode.BadArguments, "%s is not a view; use DROP TABLE", GetName(table.Definition))
		case err == nil && statement.IsDictionary && table.Definition.Engine != schema.DictionaryEngine:
			return errcode.New(errcode.BadArguments, "%s is not a dictionary; use DROP TABLE", GetName(table.Definition))
		case err == nil:
			p.dropTable(table)
		case !statement.IfExists:
			return err
		}
	}
	if err := p.finishViewDrops(); err != nil {
		return err
	}
	p.fenceTargets()
	for _, name := range statement.Tables {
		p.awaitDrops(Qualify(name, p.Database))
	}
	return nil
}

// awaitDrops makes the statement wait for the earlier drops of name, or of all tables of its database if it has no Name.
// A shard in which one is pending still saves the inserts for that name in the former table.
func (p *planner) awaitDrops(name sql.TableName) {
	for drop := p.state.lastDrop; drop != nil; drop = drop.previous {
		if drop.name.Database != name.Database || name.Name != "" && drop.name.Name != name.Name {
			continue
		}
		p.entry.ShardCount = max(p.entry.ShardCount, drop.shardCount)
		if target := p.state.FindTableByUUID(drop.targetUUID); target != nil {
			p.awaitTable(target)
		}
	}
}

// dropTable replaces the table by its tombstone. The groups log nothing: each node removes its replica when it
// sees the tombstone, so a table can be dropped even if one of its groups cannot make progress.
func (p *planner) dropTable(table *Table) {
	definition := table.Definition
	if slices.Contains(p.change.DroppedTables, definition.UUID) {
		return
	}
	p.change.DroppedTables = append(p.change.DroppedTables, definition.UUID)
	p.describeEffect("DROP TABLE %s", GetName(definition))
	p.entry.ShardCount = max(p.entry.ShardCount, definition.ShardCount)
}

// fenceTargets makes the remaining targets of the dropped Distributed tables refuse requests that were planned under those names.
func (p *planner) fenceTargets() {
	isVisited := map[sql.TableName]bool{}
	for _, uuid := range p.change.DroppedTables {
		p.fenceQuerySources(p.state.FindTableByUUID(uuid).Definition, isVisited)
		target, err := p.state.Resolve(GetName(p.state.FindTableByUUID(uuid).Definition))
		if err == nil {
			p.fenceTable(target.UUID)
		}
	}
	p.fenceInputViews()
}

// fenceTable makes a stored table refuse the requests that were planned before the change. It returns the table that the change
// stores, or nil if it drops the table.
func (p *planner) fenceTable(uuid string) *Table {
	table := p.changeTable(uuid)
	if table != nil {
		table.Definition.FenceVersion = table.Definition.Version
	}
	return table
}

// changeTable returns the next version of a table, which the change stores, or nil if it drops the table.
func (p *planner) changeTable(uuid string) *Table {
	if slices.Contains(p.change.DroppedTables, uuid) {
		return nil
	}
	index := slices.IndexFunc(p.change.Tables, func(table *Table) bool { return table.Definition.UUID == uuid })
	if index < 0 {
		index = len(p.change.Tables)
		p.putTable(p.editTable(uuid))
	}
	return p.change.Tables[index]
}

// checkNewName reports whether a CREATE statement has to create the qualified name.
func (p *planner) checkNewName(name sql.TableName, ifNotExists bool) (isNew bool, err error) {
	if err := p.checkTableName(name); err != nil {
		return false, err
	}
	existing := p.state.FindTable(name)
	if existing == p.replaced {
		existing = nil
	}
	if existing == nil || !existing.IsStored() || len(existing.UnstartedShards) > 0 {
		p.awaitDrops(name)
	}
	if existing != nil {
		if len(existing.UnstartedShards) > 0 {
			p.awaitTable(existing)
		}
		return false, ignoreIf(ifNotExists, errcode.New(errcode.TableAlreadyExists, "Table %s already exists", name))
	}
	return true, nil
}

func (p *planner) createTable(statement *sql.CreateTable) error {
	name := Qualify(statement.Table, p.Database)
	if isNew, err := p.checkNewName(name, statement.IfNotExists); !isNew {
		return err
	}
	var source *schema.Table
	if statement.As != nil {
		var err error
		if source, err = p.state.resolveColumns(Qualify(*statement.As, p.Database)); err != nil {
			return err
		}
	}
	if statement.Projections != nil && statement.Engine != nil && !isStoredEngine(statement.Engine.Name) {
		return errcode.New(errcode.NotImplemented, "a projection is not supported for the engine %.100s", statement.Engine.Name)
	}
	if (statement.Indexes != nil || statement.SampleBy != nil) && statement.Engine != nil && !isStoredEngine(statement.Engine.Name) {
		return errcode.New(errcode.NotImplemented, "a skip index or SAMPLE BY is not supported for the engine %.100s", statement.Engine.Name)
	}
	if statement.Engine != nil && statement.Engine.Name == "Distributed" {
		return p.createDistributedTable(name, statement, source)
	}
	if statement.Engine != nil && (&schema.Table{Engine: statement.Engine.Name}).IsInput() {
		return p.createInputTable(name, statement, source)
	}
	if source != nil && statement.Engine == nil && source.IsInput() {
		return errcode.New(errcode.NotImplemented, "CREATE TABLE AS a %s table needs an ENGINE", source.Engine)
	}
	if source != nil && statement.Engine == nil && GetName(source) != Qualify(*statement.As, p.Database) {
		return errcode.New(errcode.NotImplemented, "CREATE TABLE AS a Distributed table needs an ENGINE; for an empty copy, write AS %s", GetName(source))
	}
	definition, err := defineTable(statement, source)
	if err != nil {
		return err
	}
	definition.UUID, definition.Database, definition.Name, definition.ShardCount = p.UUID, name.Database, name.Name, p.ShardCount
	definition.Deduplication.DigestKeyID = schema.ComputeDigestKeyID(schema.DeriveDigestKey(p.state.DigestKey))
	p.defineQueueState(definition)
	p.recordFunctionVersions(definition, &schema.Table{}, true)
	if err := cmp.Or(p.checkDeclarations(definition, &schema.Table{}), validateTable(definition, &schema.Table{}), p.checkRowExpiry(definition), p.requireKnownFunctions(definition), p.checkCollapsing(definition, &schema.Table{}), p.checkProjections(definition)); err != nil {
		return err
	}
	table := &Table{Definition: definition, PassedFenceVersion: 1}
	for shard := 1; shard <= p.ShardCount; shard++ {
		table.UnstartedShards = append(table.UnstartedShards, shard)
	}
	p.awaitTable(table)
	p.putTable(table)
	p.describeEffect("CREATE TABLE %s UUID '%s'", name, p.UUID)
	return p.bindDistributedTables(definition)
}

func (p *planner) awaitTable(table *Table) {
	if !slices.Contains(p.entry.Awaited, table.Definition.UUID) {
		p.entry.Awaited = append(p.entry.Awaited, table.Definition.UUID)
	}
	p.entry.ShardCount = max(p.entry.ShardCount, table.Definition.ShardCount)
}

// editTable returns a copy of a stored table for putTable and addOperation, and makes the statement wait for its groups.
func (p *planner) editTable(uuid string) *Table {
	table := p.state.FindTableByUUID(uuid).clone()
	p.awaitTable(table)
	return table
}

// putTable stores table under its next version.
func (p *planner) putTable(table *Table) {
	table.Definition.Version = table.getLastUsedVersion() + 1
	p.change.Tables = append(p.change.Tables, table)
}

// addOperation records an operation under the next version of table. An empty partitionID means all partitions.
func (p *planner) addOperation(table *Table, kind manifest.Operation, partitionID string) {
	definition := table.Definition
	definition.Version = table.getLastUsedVersion() + 1
	operation := manifest.PartitionOperation{Version: definition.Version, Kind: kind, Partition: partitionID}
	p.change.Operations[definition.UUID] = append(p.change.Operations[definition.UUID], operation)
	if partitionID == "" {
		p.describeEffect("ALTER TABLE %s %s PARTITION ALL", GetName(definition), kind)
	} else {
		p.describeEffect("ALTER TABLE %s %s PARTITION ID '%s'", GetName(definition), kind, partitionID)
	}
}

var partitionOperations = map[sql.AlterKind]manifest.Operation{
	sql.DropPartition: manifest.DropPartition, sql.DetachPartition: manifest.DetachPartition, sql.AttachPartition: manifest.AttachPartition,
}

func (p *planner) alterTable(statement *sql.AlterTable) error {
	name := Qualify(statement.Table, p.Database)
	if sql.HasAddShards(statement.Commands) {
		return p.addShards(name, statement.Commands)
	}
	if statement.Commands[0].Kind == sql.ModifyQuery {
		return p.modifyViewQuery(name, statement.Commands)
	}
	if input := p.state.FindInputTable(name); input != nil {
		return p.alterInputTable(input, statement.Commands)
	}
	stored, err := p.state.Resolve(name)
	if err := cmp.Or(p.refuseViewChange("ALTER", name), err); err != nil {
		return err
	}
	table := p.editTable(stored.UUID)
	if statement.Commands[0].Kind.IsForStreams() {
		return p.alterStreams(table, statement.Commands)
	}
	if GetName(stored) != name {
		return p.alterDistributedTable(p.state.FindTable(name), stored, statement.Commands)
	}
	definition, isChanged, hasNewTTL := *table.Definition, false, false
	for _, command := range statement.Commands {
		if kind, ok := partitionOperations[command.Kind]; ok {
			partitionID, err := GetPartitionID(table.Definition, command.Partition)
			if err != nil {
				return err
			}
			p.addOperation(table, kind, partitionID)
			continue
		}
		if err := p.checkCommandKind(command, statement.Commands); err != nil {
			return err
		}
		changed, err := alterDefinition(&definition, command)
		if err != nil {
			return err
		}
		if changed {
			isChanged = true
			p.describeCommand(&definition, command)
		}
		if command.Kind == sql.ModifyTTL || command.Kind == sql.RemoveTTL {
			table.IsTTLSuspended, hasNewTTL = false, true
		}
	}
	if !isChanged {
		return nil
	}
	p.recordFunctionVersions(&definition, stored, hasNewTTL)
	hasSameColumns := slices.EqualFunc(table.Definition.Columns, definition.Columns, hasSameMeaning)
	table.Definition = &definition
	p.putTable(table)
	if !hasSameColumns || !hasSameAliases(&definition, stored) || !hasSameWindow(&definition, stored) {
		definition.FenceVersion = definition.Version
	}
	if err := cmp.Or(finishColumnChanges(&definition, stored, table.PassedFenceVersion), recordDroppedDefaults(&definition, stored, table.PassedFenceVersion)); err != nil {
		return err
	}
	err = cmp.Or(p.checkDeclarations(&definition, stored), validateTable(&definition, stored), p.requireKnownFunctions(&definition), p.checkCollapsing(&definition, stored), p.checkProjections(&definition), p.checkDependentViews(&definition))
	if err != nil {
		return err
	}
	return p.checkRollups(&definition, stored)
}

func (p *planner) describeCommand(altered *schema.Table, command sql.AlterCommand) {
	argument := cmp.Or(command.Column.Name, command.Projection.Name, command.Index.Name)
	switch command.Kind {
	case sql.ModifyTTL:
		argument = altered.TTL
	case sql.ModifySampleBy:
		argument = altered.SampleBy
	case sql.RenameColumn:
		argument += " TO " + command.NewName
	case sql.ModifyColumn:
		argument = formatColumn(*findDeclaredColumn(altered, argument))
	case sql.ModifySetting, sql.ResetSetting:
		argument = strings.Join(column.MapSlice(command.Settings, func(s sql.Setting) string { return strings.TrimSuffix(s.Name+" = "+s.Value, " = ") }), ", ")
	}
	p.describeEffect("ALTER TABLE %s %s %s", GetName(altered), command.Kind, argument)
}

// GetPartitionID returns the ID of the partition that a statement names, or the empty string for all partitions.
func GetPartitionID(table *schema.Table, partition sql.Partition) (string, error) {
	if partition.Value == nil {
		if partition.ID != "" && !manifest.IsValidPartitionID(partition.ID) {
			return "", errcode.New(errcode.BadArguments, "%.100q is not a partition ID; system.parts lists them as partition_id", partition.ID)
		}
		return partition.ID, nil
	}
	tableLayout, err := layout.Get(table)
	if err != nil {
		return "", err
	}
	return tableLayout.GetPartitionID(partition.Value)
}

func (p *planner) truncate(statement *sql.Truncate) error {
	name := Qualify(statement.Table, p.Database)
	if err := p.refuseViewChange("TRUNCATE", name); err != nil {
		return err
	}
	stored, err := p.state.Resolve(name)
	if err != nil {
		p.awaitDrops(name)
		return ignoreIf(statement.IfExists, err)
	}
	if GetName(stored) != name {
		return newDistributedError("TRUNCATE", stored)
	}
	p.addOperation(p.editTable(stored.UUID), manifest.DropPartition, "")
	return nil
}

func (p *planner) setMerges(statement *sql.System) error {
	kind := manifest.StopMerges
	if statement.Kind == sql.StartMerges {
		kind = manifest.StartMerges
	}
	definitions, err := p.state.SelectTables(statement.Table, p.Database)
	if err != nil {
		return err
	}
	for _, definition := range definitions {
		partitionID, err := GetPartitionID(definition, statement.Partition)
		if err != nil {
			return err
		}
		p.addOperation(p.editTable(definition.UUID), kind, partitionID)
	}
	return nil
}

// SelectTables returns the stored tables that a SYSTEM statement names: one, those of one database, or all.
func (s *State) SelectTables(name sql.TableName, sessionDatabase string) ([]*schema.Table, error) {
	if name.Name != "" {
		definition, err := s.Resolve(Qualify(name, sessionDatabase))
		return []*schema.Table{definition}, err
	}
	if name.Database == "" {
		return s.ListStoredTables(), nil
	}
	return slices.DeleteFunc(s.ListStoredTables(), func(t *schema.Table) bool { return t.Database != name.Database }), s.CheckDatabase(name.Database)
}
