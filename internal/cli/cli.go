// Package cli defines the commands of the lodestone executable.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/replica"
)

// Exit codes. docs/operations.md lists them for each command.
const (
	exitFailure  = 1 // The command could not run.
	exitDegraded = 2 // It ran, and the cluster works with less redundancy than it should have.
	exitCritical = 3 // It ran, and found writes refused or data missing or corrupt.
)

// exitError ends a command with a specific exit code. The command has already printed its report.
type exitError int

func (e exitError) Error() string { return fmt.Sprintf("exit code %d", int(e)) }

// Run executes the command line and returns the exit code. The first SIGINT or SIGTERM cancels the
// command's context, and a second one ends the process.
func Run(arguments []string) int {
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stopSignals()
	context.AfterFunc(ctx, stopSignals)
	root := &cobra.Command{
		Use:           "lodestone",
		Short:         "A replicated column store that survives the loss of its registry",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, command.CommandPath())
	})
	root.AddCommand(
		newInitCommand(), newCheckConfigCommand(), newRenewCertificateCommand(), newHashPasswordCommand(),
		newServerCommand(), newAddNodesCommand(), newReplaceNodeCommand(), newRelocateCommand(), newCoordinatorCommand(), newClusterCommand(),
		newStatusCommand(), newRestoreCommand(), newSalvageCommand(), newUpgradeCommand(), newSQLCommand(), newInspectCommand(), newDrillCommand(), newVersionCommand(),
	)
	root.SetArgs(arguments)
	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	if code, ok := errors.AsType[exitError](err); ok {
		return int(code)
	}
	fmt.Fprintln(os.Stderr, "lodestone:", err)
	if errors.Is(err, replica.ErrSuperseded) || errors.Is(err, replica.ErrRefused) {
		return exitCritical // A supervisor must not restart the process, which would end the newer one.
	}
	return exitFailure
}
