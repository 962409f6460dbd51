package ddl

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/layout"
)

// maximumPendingOperations bounds the operations that wait for an unavailable shard, for each table.
const maximumPendingOperations = 256

// Request is a statement and the inputs that planning it needs.
type Request struct {
	Statement  sql.Statement
	Database   string    // Of the session.
	UUID       string    // Random. It identifies the entry, and the table that the statement creates.
	ShardCount int       // Of the cluster.
	Time       time.Time // Orders the branches of a forked catalog, and their operations. It can be zero.
	// PlannedTables holds the Awaited tables of the earlier partial entries of the statement.
	PlannedTables []string
}

// Entry is a planned catalog entry.
type Entry struct {
	// Change is for the catalog group. It is nil if the statement changes nothing.
	Change *manifest.Change
	// Awaited holds the UUIDs of the stored tables whose operations must finish before the statement succeeds.
	// A repeated CREATE TABLE IF NOT EXISTS thus waits for what the first attempt left pending.
	Awaited []string
	// ShardCount is the greatest shard count of the tables that the statement changes or drops.
	ShardCount int
	// IsPartial says that a statement on all tables needs a further entry for the rest of them.
	IsPartial bool
}

type planner struct {
	Request
	state  *State
	update Records
	entry  Entry
}

// Plan returns the catalog entry that executes a statement on state: CREATE, DROP, ALTER TABLE except FREEZE and
// UNFREEZE, TRUNCATE, or SYSTEM STOP or START MERGES.
func Plan(state *State, request Request) (Entry, error) {
	p := &planner{Request: request, state: state, update: Records{}}
	var err error
	switch statement := request.Statement.(type) {
	case *sql.CreateDatabase:
		err = p.createDatabase(statement)
	case *sql.DropDatabase:
		err = p.dropDatabase(statement)
	case *sql.CreateTable:
		err = p.createTable(statement)
	case *sql.DropTable:
		err = p.dropTables(statement)
	case *sql.AlterTable:
		err = p.alterTable(statement)
	case *sql.Truncate:
		err = p.truncate(statement)
	case *sql.System:
		err = p.setMerges(statement)
	default:
		err = errcode.New(errcode.LogicalError, "a statement of type %T does not change the catalog", statement)
	}
	if err != nil {
		return Entry{}, err
	}
	if sizeBytes := measureRecords(p.update); sizeBytes > maximumChangeBytes {
		return Entry{}, errcode.New(errcode.BadArguments, "the catalog entry has %d bytes, the limit is %d; split the statement", sizeBytes, maximumChangeBytes)
	}
	if len(p.update) > 0 {
		p.entry.Change = state.makeChange(p.update, request.UUID, request.Time)
	}
	return p.entry, nil
}

func (p *planner) createDatabase(statement *sql.CreateDatabase) error {
	if p.state.FindDatabase(statement.Name) == nil {
		p.update[databasePrefix+statement.Name] = encodeRecord(Database{Name: statement.Name, Comment: statement.Comment})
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
	if err := p.state.CheckDatabase(statement.Name); err != nil {
		return ignoreIf(statement.IfExists, err)
	}
	p.update[databasePrefix+statement.Name] = nil
	for _, table := range p.state.ListTables() {
		if table.Definition.Database == statement.Name {
			p.dropTable(table)
		}
	}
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
		if err == nil {
			p.dropTable(table)
		} else if !statement.IfExists {
			return err
		}
	}
	return nil
}

// dropTable replaces the table by its tombstone. The groups log nothing: each node removes its replica when it
// sees the tombstone, so a table can be dropped even if one of its groups cannot make progress.
func (p *planner) dropTable(table *Table) {
	definition := table.Definition
	p.update[tablePrefix+definition.UUID] = nil
	if table.Target != nil {
		return
	}
	p.update[tombstonePrefix+definition.UUID] = encodeRecord(p.state.Version + 1)
	for _, operation := range p.state.operations[definition.UUID] {
		p.update[getOperationKey(operation.Definition)] = nil
	}
	p.entry.ShardCount = max(p.entry.ShardCount, definition.ShardCount)
}

