package statements

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// It is correct that a table loads its own export. The test requires the refusal of the known issue.
func TestExpectedFailureTextExportOfDefaultOutsideItsTypeIsRefused(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	for table, definition := range map[string]string{
		"decimals": "Decimal(9, 2) DEFAULT cost * 2",
		"dates":    "Date32 DEFAULT toDate32('2299-01-01') + intDiv(toInt32(cost), 1000)",
	} {
		runStatements(t, node, "CREATE TABLE "+table+" (cost Decimal(9, 2)) ORDER BY cost", "INSERT INTO "+table+" VALUES (1), (6000000)",
			"ALTER TABLE "+table+" ADD COLUMN total "+definition, "CREATE TABLE "+table+"_copy AS "+table)
		load := "INSERT INTO " + table + "_copy FORMAT TSV\n"
		node.Query(t, load+node.Query(t, "SELECT * FROM "+table+" WHERE cost = 1"))
		expectError(t, node, load+node.Query(t, "SELECT * FROM "+table+" WHERE cost > 1"), errcode.IncorrectData, "total")
	}
}
