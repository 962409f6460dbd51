package main

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/format/nativeblock"
)

type queryBenchmark struct {
	rowCount, repeatCount int
	threadCounts          []int
	codecs                codecFlag
}

func newQueryCommand(flags *commonFlags) *cobra.Command {
	var benchmark queryBenchmark
	command := &cobra.Command{
		Use: "query", Short: "Compare query times with ClickHouse; with --dir, a later run reuses the data", Args: cobra.NoArgs,
		RunE: flags.wrap(benchmark.run),
	}
	command.Flags().IntVar(&benchmark.rowCount, "rows", 50_000_000, "rows in the table, over 7 daily partitions")
	command.Flags().IntVar(&benchmark.repeatCount, "repeats", 5, "timed runs of each query, after one to warm up")
	command.Flags().IntSliceVar(&benchmark.threadCounts, "threads", []int{1, 8}, "values of max_threads")
	benchmark.codecs.register(command)
	return command
}

func (b *queryBenchmark) run(ctx context.Context, env environment) error {
	if min(b.rowCount, b.repeatCount, slices.Min(b.threadCounts)) < 1 {
		return errors.New("--rows, --repeats and --threads must be at least 1")
	}
	s, err := startLoadedSystems(ctx, env, min(slices.Max(b.threadCounts), runtime.NumCPU()), b.rowCount, b.insertRows)
	if err != nil {
		return err
	}
	defer s.stop()
	var failures []error
	for _, threadCount := range b.threadCounts {
		if err := s.configureClickHouse(fmt.Sprint("max_threads = ", threadCount)); err != nil {
			return err
		}
		table := startTable(26, fmt.Sprintf("Query, max_threads = %d", threadCount), "Lodestone ms", "slowest", "ClickHouse ms", "slowest", "Time ratio")
		var ratios []float64
		for _, query := range benchmarkQueries {
			if !env.isSelected(query.name) {
				continue
			}
			lodestone, clickHouse, err := s.timeQuery(ctx, query, threadCount, b.repeatCount)
			if err != nil {
				table.printRow("%s|FAILED||||", query.name)
				failures = append(failures, fmt.Errorf("%s with max_threads = %d: %w", query.name, threadCount, err))
				continue
			}
			lodestoneTimes, clickHouseTimes := lodestone.elapsed, clickHouse.elapsed
			ratios = append(ratios, computeMedian(lodestoneTimes)/computeMedian(clickHouseTimes))
			table.printRow("%s|%.1f|%.1f|%.1f|%.1f|%.2f", query.name, computeMedian(lodestoneTimes), slices.Max(lodestoneTimes),
				computeMedian(clickHouseTimes), slices.Max(clickHouseTimes), ratios[len(ratios)-1])
		}
		table.printRow("geometric mean|||||%.2f", computeGeometricMean(ratios))
	}
	return errors.Join(failures...)
}

// queryTimes holds the milliseconds of each run of a query.
type queryTimes struct{ elapsed, cpu []float64 }

func (t *queryTimes) addRun(elapsed, cpu time.Duration) {
	t.elapsed, t.cpu = append(t.elapsed, elapsed.Seconds()*1000), append(t.cpu, cpu.Seconds()*1000)
}

// timeQuery runs query on the two systems alternately, and checks every answer. The first run is not timed.
func (s *systems) timeQuery(ctx context.Context, query benchmarkQuery, threadCount, repeatCount int) (lodestone, clickHouse queryTimes, _ error) {
	request := client.Request{Query: query.text, Settings: map[string]string{"max_threads": strconv.Itoa(threadCount), "use_query_condition_cache": "0"}}
	for run := range repeatCount + 1 {
		startCPU, _, startError := s.readLodestoneCPU()
		start := time.Now()
		actual, err := s.execute(ctx, 0, request)
		elapsed := time.Since(start)
		endCPU, _, endError := s.readLodestoneCPU()
		if err := errors.Join(err, startError, endError); err != nil {
			return lodestone, clickHouse, err
		}
		lodestoneCPU := endCPU - startCPU

		startCPU, startError = readProcessCPU(s.clickHouse.ProcessID())
		expected, err := s.clickHouse.Execute(query.text, "TabSeparated")
		endCPU, endError = readProcessCPU(s.clickHouse.ProcessID())
		if err := errors.Join(err, startError, endError); err != nil {
			return lodestone, clickHouse, err
		}
		if err := compareAnswers(string(actual.Body), string(expected.Output), query.tolerances); err != nil {
			return lodestone, clickHouse, fmt.Errorf("wrong answer: %w", err)
		}
		if run > 0 {
			lodestone.addRun(elapsed, lodestoneCPU)
			clickHouse.addRun(expected.Elapsed, endCPU-startCPU)
		}
	}
	return lodestone, clickHouse, nil
}

