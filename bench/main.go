// Command bench measures Lodestone's real server processes, through HTTP, beside ClickHouse 26.7 on the
// same generated data and the same cores. It checks the answers and prints ratios. See README.md.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"syscall"

	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

// commonFlags are the flags of every benchmark.
type commonFlags struct {
	directory, binary, filter string
	seed                      uint64
	basePort                  int
}

func main() {
	var flags commonFlags
	root := &cobra.Command{Use: "bench", Short: "Benchmarks of Lodestone", SilenceUsage: true}
	root.PersistentFlags().StringVar(&flags.directory, "dir", "", "directory for data, which is kept; default: a temporary one")
	root.PersistentFlags().StringVar(&flags.binary, "binary", "", "lodestone executable; default: build the working tree")
	root.PersistentFlags().StringVar(&flags.filter, "filter", "", "regular expression that selects cases by name")
	root.PersistentFlags().Uint64Var(&flags.seed, "seed", 1, "seed of the generated rows")
	root.PersistentFlags().IntVar(&flags.basePort, "base-port", 0, "first port of the cluster in a comparison with ClickHouse; default: free ports")
	root.AddCommand(newQueryCommand(&flags), newIngestCommand(&flags), newStallCommand(&flags), newRooflineCommand(&flags), newNaiveRestoreCommand())
	root.AddCommand(newRealSizeCommand(&flags))
	root.AddCommand(newRegistrySizeCommand(&flags), newInsertCostCommand(&flags), newGrowthCommand(&flags), newWideCommand(&flags), newDeleteCommand(&flags), newBackupCommand(&flags))
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stopSignals()
	if err != nil {
		os.Exit(1)
	}
}

// environment is commonFlags with the defaults filled in.
type environment struct {
	commonFlags
	isSelected func(name string) bool
}

// wrap returns a command body that prepares the directory and the executable, and calls run.
func (f *commonFlags) wrap(run func(context.Context, environment) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, _ []string) error {
		filter, err := regexp.Compile(f.filter)
		if err != nil {
			return fmt.Errorf("--filter: %w", err)
		}
		env := environment{commonFlags: *f, isSelected: filter.MatchString}
		if env.directory == "" {
			if env.directory, err = os.MkdirTemp("", "lodestone-bench-"); err != nil {
				return err
			}
			defer func() { _ = os.RemoveAll(env.directory) }()
		}
		if env.directory, err = filepath.Abs(env.directory); err != nil {
			return err
		}
		if err := os.MkdirAll(env.directory, 0o755); err != nil {
			return err
		}
		if env.binary == "" {
			env.binary = filepath.Join(env.directory, "lodestone-binary")
			if err := localcluster.BuildBinary(command.Context(), env.binary); err != nil {
				return fmt.Errorf("run this inside the repository, or pass --binary: %w", err)
			}
		}
		return run(command.Context(), env)
	}
}
