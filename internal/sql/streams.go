package sql

import (
	"fmt"
	"strconv"
)

// The ALTER TABLE operations on streams. ClickHouse has none of them.
const (
	MoveStream    AlterKind = "MOVE STREAM"
	SkipStream    AlterKind = "SKIP STREAM"
	ResumeStreams AlterKind = "RESUME STREAMS"
)

// streamTargets holds the words before AlterCommand.Target.
var streamTargets = map[AlterKind]string{MoveStream: "TO SHARD", SkipStream: "TO OFFSET"}

// IsForStreams reports whether k is MoveStream, SkipStream or ResumeStreams.
func (k AlterKind) IsForStreams() bool { return k == ResumeStreams || streamTargets[k] != "" }

func (p *parser) parseStreamTarget(command *AlterCommand) {
	command.Stream = p.parseString()
	p.expect(streamTargets[command.Kind])
	var err error
	if command.Target, err = strconv.ParseUint(p.token.text, 10, 64); err != nil {
		p.failExpected("an unsigned integer")
	}
	p.advance()
}

// FormatStreamCommand returns the text of a command whose kind IsForStreams.
func (c AlterCommand) FormatStreamCommand() string {
	if c.Kind == ResumeStreams {
		return string(c.Kind)
	}
	return fmt.Sprintf("%s %s %s %d", c.Kind, QuoteString(c.Stream), streamTargets[c.Kind], c.Target)
}
