package architecture

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

const cborKeysPath = "../../docs/cbor-keys.md"

// cborStructure is a struct that CBOR encodes with integer keys, or as an array whose indexes count as its keys.
type cborStructure struct {
	fields   []string // Each is a key, a space and the name of the field.
	embedded []string // The structures whose keys it shares.
}

func parseCBORStructure(packageName string, declared *ast.StructType) (structure cborStructure) {
	isArray := false
	for _, field := range declared.Fields.List {
		var tag string
		if field.Tag != nil {
			tag = reflect.StructTag(strings.Trim(field.Tag.Value, "`")).Get("cbor")
		}
		key, options, _ := strings.Cut(tag, ",")
		names := field.Names
		switch typeName, isLocalType := field.Type.(*ast.Ident); {
		case options == "toarray":
			isArray = true
			continue
		case names == nil && isLocalType && tag == "" && !isArray:
			structure.embedded = append(structure.embedded, packageName+"."+typeName.Name)
		case names == nil:
			names = []*ast.Ident{{Name: "Embedded"}}
			if isLocalType {
				names[0] = typeName
			}
		}
		for _, name := range names {
			if isArray && key != "-" && name.IsExported() {
				structure.fields = append(structure.fields, fmt.Sprintf("[%d] %s", len(structure.fields), name.Name))
			} else if strings.Contains(options, "keyasint") {
				structure.fields = append(structure.fields, key+" "+name.Name)
			}
		}
	}
	return structure
}

// findCBORStructures returns the package-level structs of the product, by qualified name.
func findCBORStructures(t *testing.T, directory string) map[string]cborStructure {
	structures := map[string]cborStructure{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		ast.Inspect(file, func(node ast.Node) bool {
			if specification, isType := node.(*ast.TypeSpec); isType {
				if declared, isStruct := specification.Type.(*ast.StructType); isStruct {
					if structure := parseCBORStructure(file.Name.Name, declared); structure.fields != nil {
						structures[file.Name.Name+"."+specification.Name.Name] = structure
					}
				}
			}
			_, isFunction := node.(*ast.FuncDecl)
			return !isFunction
		})
		return nil
	}))
	return structures
}

func splitFields(cell string) []string {
	return slices.DeleteFunc(strings.Split(cell, ", "), func(field string) bool { return field == "" })
}

func getKey(field string) string { return strings.Fields(field)[0] }

// listKeyViolations compares structures with rows, whose cells are a name, the fields of versions 3 and 4, and the retired ones.
func listKeyViolations(structures map[string]cborStructure, rows [][]string) (violations []string) {
	unlisted := maps.Clone(structures)
	for _, row := range rows {
		name, structure := row[0], structures[row[0]]
		listed := slices.Concat(splitFields(row[1]), splitFields(row[2]))
		delete(unlisted, name)
		if !slices.Equal(slices.Sorted(slices.Values(listed)), slices.Sorted(slices.Values(structure.fields))) {
			violations = append(violations, fmt.Sprintf("%s has the fields %q, and the list has %q", name, structure.fields, listed))
		}
		used := slices.Concat(structure.fields, splitFields(row[3]))
		for pending := slices.Clone(structure.embedded); len(pending) > 0; pending = slices.Concat(pending[1:], structures[pending[0]].embedded) {
			used = append(used, structures[pending[0]].fields...)
		}
		fieldsByKey := map[string]string{}
		for _, field := range used {
			if other, isUsed := fieldsByKey[getKey(field)]; isUsed {
				violations = append(violations, fmt.Sprintf("%s uses one key for %s and %s", name, strconv.Quote(other), strconv.Quote(field)))
			}
			fieldsByKey[getKey(field)] = field
		}
	}
	for _, name := range slices.Sorted(maps.Keys(unlisted)) {
		violations = append(violations, fmt.Sprintf("the list lacks %s with the fields %q", name, unlisted[name].fields))
	}
	return violations
}

func TestCBORKeysAreListed(t *testing.T) {
	document, err := os.ReadFile(cborKeysPath)
	require.NoError(t, err)
	for _, violation := range listKeyViolations(findCBORStructures(t, internalDirectory), listTableRows(string(document), "Keys")) {
		t.Errorf("docs/cbor-keys.md: %s", violation)
	}
}

func TestCBORKeyViolationsAreFound(t *testing.T) {
	structures := map[string]cborStructure{
		"p.Inner": {fields: []string{"1 A"}},
		"p.Outer": {fields: []string{"1 B", "2 C", "3 D"}, embedded: []string{"p.Inner"}},
	}
	violations := listKeyViolations(structures, [][]string{{"p.Outer", "1 B, 2 C", "", "2 Old"}})
	require.Contains(t, strings.Join(violations, "\n"), `and the list has ["1 B" "2 C"]`, `"2 C" and "2 Old"`, `"1 B" and "1 A"`, "lacks p.Inner")
}
