package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
)

const (
	growthFactor         = 10
	growthPartitionCount = 100
	growthRequestCount   = 100 // Of the steps that repeat a request.
	// oneReplica keeps a slow query from being started on the other replicas too, which would triple its CPU time.
	oneReplica = " SETTINGS read_scope = 'replica', select_sequential_consistency = 1"
)

// growthCase makes one quantity of a shard large by inserts. An insert has one row in each of its partitions.
type growthCase struct {
	name                            string
	size                            int
	partitionCount, connectionCount int
}

// growth measures one shard at the usual size and at growthFactor times that size.
type growth struct {
	growthCase
	systems
	insertCount atomic.Int64
	rowCount    atomic.Int64
}

func newGrowthCommand(flags *commonFlags) *cobra.Command {
	// One connection keeps inserts from sharing parts, and many connections make them share log entries.
	parts := growthCase{name: "parts", partitionCount: growthPartitionCount, connectionCount: 1}
	blockIDs := growthCase{name: "block IDs", partitionCount: 1, connectionCount: 768}
	var repeatCount, memoryMiB int
	command := &cobra.Command{
		Use: "growth", Short: "Measure start-up, restore, planning and memory of one shard at two sizes", Args: cobra.NoArgs,
		RunE: flags.wrap(func(ctx context.Context, env environment) error {
			for _, c := range []growthCase{parts, blockIDs} {
				if !env.isSelected(c.name) {
					continue
				}
				if err := (&growth{growthCase: c}).run(ctx, env, max(repeatCount, 1), memoryMiB); err != nil {
					return fmt.Errorf("case %s: %w", c.name, err)
				}
			}
			return nil
		}),
	}
	command.Flags().IntVar(&parts.size, "parts", 30_000, "the usual number of parts")
	command.Flags().IntVar(&blockIDs.size, "block-ids", 1_000_000, "the usual number of block IDs")
	command.Flags().IntVar(&repeatCount, "repeats", 3, "measurements at each size, of which the median is printed")
	command.Flags().IntVar(&memoryMiB, "memory-mib", 0, "limits.memory_mib of the nodes; default: that of the cluster file")
	return command
}

func (g *growth) run(ctx context.Context, env environment, repeatCount, memoryMiB int) error {
	options := localcluster.Options{Binary: env.binary, Directory: filepath.Join(env.directory, "growth"), NodeCores: 2, Restore: config.RestoreManual}
	options.Configure = func(cluster *config.Config) { cluster.Limits.MemoryMiB = cmp.Or(memoryMiB, cluster.Limits.MemoryMiB) }
	if err := g.startCluster(ctx, options); err != nil {
		return err
	}
	defer g.cluster.Stop()
	if _, err := g.queryLodestone(ctx, "CREATE TABLE t (day UInt16, id UInt64) ENGINE = MergeTree PARTITION BY day ORDER BY id"); err != nil {
		return err
	}
	// Partition 0 stands for the current day, and is merged.
	for day := 1; day < g.partitionCount; day++ {
		if _, err := g.queryLodestone(ctx, fmt.Sprint("SYSTEM STOP MERGES t PARTITION ", day)); err != nil {
			return err
		}
	}
	var names []string
	var results [2]map[string][]float64
	for index, size := range []int{g.size, growthFactor * g.size} {
		if err := g.grow(ctx, size); err != nil {
			return err
		}
		results[index] = map[string][]float64{}
		for repeat := range repeatCount {
			err := g.measure(ctx, func(name string, value float64) {
				if results[index][name] = append(results[index][name], value); index+repeat == 0 {
					names = append(names, name)
				}
			})
			if err != nil {
				return err
			}
		}
	}
	table := startTable(44, "Figure", fmt.Sprint(g.size, " ", g.name), fmt.Sprint(growthFactor*g.size, " ", g.name), "Ratio")
	for _, name := range names {
		usual, large := computeMedian(results[0][name]), computeMedian(results[1][name])
		table.printRow("%s|%.0f|%.0f|%.1f", name, usual, large, large/usual)
	}
	g.cluster.Stop()
	return os.RemoveAll(g.cluster.Directory)
}

