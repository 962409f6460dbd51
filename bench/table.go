package main

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// resultTable prints a Markdown table row by row, so that a long run shows its progress.
type resultTable struct{ widths []int }

// startTable prints the header. The first column is nameWidth wide, and the others fit their titles.
func startTable(nameWidth int, titles ...string) resultTable {
	table := resultTable{widths: make([]int, len(titles))}
	separators := make([]string, len(titles))
	for index, title := range titles {
		table.widths[index] = max(len(title), 6)
		separators[index] = strings.Repeat("-", table.widths[index]-1) + ":"
	}
	table.widths[0], separators[0] = -nameWidth, strings.Repeat("-", nameWidth)
	fmt.Println()
	table.printCells(titles)
	table.printCells(separators)
	return table
}

// printRow formats a row whose cells are separated by '|' in format.
func (t resultTable) printRow(format string, values ...any) {
	t.printCells(strings.SplitN(fmt.Sprintf(format, values...), "|", len(t.widths)))
}

func (t resultTable) printCells(cells []string) {
	for index, cell := range cells {
		fmt.Printf("| %*s ", t.widths[index], cell)
	}
	fmt.Println("|")
}

func computeGeometricMean(values []float64) float64 {
	sum := 0.0
	for _, value := range values {
		sum += math.Log(value)
	}
	return math.Exp(sum / float64(len(values)))
}

func computeMedian(values []float64) float64 {
	return slices.Sorted(slices.Values(values))[len(values)/2]
}
