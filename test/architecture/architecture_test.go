// Package architecture checks the code against docs/architecture.md.
package architecture

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

const (
	documentPath      = "../../docs/architecture.md"
	internalDirectory = "../../internal"
	importPrefix      = "lodestone.example/lodestone.git/internal/"
)

// architecture holds the two tables of the document.
type architecture struct {
	importableLayers map[string][]string
	packages         []string // Paths below internal/, in the order of the table.
}

func readDocument(t *testing.T) string {
	t.Helper()
	document, err := os.ReadFile(documentPath)
	require.NoError(t, err)
	return string(document)
}

// listTableRows returns the cells of the table under heading, without its header.
func listTableRows(document, heading string) (rows [][]string) {
	_, section, _ := strings.Cut(document, "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for line := range strings.Lines(section) {
		if cells, isRow := strings.CutPrefix(line, "|"); isRow {
			row := strings.Split(cells, "|")
			for index, cell := range row {
				row[index] = strings.Trim(cell, " `")
			}
			rows = append(rows, row)
		}
	}
	return rows[2:]
}

func parseArchitecture(document string) architecture {
	a := architecture{importableLayers: map[string][]string{}}
	for _, row := range listTableRows(document, "Layers") {
		a.importableLayers[row[0]] = append(strings.Split(row[1], ", "), "foundation")
	}
	for _, row := range listTableRows(document, "Packages") {
		a.packages = append(a.packages, row[0])
	}
	return a
}

// findRow returns the index of the row of packagePath or of its nearest parent, or -1.
func (a architecture) findRow(packagePath string) int {
	for ; packagePath != "."; packagePath = path.Dir(packagePath) {
		if index := slices.Index(a.packages, packagePath); index >= 0 {
			return index
		}
	}
	return -1
}

// allowsImport takes the paths of two packages below internal/.
func (a architecture) allowsImport(importer, imported string) bool {
	sourceLayer, targetLayer := getLayer(importer), getLayer(imported)
	if sourceLayer == targetLayer {
		return !isTestSupport(imported) && a.findRow(importer) <= a.findRow(imported)
	}
	return !isTestSupport(imported) && slices.Contains(a.importableLayers[sourceLayer], targetLayer)
}

func getLayer(packagePath string) string {
	directory, _, _ := strings.Cut(packagePath, "/")
	return directory
}

func isTestSupport(packagePath string) bool {
	return packagePath == "foundation/require" || strings.HasSuffix(packagePath, "test")
}

func TestImportsFollowTheLayers(t *testing.T) {
	a := parseArchitecture(readDocument(t))
	err := fs.WalkDir(os.DirFS(internalDirectory), ".", func(filePath string, _ fs.DirEntry, err error) error {
		importer := path.Dir(filePath)
		if err != nil || path.Ext(filePath) != ".go" || strings.HasSuffix(filePath, "_test.go") || isTestSupport(importer) {
			return err
		}
		if a.findRow(importer) < 0 {
			t.Errorf("%s: %s does not list its package", filePath, documentPath)
			return nil
		}
		file, err := parser.ParseFile(token.NewFileSet(), path.Join(internalDirectory, filePath), nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			if imported, isInternal := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), importPrefix); isInternal && !a.allowsImport(importer, imported) {
				t.Errorf("%s imports %s, which %s does not allow", filePath, imported, documentPath)
			}
		}
		return nil
	})
	require.NoError(t, err)
}

func TestLayersRefuseImports(t *testing.T) {
	a := parseArchitecture(readDocument(t))
	for _, pair := range [][2]string{
		{"protocol/manifest", "protocol/replication"},
		{"protocol/replication", "replica/journal"},
		{"protocol/replication", "storage/part"},
		{"replica", "statements/catalog"},
		{"replica", "sql/expr"},
		{"sql/expr/function", "statements/query"},
		{"node/engine", "node/server/admin"},
		{"node/engine", "clients/localcluster"},
		{"clients/drill", "node/engine"},
		{"storage/merge", "storage/part/parttest"},
	} {
		if a.allowsImport(pair[0], pair[1]) {
			t.Errorf("%s may import %s, expected a refusal", pair[0], pair[1])
		}
	}
}

func TestDocumentedPathsExist(t *testing.T) {
	_, tables, _ := strings.Cut(readDocument(t), "\n## Packages\n")
	for _, match := range regexp.MustCompile("[|,r] `([a-z][a-z_/.]*)`").FindAllStringSubmatch(tables, -1) {
		if _, err := os.Stat(path.Join(internalDirectory, match[1])); err != nil {
			t.Error(err)
		}
	}
}