// grow inserts until the shard has size parts that are not merged, or size block IDs.
func (g *growth) grow(ctx context.Context, size int) error {
	group, groupContext := errgroup.WithContext(ctx)
	for range g.connectionCount {
		group.Go(func() (err error) {
			for err == nil && g.countUnits() < size {
				err = g.insert(groupContext, g.partitionCount)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	_, err := g.waitForLodestoneMerges(ctx)
	return err
}

// countUnits returns the number of block IDs, or of the parts outside partition 0.
func (g *growth) countUnits() int {
	if g.partitionCount == 1 {
		return int(g.insertCount.Load())
	}
	return int(g.rowCount.Load() - g.insertCount.Load())
}

// insert writes a row to each of the first partitionCount partitions, under a new token.
func (g *growth) insert(ctx context.Context, partitionCount int) error {
	id := g.insertCount.Add(1)
	g.rowCount.Add(int64(partitionCount))
	var data []byte
	for day := range partitionCount {
		data = fmt.Appendf(data, "%d,%d\n", day, id)
	}
	_, err := g.execute(ctx, int(id), client.Request{Query: "INSERT INTO t FORMAT CSV", Data: data, Token: fmt.Sprint(id)})
	return err
}

// measure restarts the nodes, and passes the wall time and the nodes' CPU time of each step to record.
func (g *growth) measure(ctx context.Context, record func(name string, value float64)) error {
	runOnReplicas := func(statement string) error {
		_, err := g.runOnReplicas(ctx, statement)
		return err
	}
	repeat := func(request func() error) (err error) {
		for index := 0; index < growthRequestCount && err == nil; index++ {
			err = request()
		}
		return err
	}
	insert := func() error { return g.insert(ctx, 1) }
	plan := func() error {
		_, err := g.queryLodestone(ctx, "SELECT sum(id) FROM t WHERE day = 0 AND id = 0"+oneReplica)
		return err
	}
	for _, node := range g.cluster.Nodes {
		node.Kill()
	}
	var lastCPU time.Duration
	for _, step := range []struct {
		name string
		run  func() error
	}{
		{"Start-up", func() error {
			return errors.Join(g.cluster.StartAll(ctx), insert(), runOnReplicas("SYSTEM SYNC REPLICA t"))
		}},
		{"Restore", func() error {
			_, wipeError := g.cluster.WipeRegistry(ctx, "/lodestone/")
			_, err := g.queryLodestone(ctx, "SYSTEM RESTORE REPLICA t")
			return errors.Join(wipeError, err, insert())
		}},
		{"First query", plan},
		{fmt.Sprint(growthRequestCount, " queries"), func() error { return repeat(plan) }},
		{fmt.Sprint(growthRequestCount, " inserts"), func() error { return repeat(insert) }},
		{"Scan of every part", func() error { return g.checkRows(ctx) }},
	} {
		start := time.Now()
		if err := step.run(); err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
		record(step.name+", ms", time.Since(start).Seconds()*1000)
		cpu, _, err := g.readLodestoneCPU()
		if err != nil {
			return err
		}
		record(step.name+", CPU ms", (cpu-lastCPU).Seconds()*1000)
		lastCPU = cpu
	}
	peakBytes, err := g.readPeakMemory()
	record("Peak memory of a node, MB", float64(peakBytes)/1e6)
	return err
}

func (g *growth) checkRows(ctx context.Context) error {
	actual, err := g.queryLodestone(ctx, "SELECT sum(sign(id)) FROM t"+oneReplica)
	if expected := fmt.Sprint(g.rowCount.Load()); err == nil && actual != expected {
		err = fmt.Errorf("the table has %s rows, expected %s", actual, expected)
	}
	return err
}

func (g *growth) readPeakMemory() (peakBytes uint64, err error) {
	for _, node := range g.cluster.Nodes {
		process, err := procfs.NewProc(node.GetPID())
		if err != nil {
			return 0, err
		}
		status, err := process.NewStatus()
		if err != nil {
			return 0, err
		}
		peakBytes = max(peakBytes, status.VmHWM)
	}
	return peakBytes, nil
}
