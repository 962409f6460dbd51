package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/wait"
)

// definitionScript has statements on one table, each with the rows that the table has afterwards. An
// insert without a token goes to the shard that its values select.
var definitionScript = []struct{ text, expectedRows string }{
	{"CREATE TABLE %s (key UInt32) ENGINE = ReplicatedMergeTree PARTITION BY key ORDER BY key", ""},
	{"INSERT INTO %s (key) VALUES (1), (2)", "1 2"},
	{"ALTER TABLE %s ADD COLUMN extra UInt32 DEFAULT 7", "1,7 2,7"},
	{"INSERT INTO %s (key, extra) VALUES (1, 8), (3, 8)", "1,7 1,8 2,7 3,8"},
	{"ALTER TABLE %s DETACH PARTITION 1", "2,7 3,8"},
	{"ALTER TABLE %s DROP COLUMN extra", "2 3"},
	{"ALTER TABLE %s ADD COLUMN extra UInt32 DEFAULT 9", "2,9 3,9"},
	{"ALTER TABLE %s ATTACH PARTITION 1", "1,9 1,9 2,9 3,9"},
	{"INSERT INTO %s (key) VALUES (1), (2)", "1,9 1,9 2,9 3,9"},
	{"TRUNCATE TABLE %s", ""},
	{"INSERT INTO %s (key) VALUES (1), (2)", "1,9 2,9"},
}

// runDefinitionScript runs definitionScript on a new table through random nodes, and then drops the table.
// A statement with an unknown outcome ends the script, because it can take effect after any later one.
func (r *runner) runDefinitionScript(ctx context.Context, random *rand.Rand) {
	r.scriptCount++
	name := fmt.Sprintf("%s.script_%d", r.database, r.scriptCount)
	defer r.repeatStatement(ctx, random, Statement{Kind: Definition, Text: "DROP TABLE IF EXISTS " + name})
	for _, step := range definitionScript {
		statement := Statement{Kind: ScriptStep, Table: name, Text: fmt.Sprintf(step.text, name)}
		target := chooseItem(random, r.nodes)
		for _, err := r.sendStatement(ctx, target, statement); err != nil; _, err = r.sendStatement(ctx, target, statement) {
			if !statement.isRefusal(err) || !wait.Sleep(ctx, 200*time.Millisecond) {
				return
			}
			target = chooseItem(random, r.nodes)
		}
		reader := chooseItem(random, r.nodes)
		rows, err := r.sendStatement(ctx, reader, Statement{Kind: Maintenance, Table: name,
			Text: "SELECT * FROM " + name + " ORDER BY ALL SETTINGS select_sequential_consistency = 1"})
		if rows = strings.NewReplacer("\t", ",", "\n", " ").Replace(rows); err == nil && rows != step.expectedRows {
			r.addFailure(DefinitionsApply, "%s returned %q after %s on %s, expected %q", reader.Name, rows, statement.Text, target.Name, step.expectedRows)
			return
		}
	}
}
