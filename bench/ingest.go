package main

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/format"
)

// ingestCase is one cell of the matrix.
type ingestCase struct {
	shape                      shape
	format                     string
	batchRows, batchCount      int
	partitionCount, tableCount int
}

// nativeProtocol stands in place of a format. Lodestone gets the blocks over the native protocol, and ClickHouse in the format Native.
const nativeProtocol = "TCP"

func (c ingestCase) getBodyFormat() string {
	if c.format == nativeProtocol {
		return "Native"
	}
	return c.format
}

func (c ingestCase) getName() string {
	name := fmt.Sprintf("%s/%s/%d", c.shape.name, c.format, c.batchRows)
	if c.partitionCount > 1 {
		name += fmt.Sprintf("/%d-partitions", c.partitionCount)
	}
	if c.tableCount > 1 {
		name += fmt.Sprintf("/%d-tables", c.tableCount)
	}
	return name
}

func (c ingestCase) getTableName(batchIndex int) string {
	return fmt.Sprint("ingest_", batchIndex%c.tableCount)
}

// listIngestCases returns the matrix. The batch counts give ClickHouse a few seconds of work in each cell.
func listIngestCases() (cases []ingestCase) {
	formats := []string{"Native", nativeProtocol, "RowBinary", "CSV", "JSONEachRow"}
	for _, formatName := range formats {
		for _, size := range [][2]int{{100, 300}, {1000, 300}, {10_000, 120}, {100_000, 20}, {1_000_000, 8}} {
			cases = append(cases, ingestCase{eventShape, formatName, size[0], size[1], 1, 1})
		}
	}
	for _, shape := range []shape{newNarrowShape(), newWideShape(), newLongStringShape()} {
		for _, formatName := range formats {
			cases = append(cases, ingestCase{shape, formatName, 10_000, 180 / shape.weight, 1, 1})
		}
	}
	for _, formatName := range formats[:2] {
		cases = append(cases,
			ingestCase{eventShape, formatName, 10_000, 20, 30, 1},
			ingestCase{eventShape, formatName, 100_000, 12, 30, 1},
			ingestCase{eventShape, formatName, 1000, 600, 1, 200})
	}
	return cases
}

type ingestBenchmark struct {
	scale                      float64
	connectionCount, nodeCores int
	codecs                     codecFlag
}

func newIngestCommand(flags *commonFlags) *cobra.Command {
	var benchmark ingestBenchmark
	command := &cobra.Command{
		Use: "ingest", Short: "Compare the CPU time and stored bytes of inserts and merges with ClickHouse", Args: cobra.NoArgs,
		RunE: flags.wrap(benchmark.run),
	}
	command.Flags().Float64Var(&benchmark.scale, "scale", 1, "factor on the number of inserts in each case; longer runs merge more deeply")
	command.Flags().IntVar(&benchmark.connectionCount, "connections", 16, "concurrent inserts into Lodestone")
	command.Flags().IntVar(&benchmark.nodeCores, "node-cores", 2, "GOMAXPROCS of each Lodestone node")
	benchmark.codecs.register(command)
	return command
}

func (b *ingestBenchmark) run(ctx context.Context, env environment) error {
	if b.connectionCount < 1 {
		return errors.New("--connections must be at least 1")
	}
	s, err := startSystems(ctx, env, b.nodeCores)
	if err != nil {
		return err
	}
	defer s.stop()
	if lodestone, clickHouse, err := s.measureStorage(ctx); err != nil || lodestone.partCount+clickHouse.partCount > 0 {
		return errors.Join(err, fmt.Errorf("%s must not hold the tables of another run", env.directory))
	}
	fmt.Printf("CPU-seconds per million rows on %d CPUs. L is Lodestone: 3 replicas and 3 coordinators. C is ClickHouse: one copy.\n"+
		"Speedup is (C insert + 3 x C merge) / L total. A part count of L with * was reduced by OPTIMIZE, which is in its total.\n", runtime.NumCPU())
	table := startTable(34, "Rows / format / batch rows", "Speedup", "L total", "L etcd", "C insert", "C merge",
		"L rows/s", "L parts", "C parts", "L bytes/row", "C bytes/row", "Size ratio")
	var speedups []float64
	for _, ingestCase := range listIngestCases() {
		if !env.isSelected(ingestCase.getName()) {
			continue
		}
		ingestCase.batchCount = max(int(float64(ingestCase.batchCount)*b.scale), ingestCase.tableCount)
		result, err := b.runCase(ctx, s, env, ingestCase)
		if err != nil {
			return fmt.Errorf("%s: %w", ingestCase.getName(), err)
		}
		speedups = append(speedups, result.computeSpeedup())
		result.print(table, ingestCase)
	}
	if len(speedups) == 0 {
		return fmt.Errorf("--filter %q selects no case; a name looks like ads/Native/10000", env.filter)
	}
	fmt.Printf("\nSpeedup: geometric mean %.2f, lowest %.2f.\n", computeGeometricMean(speedups), slices.Min(speedups))
	return nil
}

func (b *ingestBenchmark) runCase(ctx context.Context, s *systems, env environment, c ingestCase) (*ingestResult, error) {
	bodies, err := c.encodeBodies(env.seed)
	if err != nil {
		return nil, err
	}
	for index := range c.tableCount {
		if err := s.createTable(ctx, c.getTableName(index), b.codecs.apply(c.shape.columns), workload.EventKeys); err != nil {
			return nil, err
		}
	}
	var result ingestResult
	if err := result.measureClickHouse(ctx, s, env.directory, c, bodies); err != nil {
		return nil, err
	}
	if err := result.measureLodestone(ctx, s, b.connectionCount, c, bodies); err != nil {
		return nil, err
	}
	for index := range c.tableCount {
		table := "ads." + c.getTableName(index)
		actual, expected, err := s.queryBoth(ctx, fmt.Sprintf("SELECT count(), sum(cityHash64(%s)) FROM %s", c.joinFieldNames(), table))
		if err != nil {
			return nil, err
		}
		if actual != expected {
			return nil, fmt.Errorf("%s has count and checksum %q in Lodestone and %q in ClickHouse", table, actual, expected)
		}
		if err := s.runOnBoth(ctx, "DROP TABLE "+table+" SYNC"); err != nil {
			return nil, err
		}
	}
	return &result, nil
}

func (c ingestCase) joinFieldNames() string {
	names := make([]string, len(c.shape.fields))
	for index, field := range c.shape.fields {
		names[index] = field.Name
	}
	return strings.Join(names, ", ")
}

// encodeBodies returns the uncompressed body of each insert. Event times advance as at 50,000 rows a second,
// unless each insert spans several daily partitions.
func (c ingestCase) encodeBodies(seed uint64) ([][]byte, error) {
	bodies := make([][]byte, c.batchCount)
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for index := range bodies {
		group.Go(func() error {
			duration := time.Duration(c.batchRows) * time.Second / 50_000
			batch := workload.Batch{
				Number: uint64(index), RowCount: c.batchRows, StartTime: queryDataStart.Add(time.Duration(index) * duration), Duration: duration,
			}
			if c.partitionCount > 1 {
				batch.StartTime, batch.Duration = queryDataStart, time.Duration(c.partitionCount)*24*time.Hour
			}
			var err error
			bodies[index], err = format.Encode(c.getBodyFormat(), c.shape.fields, c.shape.generate(seed, batch))
			return err
		})
	}
	return bodies, group.Wait()
}