// startLoadedSystems is startSystems and then loadData.
func startLoadedSystems(ctx context.Context, env environment, threadCount, rowCount int, insertRows func(context.Context, *systems, uint64) error) (*systems, error) {
	s, err := startSystems(ctx, env, threadCount)
	if err != nil {
		return nil, err
	}
	if err := s.loadData(ctx, rowCount, func() error { return insertRows(ctx, s, env.seed) }); err != nil {
		s.stop()
		return nil, err
	}
	return s, nil
}

// loadData calls insertRows, unless both systems already hold rowCount rows.
func (s *systems) loadData(ctx context.Context, rowCount int, insertRows func() error) error {
	lodestone, clickHouse, err := s.measureStorage(ctx)
	if err != nil {
		return err
	}
	if lodestone.rowCount != int64(rowCount) || clickHouse.rowCount != int64(rowCount) {
		fmt.Printf("Loading %d rows into both systems.\n", rowCount)
		if err := insertRows(); err != nil {
			return err
		}
		if lodestone, clickHouse, err = s.measureStorage(ctx); err != nil {
			return err
		}
	}
	fmt.Printf("%d rows on %d CPUs. Lodestone: %d parts, %.1f bytes per row. ClickHouse: %d parts, %.1f bytes per row.\n",
		rowCount, runtime.NumCPU(), lodestone.partCount, lodestone.getBytesPerRow(), clickHouse.partCount, clickHouse.getBytesPerRow())
	return nil
}

// insertIntoBoth sends request, whose data is in the Native format, to a node, and inserts the same data into table of ClickHouse.
func (s *systems) insertIntoBoth(ctx context.Context, nodeIndex int, table string, request client.Request) error {
	var inserts errgroup.Group
	inserts.Go(func() error {
		_, err := s.execute(ctx, nodeIndex, request)
		return err
	})
	_, err := s.clickHouse.Insert(table, "Native", request.Data)
	return errors.Join(err, inserts.Wait())
}

// insertRows gives both systems the rows in one part for each day.
func (b *queryBenchmark) insertRows(ctx context.Context, s *systems, seed uint64) error {
	const dayCount, maxBatchRows = 7, 1_000_000
	if err := s.runOnBoth(ctx, "DROP TABLE IF EXISTS ads.events SYNC"); err != nil {
		return err
	}
	if err := s.createTable(ctx, "events", b.codecs.apply(workload.EventColumns), workload.EventKeys); err != nil {
		return err
	}
	batchesPerDay := b.rowCount/dayCount/maxBatchRows + 1
	batchCount := dayCount * batchesPerDay
	generator, duration := workload.NewGenerator(seed), queryDataDuration/time.Duration(batchCount)
	var body []byte
	for index := range batchCount {
		batch := workload.Batch{
			Number: uint64(index), RowCount: b.rowCount*(index+1)/batchCount - b.rowCount*index/batchCount,
			StartTime: queryDataStart.Add(time.Duration(index) * duration), Duration: duration,
		}
		body = nativeblock.Append(body[:0], workload.EventFields, generator.Generate(batch), nativeblock.Options{})
		err := s.insertIntoBoth(ctx, index, "ads.events", client.Request{Query: workload.BuildInsert("ads.events", "Native"), Data: body})
		if err == nil && (index+1)%batchesPerDay == 0 {
			// Merging each day at once keeps the disk use near the final size.
			err = s.runOnBoth(ctx, "OPTIMIZE TABLE ads.events PARTITION "+batch.StartTime.Format("20060102")+" FINAL")
		}
		if err != nil {
			return err
		}
	}
	_, err := s.waitForLodestoneMerges(ctx)
	return err
}
