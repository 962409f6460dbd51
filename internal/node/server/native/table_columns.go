package native

import (
	"fmt"

	"github.com/ClickHouse/ch-go/proto"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
	"lodestone.example/lodestone.git/internal/sql"
)

// appendTableColumns appends the packet that precedes the header of an INSERT. A client that parses the input itself, as
// clickhouse-client does, computes the defaults of omitted values from it.
func appendTableColumns(output *proto.Buffer, columns []schema.Column) {
	var lines []byte
	count := 0
	for _, c := range columns {
		if c.Hidden {
			continue
		}
		lines = append(append(lines, sql.Backquote(c.Name)...), ' ')
		lines = textvalue.AppendEscaped(lines, []byte(c.Type.String()))
		if c.DefaultKind != schema.NoDefault {
			lines = textvalue.AppendEscaped(fmt.Appendf(lines, "\t%s\t", c.DefaultKind), []byte(c.Expression))
		}
		lines = append(lines, '\n')
		count++
	}
	proto.ServerCodeTableColumns.Encode(output)
	output.PutString("") // Table name.
	output.PutString(fmt.Sprintf("columns format version: 1\n%d columns:\n%s", count, lines))
}
