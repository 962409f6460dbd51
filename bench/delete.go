package main

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/wait"
)

const (
	liveInsertRows     = 10_000
	liveInsertInterval = 50 * time.Millisecond
	deleteUserTemplate = "DELETE FROM ads.events WHERE user_id = %s"
	// The live inserts are in a later partition, which ClickHouse lacks.
	deleteScanQuery = "SELECT country, count(), sum(cost_micros) FROM ads.events WHERE event_time < '2099-01-01' GROUP BY country ORDER BY country"
)

var liveInsertStart = time.Date(2099, 6, 1, 0, 0, 0, 0, time.UTC)

type deleteBenchmark struct {
	queryBenchmark
	*systems
	// users are the IDs that have rows in the most parts, and that no case has deleted yet.
	users []string
}

func newDeleteCommand(flags *commonFlags) *cobra.Command {
	var benchmark deleteBenchmark
	command := &cobra.Command{Use: "delete", Short: "Compare the erasure of one user with ClickHouse", Args: cobra.NoArgs, RunE: flags.wrap(benchmark.runCases)}
	command.Flags().IntVar(&benchmark.rowCount, "rows", 100_000_000, "rows in the table, over 7 daily partitions")
	command.Flags().IntVar(&benchmark.repeatCount, "repeats", 3, "users to erase in each case")
	benchmark.codecs.register(command)
	return command
}

func (b *deleteBenchmark) runCases(ctx context.Context, env environment) (err error) {
	if min(b.rowCount, b.repeatCount) < 1 {
		return errors.New("--rows and --repeats must be at least 1")
	}
	threadCount := max(2, runtime.NumCPU()/4)
	if b.systems, err = startLoadedSystems(ctx, env, threadCount, b.rowCount, b.insertRows); err != nil {
		return err
	}
	defer b.stop()
	users, err := b.queryLodestone(ctx, "SELECT user_id FROM ads.events WHERE user_id % 64 = 0 GROUP BY user_id ORDER BY uniqExact(event_date) DESC, count(), user_id LIMIT 1000")
	if b.users = strings.Fields(users); err != nil || len(b.users) < 2*b.repeatCount+2 {
		return errors.Join(err, fmt.Errorf("the table has %d users to erase, expected %d", len(b.users), 2*b.repeatCount+2))
	}
	if err := errors.Join(b.configureClickHouse(fmt.Sprint("max_threads = ", threadCount)), b.compareErasures(ctx)); err != nil {
		return err
	}
	return errors.Join(b.measureScans(ctx, threadCount), b.measureLiveInserts(ctx, env.seed))
}

func (b *deleteBenchmark) takeUser() (user string) {
	user, b.users = b.users[0], b.users[1:]
	return user
}

// eraseUser returns the seconds until the rows are hidden, and until they have left every replica's disk.
func (b *deleteBenchmark) eraseUser(ctx context.Context, user string) (hiddenSeconds, doneSeconds float64, err error) {
	start := time.Now()
	_, err = b.queryLodestone(ctx, fmt.Sprintf(deleteUserTemplate, user))
	hiddenSeconds = time.Since(start).Seconds()
	err = errors.Join(err, b.waitForDeletes(ctx))
	return hiddenSeconds, time.Since(start).Seconds(), err
}

func (b *deleteBenchmark) waitForDeletes(ctx context.Context) error {
	for wait.Sleep(ctx, 20*time.Millisecond) {
		if count, err := b.queryLodestone(ctx, "SELECT countIf(NOT is_done) FROM system.mutations"); err != nil || count == "0" {
			return err
		}
	}
	return ctx.Err()
}

func (b *deleteBenchmark) compareErasures(ctx context.Context) error {
	table := startTable(8, "Rows", "Parts", "Hidden, s", "Done, s", "CPU of a replica, s", "ClickHouse DELETE, s", "ClickHouse ALTER DELETE, s", "Its CPU, s")
	// ClickHouse's DELETE only hides the rows. It follows the ALTER with another user, so that no timed ALTER also removes its rows.
	for range b.repeatCount {
		user, hiddenUser := b.takeUser(), b.takeUser()
		size, err := b.queryLodestone(ctx, "SELECT concat(toString(count()), '|', toString(uniqExact(event_date))) FROM ads.events WHERE user_id = "+user)
		startCPU, _, startError := b.readLodestoneCPU()
		hiddenSeconds, doneSeconds, eraseError := b.eraseUser(ctx, user)
		endCPU, _, endError := b.readLodestoneCPU()
		if err := errors.Join(err, startError, eraseError, endError); err != nil {
			return err
		}
		const mutationTemplate = "ALTER TABLE ads.events DELETE WHERE user_id = %s SETTINGS mutations_sync = 2"
		referenceStartCPU, startError := readProcessCPU(b.clickHouse.ProcessID())
		mutation, err := b.clickHouse.Execute(fmt.Sprintf(mutationTemplate, user), "TabSeparated")
		referenceEndCPU, endError := readProcessCPU(b.clickHouse.ProcessID())
		lightweight, lightweightError := b.clickHouse.Execute(fmt.Sprintf(deleteUserTemplate, hiddenUser), "TabSeparated")
		_, _, eraseError = b.eraseUser(ctx, hiddenUser)
		_, maskError := b.clickHouse.Query("ALTER TABLE ads.events APPLY DELETED MASK SETTINGS mutations_sync = 2")
		if err := errors.Join(err, startError, endError, lightweightError, eraseError, maskError); err != nil {
			return err
		}
		table.printRow("%s|%.2f|%.1f|%.1f|%.2f|%.1f|%.1f", size, hiddenSeconds, doneSeconds, (endCPU-startCPU).Seconds()/float64(len(b.nodes)),
			lightweight.Elapsed.Seconds(), mutation.Elapsed.Seconds(), (referenceEndCPU - referenceStartCPU).Seconds())
	}
	return nil
}

