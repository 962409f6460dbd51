package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	_ "embed"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/clients/client"
)

var (
	//go:embed wide_rows.sql
	wideRowsQuery string
	//go:embed wide_queries.sql
	wideQueryLines string
	//go:embed wide_reports.sql
	wideReportLines string
)

type wideBenchmark struct {
	rowCount, repeatCount int
	setNames              []string
}

func newWideCommand(flags *commonFlags) *cobra.Command {
	var benchmark wideBenchmark
	command := &cobra.Command{
		Use: "wide", Short: "Compare the CPU time of web analytics queries with ClickHouse; with --dir, a later run reuses the data",
		Args: cobra.NoArgs, RunE: flags.wrap(benchmark.run),
	}
	command.Flags().IntVar(&benchmark.rowCount, "rows", 5_000_000, "rows in the table")
	command.Flags().IntVar(&benchmark.repeatCount, "repeats", 3, "timed runs of each query, after one to warm up")
	command.Flags().StringSliceVar(&benchmark.setNames, "sets", []string{"tuning"}, "sets of queries to run: tuning, held-out, reports")
	return command
}

// parseWideQueries returns the lines of the form "name: query", and the other statements.
func parseWideQueries(lines string) (queries []benchmarkQuery, statements []string) {
	for line := range strings.Lines(lines) {
		if strings.HasPrefix(line, "--") {
			continue
		}
		name, text, hasName := strings.Cut(line, ": ")
		if !hasName {
			statements = append(statements, line)
			continue
		}
		query := benchmarkQuery{name: strings.TrimSuffix(name, "~"), text: text}
		if query.name != name {
			query.tolerances = []float64{0, uniqTolerance, quantileTolerance}
		}
		queries = append(queries, query)
	}
	return queries, statements
}

// splitWideQueries returns the two halves of the queries, in the order of the hashes of their names.
func splitWideQueries() map[string][]benchmarkQuery {
	queries, _ := parseWideQueries(wideQueryLines)
	slices.SortFunc(queries, func(left, right benchmarkQuery) int {
		leftHash, rightHash := sha256.Sum256([]byte(left.name)), sha256.Sum256([]byte(right.name))
		return bytes.Compare(leftHash[:], rightHash[:])
	})
	return map[string][]benchmarkQuery{"tuning": queries[:len(queries)/2], "held-out": queries[len(queries)/2:]}
}

func (b *wideBenchmark) run(ctx context.Context, env environment) error {
	sets, preparations := splitWideQueries(), map[string][]string{}
	sets["reports"], preparations["reports"] = parseWideQueries(wideReportLines)
	if min(b.rowCount, b.repeatCount) < 1 || slices.ContainsFunc(b.setNames, func(name string) bool { return sets[name] == nil }) {
		return errors.New("--rows and --repeats must be at least 1, and --sets accepts tuning, held-out and reports")
	}
	s, err := startLoadedSystems(ctx, env, runtime.NumCPU(), b.rowCount, b.insertRows)
	if err != nil {
		return err
	}
	defer s.stop()
	defer func() { // A later run reuses the data only if the database has no other rows.
		for _, object := range []string{"DICTIONARY IF EXISTS ads.site_hosts, ads.visitor_cities", "TABLE IF EXISTS ads.sites, ads.visitors, ads.report"} {
			_ = s.runOnBoth(ctx, "DROP "+object) // That run then loads the rows again.
		}
	}()
	var failures []error
	for _, setName := range b.setNames {
		for _, statement := range preparations[setName] {
			if err := s.runOnBoth(ctx, statement); err != nil {
				return err
			}
		}
		table := startTable(26, "Query, "+setName, "Lodestone CPU ms", "ClickHouse CPU ms", "CPU ratio", "Time ratio")
		var cpuRatios, timeRatios []float64
		for _, query := range sets[setName] {
			if !env.isSelected(query.name) {
				continue
			}
			lodestone, clickHouse, err := s.timeQuery(ctx, query, runtime.NumCPU(), b.repeatCount)
			if err != nil {
				table.printRow("%s|FAILED|||", query.name)
				failures = append(failures, fmt.Errorf("%s: %w", query.name, err))
				continue
			}
			lodestoneCPU, clickHouseCPU := computeMedian(lodestone.cpu), computeMedian(clickHouse.cpu)
			timeRatio := computeMedian(lodestone.elapsed) / computeMedian(clickHouse.elapsed)
			cpuRatios, timeRatios = append(cpuRatios, lodestoneCPU/clickHouseCPU), append(timeRatios, timeRatio)
			table.printRow("%s|%.1f|%.1f|%.2f|%.2f", query.name, lodestoneCPU, clickHouseCPU, lodestoneCPU/clickHouseCPU, timeRatio)
		}
		table.printRow("geometric mean|||%.2f|%.2f", computeGeometricMean(cpuRatios), computeGeometricMean(timeRatios))
	}
	return errors.Join(failures...)
}

// insertRows has ClickHouse generate the rows, and leaves them in one part of ads.views on both systems.
func (b *wideBenchmark) insertRows(ctx context.Context, s *systems, seed uint64) error {
	const batchRows = 100_000
	buildQuery := func(start int) string {
		return strings.NewReplacer("{seed}", fmt.Sprint(seed), "{rows}", fmt.Sprint(b.rowCount), "{start}", fmt.Sprint(start),
			"{count}", fmt.Sprint(min(batchRows, b.rowCount-start))).Replace(wideRowsQuery)
	}
	description, err := s.clickHouse.Execute("DESCRIBE ("+buildQuery(0)+") SETTINGS describe_compact_output = 1", "TabSeparatedRaw")
	if err != nil {
		return err
	}
	if err := s.runOnBoth(ctx, "DROP TABLE IF EXISTS ads.views SYNC"); err != nil {
		return err
	}
	columns := "(" + strings.ReplaceAll(strings.TrimSpace(string(description.Output)), "\n", ", ") + ")"
	if err := s.createTable(ctx, "views", columns, "ORDER BY (site_id, view_date, visitor_id, viewed_at)"); err != nil {
		return err
	}
	for start := 0; start < b.rowCount; start += batchRows {
		rows, err := s.clickHouse.Execute(buildQuery(start), "Native")
		if err != nil {
			return err
		}
		if err := s.insertIntoBoth(ctx, 0, "ads.views", client.Request{Query: "INSERT INTO ads.views FORMAT Native", Data: rows.Output}); err != nil {
			return err
		}
	}
	if err := s.runOnBoth(ctx, "OPTIMIZE TABLE ads.views FINAL"); err != nil {
		return err
	}
	_, err = s.waitForLodestoneMerges(ctx)
	return err
}
