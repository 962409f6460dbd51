package sql

import (
	"slices"
	"strconv"
)

// AddShards is ALTER TABLE t ADD SHARDS [TO n]. ClickHouse has no such command.
const AddShards AlterKind = "ADD SHARDS"

// HasAddShards reports whether one of commands is AddShards.
func HasAddShards(commands []AlterCommand) bool {
	return slices.ContainsFunc(commands, func(command AlterCommand) bool { return command.Kind == AddShards })
}

func (p *parser) parseShardCount(command *AlterCommand) {
	if !p.accept("TO") {
		return
	}
	if command.Target, _ = strconv.ParseUint(p.token.text, 10, 64); command.Target == 0 {
		p.failExpected("a positive shard count")
	}
	p.advance()
}
