package engine

import (
	"cmp"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql"
)

// logRemovals records who ran a statement that deletes or hides data. Such a statement can have taken effect
// although it has failed with err.
func (x *execution) logRemovals(statement sql.Statement, err error) {
	logRemoval := func(operation string, attributes ...any) {
		attributes = append(attributes, "operation", operation, "user", x.session.User.Name, "client", x.session.ClientAddress)
		if err != nil {
			attributes = append(attributes, "error", errcode.HideValues(err))
		}
		x.config.Logger.Warn("ran a statement that removes data", attributes...)
	}
	qualifyName := func(table sql.TableName) string { return x.qualify(table).String() }
	switch node := statement.(type) {
	case *sql.DropDatabase:
		logRemoval("DROP DATABASE", "database", node.Name)
	case *sql.DropTable:
		for _, table := range node.Tables {
			logRemoval("DROP TABLE", "table", qualifyName(table))
		}
	case *sql.CreateTable:
		if node.OrReplace {
			logRemoval("CREATE OR REPLACE TABLE", "table", qualifyName(node.Table))
		}
	case *sql.Truncate:
		logRemoval("TRUNCATE", "table", qualifyName(node.Table))
	case *sql.AlterTable:
		for _, command := range node.Commands {
			switch command.Kind {
			case sql.DropPartition, sql.DetachPartition, sql.ReplacePartition:
				logRemoval(string(command.Kind), "table", qualifyName(node.Table), "partition", formatPartition(command.Partition))
			case sql.DeleteRows, sql.RepeatRestoredDeletes: // The log must not keep the values of the condition.
				logRemoval(string(command.Kind), "table", qualifyName(node.Table))
			case sql.DropColumn:
				logRemoval(string(command.Kind), "table", qualifyName(node.Table), "column", command.Column.Name)
			case sql.ModifyTTL:
				logRemoval(string(command.Kind), "table", qualifyName(node.Table), "ttl", sql.FormatExpression(command.TTL))
			}
		}
	}
}

func formatPartition(partition sql.Partition) string {
	if partition.Value != nil {
		return sql.FormatExpression(partition.Value)
	}
	return cmp.Or(partition.ID, "ALL")
}
