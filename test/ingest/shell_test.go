package ingest_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func checkShell(t *testing.T, node *clustertest.Node) {
	writeFile := func(name, content string) string {
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		return path
	}
	csvPath := writeFile("export.CSV", "\ufeffday,id\r\n2024-01-01,1\r\n2024-01-02,2\r\n")
	jsonPath := writeFile("export.jsonl.gz", compressGzip(`{"id":4,"name":"a;b"}`))
	for _, c := range []struct {
		arguments        []string
		exitCode         int
		stdout, inStderr string
	}{
		{[]string{"--table", "shell", csvPath, jsonPath}, 0, "", "saved 2 rows"},
		{[]string{"--table", "shell", csvPath}, 0, "", "saved before"},
		{[]string{"-q", "INSERT INTO shell (id) FROM INFILE '" + writeFile("ids", "8\n") + "' FORMAT TSV"}, 0, "", "saved 1 row"},
		{[]string{"--table", "shell", writeFile("bad.csv", "id,name\n16,a\nx,b\n")}, 1, "", "row 2"},
		{[]string{"--table", "shell", writeFile("notes.txt", "")}, 1, "", "extension"},
		{[]string{"-q", "SELECT sum(id) FROM shell; SELECT id FROM shell WHERE name = {name:String};", "--param", "name=a;b"}, 0, "15\n4\n", ""},
		{[]string{"-q", "USE system; SET limit = 1; SELECT currentDatabase() FROM numbers(3)", "-f", "CSV"}, 0, "\"system\"\n", ""},
		{[]string{"-q", "SELECT 1; SELECT absent; SELECT 3"}, 1, "1\n", "statement 2"},
	} {
		result := clustertest.RunCommand(t, append([]string{"sql", "--address", node.HTTPAddress}, c.arguments...)...)
		if result.ExitCode != c.exitCode || result.Stdout != c.stdout || !strings.Contains(result.Stderr, c.inStderr) {
			t.Errorf("%q: %+v, expected exit code %d, output %q and a message with %q", c.arguments, result, c.exitCode, c.stdout, c.inStderr)
		}
	}
}
