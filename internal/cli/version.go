package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/foundation/version"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintf(command.OutOrStdout(), "lodestone %s (%s, %s/%s; reports ClickHouse %s to clients)\n",
				version.GetBuild(), runtime.Version(), runtime.GOOS, runtime.GOARCH, version.ClickHouse)
		},
	}
}
