package ddl

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/timezone"
	"lodestone.example/lodestone.git/internal/sql"
)

// requireEmbeddedZones refuses a time zone that only the files of this host have. It ignores what table has kept of previous.
func requireEmbeddedZones(table, previous *schema.Table) error {
	var names, expressions []string
	for _, c := range table.Columns {
		if old := previous.FindColumnByID(c.ID); old == nil || old.Expression != c.Expression {
			names, expressions = append(names, c.Type.ListTimeZones()...), append(expressions, c.Expression)
		}
	}
	if table.TTL != previous.TTL {
		expressions = append(expressions, table.TTL)
	}
	for _, text := range append(expressions, table.PartitionBy[len(previous.PartitionBy):]...) {
		if text == "" {
			continue
		}
		expression, err := sql.ParseFormattedExpression(text)
		if err != nil {
			return err
		}
		program, err := compileOverColumns(table, expression, text)
		if err != nil {
			return err
		}
		names = append(names, program.ListTimeZones()...)
	}
	if index := slices.IndexFunc(names, func(name string) bool { return !timezone.IsEmbedded(name) }); index >= 0 {
		return errcode.New(errcode.BadArguments, "the time zone %.100q is only in the files of this host; a table needs a built-in one, such as Europe/Berlin", names[index])
	}
	return nil
}
