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
	s, err := startSystems(ctx, env, min(slices.Max(b.threadCounts), runtime.NumCPU()))
	if err != nil {
		return err
	}
	defer s.stop()
	if err := b.loadData(ctx, s, env.seed); err != nil {
		return err
	}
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
			lodestoneTimes, clickHouseTimes, err := b.timeQuery(ctx, s, query, threadCount)
			if err != nil {
				table.printRow("%s|FAILED||||", query.name)
				failures = append(failures, fmt.Errorf("%s with max_threads = %d: %w", query.name, threadCount, err))
				continue
			}
			ratios = append(ratios, computeMedian(lodestoneTimes)/computeMedian(clickHouseTimes))
			table.printRow("%s|%.1f|%.1f|%.1f|%.1f|%.2f", query.name, computeMedian(lodestoneTimes), slices.Max(lodestoneTimes),
				computeMedian(clickHouseTimes), slices.Max(clickHouseTimes), ratios[len(ratios)-1])
		}
		table.printRow("geometric mean|||||%.2f", computeGeometricMean(ratios))
	}
	return errors.Join(failures...)
}

// timeQuery runs query on the two systems alternately, checks every answer, and returns the milliseconds.
func (b *queryBenchmark) timeQuery(ctx context.Context, s *systems, query benchmarkQuery, threadCount int,
) (lodestoneTimes, clickHouseTimes []float64, err error) {
	request := client.Request{Query: query.text, Settings: map[string]string{"max_threads": strconv.Itoa(threadCount)}}
	for range b.repeatCount + 1 {
		start := time.Now()
		actual, err := s.execute(ctx, 0, request)
		if err != nil {
			return nil, nil, err
		}
		lodestoneTimes = append(lodestoneTimes, time.Since(start).Seconds()*1000)
		expected, err := s.clickHouse.Execute(query.text, "TabSeparated")
		if err != nil {
			return nil, nil, err
		}
		clickHouseTimes = append(clickHouseTimes, expected.Elapsed.Seconds()*1000)
		if err := compareAnswers(string(actual.Body), string(expected.Output), query.tolerances); err != nil {
			return nil, nil, fmt.Errorf("wrong answer: %w", err)
		}
	}
	return lodestoneTimes[1:], clickHouseTimes[1:], nil
}

// loadData gives both systems the rows in one part for each day, unless both already hold that many rows.
func (b *queryBenchmark) loadData(ctx context.Context, s *systems, seed uint64) error {
	lodestone, clickHouse, err := s.measureStorage(ctx)
	if err != nil {
		return err
	}
	if lodestone.rowCount != int64(b.rowCount) || clickHouse.rowCount != int64(b.rowCount) {
		fmt.Printf("Loading %d rows into both systems.\n", b.rowCount)
		if err := b.insertRows(ctx, s, seed); err != nil {
			return err
		}
		if lodestone, clickHouse, err = s.measureStorage(ctx); err != nil {
			return err
		}
	}
	fmt.Printf("%d rows on %d CPUs. Lodestone: %d parts, %.1f bytes per row. ClickHouse: %d parts, %.1f bytes per row.\n",
		b.rowCount, runtime.NumCPU(), lodestone.partCount, lodestone.getBytesPerRow(), clickHouse.partCount, clickHouse.getBytesPerRow())
	return nil
}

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
		var inserts errgroup.Group
		inserts.Go(func() error {
			_, err := s.execute(ctx, index, client.Request{Query: workload.BuildInsert("ads.events", "Native"), Data: body})
			return err
		})
		_, err := s.clickHouse.Insert("ads.events", "Native", body)
		if err = errors.Join(err, inserts.Wait()); err == nil && (index+1)%batchesPerDay == 0 {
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