// measureScans times a scan, and compares its answer with that of ClickHouse, in each phase of a delete.
func (b *deleteBenchmark) measureScans(ctx context.Context, threadCount int) error {
	table := startTable(28, "Scan", "Lodestone ms", "ClickHouse ms")
	timeScan := func(name string) error {
		lodestone, clickHouse, err := b.timeQuery(ctx, benchmarkQuery{text: deleteScanQuery}, threadCount, 5)
		if err == nil {
			table.printRow("%s|%.0f|%.0f", name, computeMedian(lodestone.elapsed), computeMedian(clickHouse.elapsed))
		}
		return err
	}
	err := timeScan("before the DELETE")
	_, stopError := b.queryLodestone(ctx, "SYSTEM STOP MERGES ads.events")
	err = errors.Join(err, stopError, b.runOnBoth(ctx, fmt.Sprintf(deleteUserTemplate, b.takeUser())), timeScan("while the rows are hidden"))
	_, startError := b.queryLodestone(ctx, "SYSTEM START MERGES ads.events")
	return errors.Join(err, startError, b.waitForDeletes(ctx), timeScan("after is_done"))
}

// startLiveInsertTable returns a function that prints the latencies of live inserts during task.
func (s *systems) startLiveInsertTable(ctx context.Context, seed uint64) (runBeside func(name string, task func() error) error) {
	table := startTable(16, "Live inserts", "Seconds", "Median ms", "p99 ms", "Slowest ms", "Largest heap of a node, MiB")
	generator, batchNumber := workload.NewGenerator(seed+1), uint64(0)
	return func(name string, task func() error) (err error) {
		start, taskError := time.Now(), make(chan error, 1)
		go func() { taskError <- task() }()
		var latencies []float64
		var peakBytes uint64
		for ; len(latencies) == 0 || len(taskError) == 0 && err == nil; batchNumber++ {
			batch := workload.Batch{Number: batchNumber, RowCount: liveInsertRows, StartTime: liveInsertStart, Duration: time.Second}
			body := nativeblock.Append(nil, workload.EventFields, generator.Generate(batch), nativeblock.Options{})
			insertStart := time.Now()
			_, err = s.execute(ctx, int(batchNumber), client.Request{Query: workload.BuildInsert("ads.events", "Native"), Data: body})
			latencies = append(latencies, time.Since(insertStart).Seconds()*1000)
			peakBytes = max(peakBytes, s.readLargestHeap())
			wait.Sleep(ctx, liveInsertInterval-time.Since(insertStart))
		}
		err = errors.Join(err, <-taskError)
		slices.Sort(latencies)
		table.printRow("%s|%.1f|%.1f|%.1f|%.1f|%d", name, time.Since(start).Seconds(), computeMedian(latencies), latencies[len(latencies)*99/100], slices.Max(latencies), peakBytes>>20)
		return err
	}
}

func (b *deleteBenchmark) measureLiveInserts(ctx context.Context, seed uint64) error {
	runBeside := b.startLiveInsertTable(ctx, seed)
	return errors.Join(runBeside("alone", func() error { wait.Sleep(ctx, 10*time.Second); return nil }), runBeside("with an erasure", func() error {
		_, _, err := b.eraseUser(ctx, b.takeUser())
		return err
	}))
}

// readLargestHeap returns the most resident anonymous memory that a node has.
func (s *systems) readLargestHeap() (sizeBytes uint64) {
	for _, node := range s.cluster.Nodes {
		if process, err := procfs.NewProc(node.GetPID()); err == nil {
			status, _ := process.NewStatus() // A node that has ended fails the next request.
			sizeBytes = max(sizeBytes, status.RssAnon)
		}
	}
	return sizeBytes
}
