package ddl

import (
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/stream"
	"lodestone.example/lodestone.git/internal/sql"
)

// StreamChange holds operations on the streams of one table, which share its next version.
type StreamChange struct {
	TableUUID  string             `json:"table_uuid"`
	Version    uint64             `json:"version"`
	Operations []stream.Operation `json:"operations"`
}

func (c *StreamChange) checkKinds() error {
	for _, operation := range c.Operations {
		if !operation.Kind.IsKnown() {
			return fmt.Errorf("%w: stream operation %q", manifest.ErrUnknownVersion, operation.Kind)
		}
	}
	return nil
}

func (t *Table) applyStreamChange(change *StreamChange) {
	t.Definition.Version = max(t.Definition.Version, change.Version)
	t.Definition.Streams = stream.Apply(t.Definition.GetStreamCatalog(), change.Version, change.Operations)
}

func (t *Table) newStreamChange(operations []stream.Operation) *StreamChange {
	return &StreamChange{TableUUID: t.Definition.UUID, Version: t.getLastUsedVersion() + 1, Operations: operations}
}

// alterStreams plans MOVE STREAM, SKIP STREAM and RESUME STREAMS. A move only begins here, and PlanStreamBinds ends it.
func (p *planner) alterStreams(table *Table, commands []sql.AlterCommand) error {
	if err := p.FormatVersion.Get().Require(clusterformat.Version4, string(commands[0].Kind)); err != nil {
		return err
	}
	var operations []stream.Operation
	evidence := stream.Evidence{Table: table.BuildGroupTable(1), Snapshots: p.StreamSnapshots, FormatVersion: p.FormatVersion.Get()}
	updated := table.clone()
	for _, command := range commands {
		planned, err := planStreamCommand(evidence, table.Definition.ShardCount, command)
		if err != nil {
			return err
		}
		if command.Kind == sql.MoveStream && slices.ContainsFunc(operations, func(o stream.Operation) bool { return o.Kind == stream.Release && o.Name == command.Stream }) {
			return errcode.New(errcode.BadArguments, "the statement moves stream %q more than once", command.Stream)
		}
		endsKafkaPause := command.Kind == sql.SkipStream && updated.removeKafkaPositions(command.Stream, command.Target)
		if endsKafkaPause {
			p.change.Tables = []*Table{updated}
		}
		if operations = append(operations, planned...); planned != nil || endsKafkaPause {
			p.describeEffect("ALTER TABLE %s %s", GetName(table.Definition), command.FormatStreamCommand())
		}
	}
	if operations != nil {
		p.change.Streams = table.newStreamChange(operations)
	}
	return nil
}

func planStreamCommand(evidence stream.Evidence, shardCount int, command sql.AlterCommand) ([]stream.Operation, error) {
	if command.Kind == sql.ResumeStreams {
		return evidence.PlanResume(shardCount)
	}
	if !command.Kind.IsForStreams() {
		return nil, errcode.New(errcode.NotImplemented, "%s together with commands for streams is not supported", command.Kind)
	}
	if err := stream.CheckName(command.Stream); err != nil {
		return nil, err
	}
	if command.Kind == sql.SkipStream {
		return evidence.PlanSkip(command.Stream, command.Target)
	}
	if command.Target == 0 || command.Target > uint64(shardCount) {
		return nil, errcode.New(errcode.BadArguments, "stream %q cannot move to shard %d: the table has shards 1 to %d", command.Stream, command.Target, shardCount)
	}
	return evidence.PlanRelease(command.Stream, int(command.Target))
}

// PlanStreamBinds returns the change that ends the handovers whose release snapshots show, or nil. See Request.StreamSnapshots.
func (s *State) PlanStreamBinds(tableUUID string, snapshots map[int]*stream.Snapshot, formatVersion clusterformat.Version) *Change {
	table := s.tablesByUUID[tableUUID]
	if table == nil {
		return nil
	}
	operations := stream.Evidence{Table: table.BuildGroupTable(1), Snapshots: snapshots, FormatVersion: formatVersion}.PlanBinds()
	if operations == nil {
		return nil
	}
	binds := slices.DeleteFunc(slices.Clone(operations), func(operation stream.Operation) bool { return operation.Kind != stream.Bind })
	return &Change{Summary: fmt.Sprintf("(%d streams of %s have moved)", len(binds), GetName(table.Definition)), Streams: table.newStreamChange(operations)}
}