func (p *planner) createTable(statement *sql.CreateTable) error {
	name := Qualify(statement.Table, p.Database)
	if name.Database == SystemDatabase {
		return errcode.New(errcode.BadArguments, "tables cannot be created in the database %s", SystemDatabase)
	}
	if err := p.state.CheckDatabase(name.Database); err != nil {
		return err
	}
	if existing := p.state.FindTable(name); existing != nil {
		p.entry.Awaited = []string{existing.Definition.UUID}
		return ignoreIf(statement.IfNotExists, errcode.New(errcode.TableAlreadyExists, "Table %s already exists", name))
	}
	if err := validateName("table", name.Name); err != nil {
		return err
	}
	var source *schema.Table
	if statement.As != nil {
		var err error
		if source, err = p.state.Resolve(Qualify(*statement.As, p.Database)); err != nil {
			return err
		}
	}
	if statement.Engine != nil && statement.Engine.Name == "Distributed" {
		return p.createDistributedTable(name, statement)
	}
	definition, err := defineTable(statement, source)
	if err != nil {
		return err
	}
	definition.UUID, definition.Database, definition.Name, definition.ShardCount = p.UUID, name.Database, name.Name, p.ShardCount
	if err := validateTable(definition); err != nil {
		return err
	}
	table := &Table{Definition: definition}
	for shard := 1; shard <= p.ShardCount; shard++ {
		table.UnstartedShards = append(table.UnstartedShards, shard)
	}
	return p.addOperations(table, Operation{Kind: SetDefinition, Definition: definition})
}

func (p *planner) createDistributedTable(name sql.TableName, statement *sql.CreateTable) error {
	arguments := statement.Engine.Arguments
	if len(arguments) < 3 || len(arguments) > 5 {
		return errcode.New(errcode.NumberOfArgumentsDoesntMatch, "Distributed takes a cluster, a database, a table and an optional sharding key")
	}
	var names [3]string
	printed := slices.Clone(arguments)
	for index := range names {
		var ok bool
		if names[index], ok = p.getEngineArgument(arguments[index]); !ok {
			return errcode.New(errcode.BadArguments, "argument %d of Distributed must be a name or a string", index+1)
		}
		if err := validateName("Distributed argument", names[index]); err != nil {
			return err
		}
		printed[index] = &sql.Literal{Value: names[index]}
	}
	target := Qualify(sql.TableName{Database: names[1], Name: names[2]}, name.Database)
	if err := p.checkTarget(name, target, statement.Columns); err != nil {
		return err
	}
	if err := checkDistributedClauses(statement, p.state.FindTable(target)); err != nil {
		return err
	}
	definition := &schema.Table{
		UUID: p.UUID, Database: name.Database, Name: name.Name, Comment: statement.Comment,
		Engine: formatEngine(sql.NewCall("Distributed", printed...)),
	}
	p.update[tablePrefix+p.UUID] = encodeRecord(Table{Definition: definition, Target: &target})
	return validateText(definition)
}

func (p *planner) getEngineArgument(argument sql.Expression) (string, bool) {
	switch node := argument.(type) {
	case *sql.Identifier:
		return sql.ColumnName(node), true
	case *sql.Literal:
		text, ok := node.Value.(string)
		return text, ok
	case *sql.Function:
		return Qualify(sql.TableName{}, p.Database).Database, node.Name == "currentDatabase"
	}
	return "", false
}

// checkTarget checks that a Distributed table declares the columns of its target. The target can be created later.
func (p *planner) checkTarget(name, targetName sql.TableName, declared []sql.ColumnDefinition) error {
	target := p.state.FindTable(targetName)
	if name == targetName || target != nil && target.Target != nil {
		return errcode.New(errcode.BadArguments, "the target %s of a Distributed table must be a stored table", targetName)
	}
	if target == nil || declared == nil {
		return nil
	}
	if !slices.EqualFunc(declared, ListVisibleColumns(target.Definition), func(a sql.ColumnDefinition, b schema.Column) bool {
		return a.Name == b.Name && (a.Type == nil || a.Type.Equal(b.Type))
	}) {
		return errcode.New(errcode.NotImplemented, "a Distributed table with other columns than its target %s is not supported", targetName)
	}
	return nil
}

