package differential

import (
	"fmt"
	"testing"
)

// WRONG-991. clickhouse-connect binds a tab or a line feed as a backslash and that character.
func TestEscapesInQuotes(t *testing.T) {
	var statements []string
	for code := 1; code < 0x80; code++ {
		statements = append(statements, fmt.Sprintf("SELECT hex('%s') AS string, 1 AS `%[1]s`, hex(toString(CAST(1 AS Enum8('%[1]s' = 1)))) AS label", fmt.Sprintf(`a\%c41`, code)))
	}
	compareStatements(t, statements)
}
