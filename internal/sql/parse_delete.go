package sql

// parseDelete parses what follows the keyword DELETE as the ALTER TABLE that has the same effect.
func (p *parser) parseDelete() *AlterTable {
	p.expect("FROM")
	statement := &AlterTable{Table: p.parseTableName()}
	p.acceptOnCluster()
	statement.Commands = []AlterCommand{p.parseDeleteCommand()}
	return statement
}

func (p *parser) parseMutationScope(kind AlterKind) AlterCommand {
	command := AlterCommand{Kind: kind}
	if p.accept("IN PARTITION") {
		command.Partition = p.parsePartition()
	}
	return command
}

func (p *parser) parseDeleteCommand() AlterCommand {
	command := p.parseMutationScope(DeleteRows)
	p.expect("WHERE")
	command.Condition = p.parseExpression()
	return command
}
