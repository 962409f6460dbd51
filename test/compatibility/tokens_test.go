package compatibility

import (
	"bytes"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestStoredTokenRefusesValueOfAddedColumn(t *testing.T) {
	node := startUpgradedCluster(t).Nodes[0]
	original := buildInsert(firstAlteredBatch - 1)
	header := strings.ReplaceAll(suppliedColumns, ", ", "\t") + "\tnote\n"
	changed := client.Request{
		Query: "INSERT INTO " + table + " FORMAT TabSeparatedWithNames", Token: original.Token,
		Data: append([]byte(header), bytes.ReplaceAll(original.Data, []byte("\n"), []byte("\tchanged\n"))...),
	}
	if _, err := node.ExecuteWithRetries(t, changed); !errcode.Is(err, errcode.IncorrectData) || !strings.Contains(err.Error(), "before the upgrade") {
		t.Errorf("a stored token: error %v, expected code %d with its cause", err, errcode.IncorrectData)
	}
	retry := changed
	retry.Data = append([]byte(strings.Replace(header, "\tnote", "", 1)), original.Data...)
	if !node.MustExecuteWithRetries(t, retry).Duplicate {
		t.Error("the retry without the added column is not a duplicate")
	}
	if actual := node.Query(t, "SELECT count() FROM "+table+" WHERE note = 'changed'"); actual != "0" {
		t.Errorf("%s rows have the value, expected 0", actual)
	}

	original.Token, changed.Token = "new", "new"
	node.MustExecuteWithRetries(t, original)
	if _, err := node.ExecuteWithRetries(t, changed); !errcode.Is(err, errcode.IncorrectData) {
		t.Errorf("a token of this build: error %v, expected code %d", err, errcode.IncorrectData)
	}
}
