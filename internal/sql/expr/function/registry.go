package function

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

type flags uint16

const (
	caseInsensitive       flags = 1 << iota // The name and the aliases match in any letter case.
	handlesNulls                            // The binder receives nullable arguments.
	handlesLowCardinality                   // The binder receives LowCardinality arguments.
	dropsLowCardinality                     // The result is never LowCardinality.
	acceptsLambda
	acceptsInterval
	acceptsSet
	needsFormatVersion4 // See NeedsFormatVersion4.
	isInternal          // Only the planner calls it, so List omits it.
)

func getRequiredFlag(annotation any) flags {
	switch annotation.(type) {
	case *Lambda:
		return acceptsLambda
	case Set:
		return acceptsSet
	}
	return acceptsInterval
}

// variadic is the maximum argument count of a function without a limit.
const variadic = math.MaxInt

// binder returns the node for a call. It may modify arguments.
type binder func(b *Builder, arguments []*Node) *Node

type definition struct {
	// name holds the name and then the aliases, separated by spaces.
	name             string
	minimum, maximum int // The argument count.
	flags            flags
	bind             binder
}

func (d *definition) describeArity() string {
	switch d.maximum {
	case d.minimum:
		return fmt.Sprint(d.minimum)
	case variadic:
		return fmt.Sprintf("at least %d", d.minimum)
	}
	return fmt.Sprintf("%d to %d", d.minimum, d.maximum)
}

// Info describes one name of a function.
type Info struct {
	Name            string
	AliasOf         string // Empty for the main name.
	CaseInsensitive bool
}

// The registry is filled by init because binders refer to it.
var (
	definitionsByName      = map[string]*definition{}
	definitionsByLowerName = map[string]*definition{}
	infos                  []Info
)

func init() {
	for _, d := range listDefinitions() {
		names := strings.Fields(d.name)
		d.name = names[0]
		for index, name := range names {
			if definitionsByName[name] != nil {
				panic("function: duplicate definition of " + name)
			}
			definitionsByName[name] = &d
			if d.flags&isInternal != 0 {
				continue
			}
			info := Info{Name: name, CaseInsensitive: d.flags&caseInsensitive != 0}
			if index > 0 {
				info.AliasOf = d.name
			}
			if info.CaseInsensitive {
				definitionsByLowerName[strings.ToLower(name)] = &d
			}
			infos = append(infos, info)
		}
	}
	registerVersion1()
	slices.SortFunc(infos, func(a, b Info) int { return cmp.Compare(a.Name, b.Name) })
}

func listDefinitions() []definition {
	return slices.Concat(
		listArithmeticFunctions(), listComparisonFunctions(), listLogicalFunctions(), listConditionalFunctions(),
		listMembershipFunctions(), listConversionFunctions(), listTupleFunctions(),
		listCalendarFunctions(), listBucketFunctions(), listIntervalFunctions(), listTimeFunctions(), listRoundingFunctions(),
		listMathFunctions(), listBitFunctions(), listHashFunctions(), listSearchFunctions(), listEnvironmentFunctions(),
		listStringFunctions(), listEncodingFunctions(), listRegexpFunctions(), listURLFunctions(), listAddressFunctions(),
		listArrayFunctions(), listArrayContentFunctions(), listMapFunctions(), listDictionaryFunctions(),
		withFlags(needsFormatVersion4, slices.Concat(listJSONFunctions(), listSimpleJSONFunctions())),
	)
}

func withFlags(added flags, definitions []definition) []definition {
	for index := range definitions {
		definitions[index].flags |= added
	}
	return definitions
}

func findDefinition(name string) *definition {
	if d, ok := definitionsByName[name]; ok {
		return d
	}
	return definitionsByLowerName[strings.ToLower(name)]
}

// List returns every name, sorted.
func List() []Info { return slices.Clone(infos) }

// Exists reports whether name is a scalar function.
func Exists(name string) bool { return findDefinition(name) != nil }

// NeedsFormatVersion4 reports whether name is a function that a node of cluster format version 3 lacks.
func NeedsFormatVersion4(name string) bool {
	d := findDefinition(name)
	return d != nil && d.flags&needsFormatVersion4 != 0
}

// withArguments returns a binder that calls name with the given literals after the arguments.
func withArguments(name string, literals ...any) binder {
	return func(b *Builder, arguments []*Node) *Node {
		return b.call(name, append(arguments, column.MapSlice(literals, b.NewLiteral)...)...)
	}
}

// negated returns a binder for the negation of the boolean function bind.
func negated(bind binder) binder {
	return func(b *Builder, arguments []*Node) *Node { return b.call("not", bind(b, arguments)) }
}
