package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/node/server/admin"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/replica/recovery"
)

const salvageExitCodes = "\n\nExit codes: 0 no selected insert remains held, 2 one does or a node has not answered, 1 the command could not run."

func newSalvageCommand() *cobra.Command {
	const listDescription = "List the inserts that salvage holds, because nothing proves that they belong in their table"
	command := newSalvageAction(recovery.List, listDescription, "Without a subcommand it lists them. All subcommands can be repeated.")
	command.Use, command.Short, command.Args = "salvage", "List, replay or discard the inserts that salvage holds", cobra.NoArgs
	command.AddCommand(
		newSalvageAction(recovery.List, listDescription, "An insert leaves the list when a retry saves it, or a drop removes it."),
		newSalvageAction(recovery.Replay, "Write held inserts into their tables",
			"Each keeps its block ID, so neither rows that the table has nor a later retry are doubled."),
		newSalvageAction(recovery.Discard, "Give up held inserts",
			"It prints what it gives up, and needs every replica of their shards. The files remain as detached/salvage-discarded_*."),
	)
	return command
}

func newSalvageAction(action recovery.Action, summary, details string) *cobra.Command {
	var connection connectionFlags
	var isJSON bool
	request := admin.SalvageRequest{Action: action}
	command := &cobra.Command{
		Use: string(action) + " [ID...]", Short: summary, Long: summary + ".\n" + details + salvageExitCodes,
		RunE: func(command *cobra.Command, ids []string) (err error) {
			var response admin.SalvageResponse
			request.IDs = ids
			if err := connection.postJSON(command.Context(), admin.SalvagePath, request, &response); err != nil {
				return err
			}
			if isJSON {
				err = printJSON(command.OutOrStdout(), response)
			} else {
				printSalvageResponse(command.OutOrStdout(), response)
			}
			if err == nil && len(response.Held)+len(response.Errors) > 0 {
				return exitError(exitDegraded)
			}
			return err
		},
	}
	connection.registerFlags(command)
	flags := command.Flags()
	flags.StringVar(&request.Table, "table", "", "only this table, as name or database.name")
	flags.IntVar(&request.Shard, "shard", 0, "only this shard")
	flags.StringVar((*string)(&request.Reason), "reason", "", "only the inserts that are held for no other than these comma-separated reasons")
	flags.StringVar(&request.Token, "token", "", "only the inserts with this insert_deduplication_token")
	flags.BoolVar(&isJSON, "json", false, "print JSON")
	if action != recovery.List {
		flags.BoolVar(&request.All, "all", false, "every held insert that the other flags select")
	}
	if action == recovery.Replay {
		flags.BoolVar(&request.SkipViews, "skip-views", false, "add nothing to the materialized views of the table, because they have the rows")
	}
	return command
}

func printSalvageResponse(w io.Writer, response admin.SalvageResponse) {
	if response.Action == recovery.Replay {
		printSalvageInserts(w, "Replayed", response.Resolved)
	}
	if response.Action == recovery.Discard {
		printSalvageInserts(w, "Given up", response.Resolved)
	}
	if response.Action == recovery.List || len(response.Held) > 0 {
		printSalvageInserts(w, "Held", response.Held)
	}
	hasReason := map[replay.Reason]bool{}
	for _, insert := range response.Held {
		for _, reason := range insert.Reason.Split() {
			hasReason[reason] = true
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(hasReason)) {
		fmt.Fprintf(w, "%s: %s.\n", reason, reason.GetDescription())
	}
	for _, id := range response.UnknownIDs {
		fmt.Fprintf(w, "No selected insert with ID %s is held.\n", id)
	}
	for _, text := range response.Errors {
		fmt.Fprintln(w, "Error:", sanitizeText(text))
	}
	if len(response.Held) > 0 {
		fmt.Fprintln(w, "Compare the table with the source of the rows. Then run `lodestone salvage replay ID...` or `lodestone salvage discard ID...`.")
	}
}

func printSalvageInserts(w io.Writer, title string, inserts []admin.SalvageInsert) {
	var rowCount uint64
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	if len(inserts) > 0 {
		fmt.Fprintln(table, "ID\tTABLE\tSHARD\tROWS\tPARTITIONS\tREASON\tREPLAYABLE\tNODES")
	}
	for _, insert := range inserts {
		var partitionIDs []string
		for _, share := range insert.Shares {
			partitionIDs = append(partitionIDs, share.PartitionID)
		}
		partitions := strings.Join(partitionIDs, ",")
		if len(partitionIDs) < insert.PartitionCount {
			partitions += fmt.Sprintf(" (of %d)", insert.PartitionCount)
		}
		rowCount += insert.RowCount
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%s\t%t\t%s\n", insert.ID, sanitizeText(insert.Table), insert.Shard, formatCount(insert.RowCount),
			partitions, insert.Reason, insert.CanReplay, strings.Join(slices.Sorted(slices.Values(insert.Nodes)), ","))
	}
	_ = table.Flush() // Like the other writes of a report.
	for _, insert := range inserts {
		if insert.Stream != "" {
			fmt.Fprintf(w, "%s has the offsets %s of stream %q.\n", insert.ID, insert.Offsets, insert.Stream)
		}
	}
	fmt.Fprintf(w, "%s: %s with %s.\n", title, formatQuantity(len(inserts), "insert"), formatQuantity(rowCount, "row"))
}
