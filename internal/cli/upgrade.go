package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/node/server/admin"
)

func newUpgradeCommand() *cobra.Command {
	command := &cobra.Command{Use: "upgrade", Short: "Complete the upgrade to a new release", Args: cobra.NoArgs}
	command.AddCommand(newFinalizeCommand())
	return command
}

func newFinalizeCommand() *cobra.Command {
	var connection connectionFlags
	var request admin.FinalizeRequest
	var isJSON bool
	command := &cobra.Command{
		Use:   "finalize",
		Short: "Enable the formats of this release, once every node runs it",
		Long: "Enable the formats of this release, once every node runs it. Afterwards no node can be rolled back.\n" +
			"Inserts and queries continue. It is safe to repeat.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var result admin.FinalizeResponse
			err := connection.postJSON(command.Context(), admin.FinalizePath, request, &result)
			if err != nil {
				return err
			}
			switch {
			case result.FormatVersion < clusterformat.Current:
				return fmt.Errorf("the cluster has format version %d, expected %d: its nodes run an earlier release than this command", result.FormatVersion, clusterformat.Current)
			case isJSON:
				return printJSON(command.OutOrStdout(), result)
			case result.PreviousFormatVersion == result.FormatVersion:
				_, err = fmt.Fprintf(command.OutOrStdout(), "The cluster already has format version %d.\n", result.FormatVersion)
			default:
				_, err = fmt.Fprintf(command.OutOrStdout(), "The upgrade is finalized: the cluster has format version %d.\n", result.FormatVersion)
			}
			return err
		},
	}
	connection.registerFlags(command)
	command.Flags().StringSliceVar(&request.AssumeLost, "assume-lost", nil, "do not wait for this node; it can return only with this release")
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}
