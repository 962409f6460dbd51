package sql

// parseDelete parses what follows the keyword DELETE as the ALTER TABLE that has the same effect.
func (p *parser) parseDelete() *AlterTable {
	p.expect("FROM")
	statement := &AlterTable{Table: p.parseTableName()}
	p.acceptOnCluster()
	statement.Commands = []AlterCommand{p.parseDeleteCommand()}
	return statement
}

func (p *parser) parseDeleteCommand() AlterCommand {
	command := AlterCommand{Kind: DeleteRows}
	if p.accept("IN PARTITION") {
		command.Partition = p.parsePartition()
	}
	p.expect("WHERE")
	command.Condition = p.parseExpression()
	return command
}
