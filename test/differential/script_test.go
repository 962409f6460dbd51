package differential

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

func TestRollupStatements(t *testing.T) { compareScript(t, "rollups.sql") }

func TestReportStatements(t *testing.T) { compareScript(t, "reports.sql") }

func TestColumnChanges(t *testing.T) { compareScript(t, "column_changes.sql") }

func TestAliasesAndNestedColumns(t *testing.T) { compareScript(t, "aliases_and_nested.sql") }

func TestExactAnswers(t *testing.T) { compareScript(t, "exact_answers.sql") }

// compareScript is compareStatements for a file of testdata.
func compareScript(t *testing.T, name string) { compareStatements(t, readStatements(t, name)) }

// compareStatements compares their results on three shards, through a different node each time.
func compareStatements(t *testing.T, statements []string) {
	engine, cluster := startReference(t), clustertest.Start(t, localcluster.Options{Shards: 3})
	for index, statement := range statements {
		expected, expectedErr := engine.Execute(statement, resultFormat)
		actual, err := cluster.Nodes[index%len(cluster.Nodes)].ExecuteWithRetries(t, client.Request{Query: statement, Format: resultFormat})
		if difference := describeDifference(string(actual.Body), string(expected.Output), floatTolerance); err != nil || expectedErr != nil || difference != "" {
			t.Errorf("%s\n\t%s, error %v, and %v in ClickHouse", statement, difference, err, expectedErr)
		}
	}
}
