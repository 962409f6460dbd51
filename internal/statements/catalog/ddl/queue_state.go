package ddl

import (
	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
)

// This file makes schema.QueueState follow the setting insert_queue. Enabling it and each change of the state raise the fence of the table,
// so a drain at the fence version or later is one that all of them precede.

// SetQueueState is a statement that changes the schema.QueueState of a table. Its plan is empty if the change is not due.
type SetQueueState struct {
	sql.Options
	TableUUID string
	State     schema.QueueState
	// DrainedVersion, for schema.QueueAbsent, is an element of AfterArchives.DrainedVersions at which the table did not request the queue.
	DrainedVersion uint64
}

func (p *planner) setQueueState(statement *SetQueueState) error {
	table := p.state.FindTableByUUID(statement.TableUUID)
	if table == nil || table.Definition.GetQueueState() == statement.State {
		return nil
	}
	if definition := table.Definition; statement.State == schema.QueueAbsent && (definition.RequestsInsertQueue() || statement.DrainedVersion < definition.FenceVersion) {
		return nil
	}
	p.fenceTable(statement.TableUUID).Definition.QueueState = statement.State
	p.describeEffect("(the insert queue of %s is %s)", GetName(table.Definition), statement.State)
	return p.requireQueueStates()
}

func (p *planner) requireQueueStates() error {
	return p.FormatVersion.Get().Require(clusterformat.Version5, "a change of "+schema.InsertQueueSetting+" from or to 0")
}

// defineQueueState sets the state of a new table.
func (p *planner) defineQueueState(table *schema.Table) {
	switch {
	case p.FormatVersion.Get() < clusterformat.Version5:
	case table.RequestsInsertQueue():
		table.QueueState = schema.QueuePresent
	default:
		table.QueueState = schema.QueueAbsent
	}
}

// followQueueSetting completes altered, whose setting can differ from that of previous. It returns a *QueueDrainNeededError if a shard
// could answer a read without looking for the inserts that the others would queue for it.
func (p *planner) followQueueSetting(previous, altered *schema.Table) error {
	if previous.Settings[schema.InsertQueueSetting] == altered.Settings[schema.InsertQueueSetting] {
		return nil
	}
	if state := previous.GetQueueState(); altered.GetQueueState() != state { // Only an unrecorded state depends on the setting.
		if err := p.requireQueueStates(); err != nil {
			return err
		}
		altered.QueueState = state
	}
	switch {
	case !altered.RequestsInsertQueue():
		return nil
	case !altered.SupportsInsertQueue():
		return errcode.New(errcode.NotImplemented, "table %s is from before cluster format version 4, so only the home of a token can recognize its retry; "+
			"%s = 1 needs a new table", GetName(altered), schema.InsertQueueSetting)
	case altered.QueueState == schema.QueueAbsent, altered.QueueState == schema.QueuePresent && p.drainedVersions[altered.UUID] < max(previous.FenceVersion, 1):
		return &QueueDrainNeededError{Table: previous, EnablesQueue: true}
	}
	altered.FenceVersion = altered.Version
	return nil
}
