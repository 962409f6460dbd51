package differential

import (
	_ "embed"
	"math/rand/v2"
	"regexp"
	"strings"
)

//go:embed testdata/grammar.txt
var grammarText string

//go:embed testdata/analytics.txt
var analyticsGrammarText string

// grammar generates SQL from the rules in testdata/grammar.txt, which describes the notation.
type grammar struct {
	random                  *rand.Rand
	columns, leaves, others map[string][]string
}

var (
	rulePattern        = regexp.MustCompile(`(?m)^(\w+)([:=]) (.*)$`)
	placeholderPattern = regexp.MustCompile(`\{[^{}]*\}`)
	classPattern       = regexp.MustCompile(`<([a-z_0-9]+)>`)
)

func newGrammar(random *rand.Rand) *grammar {
	g := &grammar{random, map[string][]string{}, map[string][]string{}, map[string][]string{}}
	for _, match := range rulePattern.FindAllStringSubmatch(grammarText+analyticsGrammarText, -1) {
		rules := map[string]map[string][]string{"=": g.leaves, ":": g.others}[match[2]]
		rules[match[1]] = append(rules[match[1]], match[3])
	}
	for _, spec := range columnSpecs {
		for class := range strings.FieldsSeq(spec.classes) {
			g.columns[class] = append(g.columns[class], spec.name)
		}
	}
	return g
}

// generate returns an expression of class with about depth levels of calls.
func (g *grammar) generate(class string, depth int) string {
	if others := g.others[class]; others != nil && depth > 0 {
		return g.expand(pick(g.random, others), g.random.IntN(depth))
	}
	if columns := g.columns[class]; columns != nil && (g.leaves[class] == nil || g.random.IntN(4) > 0) {
		return pick(g.random, columns)
	}
	return g.expand(pick(g.random, g.leaves[class]), depth)
}

func (g *grammar) expand(text string, depth int) string {
	return placeholderPattern.ReplaceAllStringFunc(text, func(placeholder string) string {
		choices := strings.Split(placeholder[1:len(placeholder)-1], "|")
		if len(choices) == 1 {
			return g.generate(choices[0], depth)
		}
		return classPattern.ReplaceAllStringFunc(pick(g.random, choices), func(class string) string {
			return g.generate(class[1:len(class)-1], depth)
		})
	})
}

// chooseRows returns a range of rows. A short one lets a function that fails on some values succeed.
func (g *grammar) chooseRows(rowCount int) (start, end int) {
	length := pick(g.random, []int{1, 3, 3, 8, rowCount / 2, rowCount})
	start = g.random.IntN(rowCount - length + 1)
	return start, start + length
}
