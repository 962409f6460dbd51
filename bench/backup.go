package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/foundation/wait"
)

// backupDirectoryName is that of the destination of each system, within its directory.
const backupDirectoryName = "backups"

type backupBenchmark struct {
	queryBenchmark
	*systems
}

func newBackupCommand(flags *commonFlags) *cobra.Command {
	var benchmark backupBenchmark
	command := &cobra.Command{Use: "backup", Short: "Compare BACKUP and RESTORE with ClickHouse", Args: cobra.NoArgs, RunE: flags.wrap(benchmark.runCases)}
	command.Flags().IntVar(&benchmark.rowCount, "rows", 100_000_000, "rows in the table, over 7 daily partitions")
	command.Flags().IntVar(&benchmark.repeatCount, "repeats", 3, "backups and restores on each system")
	benchmark.codecs.register(command)
	return command
}

func formatBackup(name string) string { return "BACKUP TABLE ads.events TO File('" + name + "')" }

func formatRestore(name string) string {
	return "RESTORE TABLE ads.events AS ads.restored FROM File('" + name + "')"
}

func (b *backupBenchmark) runCases(ctx context.Context, env environment) (err error) {
	if min(b.rowCount, b.repeatCount) < 1 {
		return errors.New("--rows and --repeats must be at least 1")
	}
	threadCount := max(2, runtime.NumCPU()/4)
	if b.systems, err = startLoadedSystems(ctx, env, threadCount, b.rowCount, b.insertRows); err != nil {
		return err
	}
	defer b.stop()
	directories := []string{filepath.Join(env.directory, "lodestone", backupDirectoryName), filepath.Join(env.directory, "clickhouse", backupDirectoryName)}
	table := startTable(12, "Statement", "Seconds", "CPU of all replicas, s", "ClickHouse, s", "Its CPU, s")
	for range b.repeatCount {
		for _, directory := range directories {
			if err := errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o750)); err != nil {
				return err
			}
		}
		for _, step := range [][2]string{
			{"BACKUP", formatBackup("full")}, {"incremental", formatBackup("next") + " SETTINGS base_backup = File('full')"}, {"RESTORE", formatRestore("next")},
		} {
			seconds, err := b.timeStatement(ctx, step[1])
			if err != nil {
				return err
			}
			table.printRow("%s|%.2f|%.1f|%.2f|%.1f", step[0], seconds[0], seconds[1], seconds[2], seconds[3])
		}
		if err := errors.Join(b.checkRestoredTable(ctx), b.runOnBoth(ctx, "DROP TABLE ads.restored")); err != nil {
			return err
		}
	}
	runOnLodestone := func(statement string) func() error {
		return func() error { _, err := b.queryLodestone(ctx, statement); return err }
	}
	runBeside := b.startLiveInsertTable(ctx, env.seed)
	return errors.Join(runBeside("alone", func() error { wait.Sleep(ctx, 10*time.Second); return nil }),
		runBeside("with a BACKUP", runOnLodestone(formatBackup("live"))), runBeside("with a RESTORE", runOnLodestone(formatRestore("live"))))
}

// timeStatement returns the elapsed and the CPU seconds of Lodestone, and then those of ClickHouse.
func (b *backupBenchmark) timeStatement(ctx context.Context, statement string) ([4]float64, error) {
	startCPU, _, startError := b.readLodestoneCPU()
	start := time.Now()
	_, err := b.queryLodestone(ctx, statement)
	elapsed := time.Since(start)
	endCPU, _, endError := b.readLodestoneCPU()
	referenceStartCPU, referenceStartError := readProcessCPU(b.clickHouse.ProcessID())
	reference, referenceError := b.clickHouse.Execute(statement, "TabSeparated")
	referenceEndCPU, referenceEndError := readProcessCPU(b.clickHouse.ProcessID())
	return [4]float64{elapsed.Seconds(), (endCPU - startCPU).Seconds(), reference.Elapsed.Seconds(), (referenceEndCPU - referenceStartCPU).Seconds()},
		errors.Join(startError, err, endError, referenceStartError, referenceError, referenceEndError)
}

func (b *backupBenchmark) checkRestoredTable(ctx context.Context) error {
	const query = "SELECT count(), sum(cityHash64(user_id, cost_micros, country)) FROM ads."
	expected, err := b.queryLodestone(ctx, query+"events")
	lodestone, clickHouse, restoredError := b.queryBoth(ctx, query+"restored")
	if err = errors.Join(err, restoredError); err == nil && (lodestone != expected || clickHouse != expected) {
		return fmt.Errorf("the restored tables have %q in Lodestone and %q in ClickHouse, expected %q", lodestone, clickHouse, expected)
	}
	return err
}