// addOperations numbers the operations, and makes the definition of the last one the newest of table.
//
// Every number after the creation's is at least the time in milliseconds. The table's groups can have logged an
// operation that the catalog has since lost, and would skip a new one that reused its number.
func (p *planner) addOperations(table *Table, operations ...Operation) error {
	uuid := table.Definition.UUID
	p.entry.Awaited, p.entry.ShardCount = append(p.entry.Awaited, uuid), max(p.entry.ShardCount, table.Definition.ShardCount)
	if len(operations) == 0 {
		return nil
	}
	if count := len(p.state.operations[uuid]) + len(operations); count > maximumPendingOperations {
		return errcode.New(errcode.Unfinished, "table %s would have %d unfinished operations, the limit is %d",
			GetName(table.Definition), count, maximumPendingOperations)
	}
	updated := *table
	for _, operation := range operations {
		definition := *operation.Definition
		operation.PreviousVersion = updated.Definition.Version
		if definition.Version = operation.PreviousVersion + 1; operation.PreviousVersion > 0 {
			definition.Version = max(definition.Version, getMilliseconds(p.Time))
		}
		if !slices.EqualFunc(definition.Columns, updated.Definition.Columns, func(a, b schema.Column) bool { return a.ID == b.ID && a.Name == b.Name }) {
			definition.FenceVersion = definition.Version
		}
		operation.Definition, updated.Definition = &definition, &definition
		p.update[getOperationKey(&definition)] = encodeRecord(operation)
		updated.addRecentOperation(operation)
	}
	p.update[tablePrefix+uuid] = encodeRecord(updated)
	return nil
}

func (p *planner) resolve(name sql.TableName) (*Table, error) {
	definition, err := p.state.Resolve(Qualify(name, p.Database))
	if err != nil {
		return nil, err
	}
	return p.state.FindTableByUUID(definition.UUID), nil
}

var partitionOperations = map[sql.AlterKind]OperationKind{
	sql.DropPartition: DropPartition, sql.DetachPartition: DetachPartition, sql.AttachPartition: AttachPartition,
}

func (p *planner) alterTable(statement *sql.AlterTable) error {
	table, err := p.resolve(statement.Table)
	if err != nil {
		return err
	}
	// Migrations for ClickHouse alter the columns of a table, and then again those of its Distributed table.
	isDistributed := GetName(table.Definition) != Qualify(statement.Table, p.Database)
	definition, isChanged := *table.Definition, false
	var operations []Operation
	for _, command := range statement.Commands {
		if isDistributed {
			if err := checkDistributedCommand(command, &definition); err != nil {
				return err
			}
		}
		if kind, ok := partitionOperations[command.Kind]; ok {
			partitionID, err := GetPartitionID(table.Definition, command.Partition)
			if err != nil {
				return err
			}
			operations = append(operations, Operation{Kind: kind, Definition: table.Definition, PartitionID: partitionID})
			continue
		}
		command.Conditional = command.Conditional || isDistributed && isRepeated(&definition, command)
		if command.Kind == sql.AddColumn && definition.NextColumnID < 1<<30 {
			// Columns that two branches of a forked catalog add must not share an ID, or salvage would mix their values.
			definition.NextColumnID += schema.ColumnID(p.Time.Nanosecond() / 1000 % 65521)
		}
		changed, err := alterDefinition(&definition, command)
		if err != nil {
			return err
		}
		isChanged = isChanged || changed
	}
	if isChanged {
		if err := validateTable(&definition); err != nil {
			return err
		}
		operations = append(operations, Operation{Kind: SetDefinition, Definition: &definition})
	}
	return p.addOperations(table, operations...)
}

// isRepeated reports whether table already is what an ADD COLUMN or DROP COLUMN command would make it.
func isRepeated(table *schema.Table, command sql.AlterCommand) bool {
	existing := table.FindColumn(command.Column.Name)
	if command.Kind == sql.AddColumn {
		return existing != nil && (command.Column.Type == nil || command.Column.Type.Equal(existing.Type)) &&
			(command.Column.Default == nil || hasEqualDefault(command.Column, existing))
	}
	return command.Kind == sql.DropColumn && existing == nil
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
	table, err := p.resolve(statement.Table)
	if err != nil {
		return ignoreIf(statement.IfExists, err)
	}
	if GetName(table.Definition) != Qualify(statement.Table, p.Database) {
		return newDistributedError("TRUNCATE", table.Definition)
	}
	return p.addOperations(table, Operation{Kind: DropPartition, Definition: table.Definition})
}

func (p *planner) setMerges(statement *sql.System) error {
	kind := StopMerges
	if statement.Kind == sql.StartMerges {
		kind = StartMerges
	}
	definitions, err := p.state.SelectTables(statement.Table, p.Database)
	if err != nil {
		return err
	}
	for _, definition := range definitions {
		if slices.Contains(p.PlannedTables, definition.UUID) {
			continue
		}
		if p.entry.IsPartial = measureRecords(p.update) > maximumChangeBytes/4; p.entry.IsPartial {
			break
		}
		partitionID, err := GetPartitionID(definition, statement.Partition)
		if err != nil {
			return err
		}
		operation := Operation{Kind: kind, Definition: definition, PartitionID: partitionID}
		if err := p.addOperations(p.state.FindTableByUUID(definition.UUID), operation); err != nil {
			return err
		}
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
