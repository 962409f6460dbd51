package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/node/server/admin"
)

const (
	statusTimeout      = 30 * time.Second
	statusPollInterval = 500 * time.Millisecond
	// maxListedCount keeps a report on one screen. Longer lists need --all or --json.
	maxListedCount = 12
)

func newStatusCommand() *cobra.Command {
	var connection connectionFlags
	var isJSON, listsAll bool
	var waitTimeout time.Duration
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the state of each shard, what is wrong, and what to do",
		Long: "Show the state of each shard, what is wrong, and what to do.\n" +
			"Exit codes: 0 healthy; 1 no answer; 2 degraded; 3 writes are refused or rows are unavailable.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			status, err := waitForHealth(command.Context(), &connection, waitTimeout)
			if err != nil {
				return err
			}
			if isJSON {
				err = printJSON(command.OutOrStdout(), status)
			} else {
				err = printStatus(command.OutOrStdout(), status, listsAll)
			}
			if err != nil || status.Health == admin.Healthy {
				return err
			}
			return map[admin.Health]exitError{admin.Degraded: exitDegraded, admin.Critical: exitCritical}[status.Health]
		},
	}
	connection.registerFlags(command)
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	command.Flags().BoolVar(&listsAll, "all", false, "list every problem and node, however many there are")
	command.Flags().DurationVar(&waitTimeout, "wait", 0, "wait up to this long, such as 10m, for the cluster to be healthy")
	return command
}

// waitForHealth returns the first healthy status, or the last result within timeout.
func waitForHealth(ctx context.Context, connection *connectionFlags, timeout time.Duration) (*admin.ClusterStatus, error) {
	deadline := time.Now().Add(timeout)
	for {
		status, err := fetchStatus(ctx, connection)
		if err == nil && status.Health == admin.Healthy || err != nil && !client.IsRetryable(err) || time.Now().After(deadline) {
			return status, err
		}
		if !wait.Sleep(ctx, statusPollInterval) {
			return nil, ctx.Err()
		}
	}
}

func fetchStatus(ctx context.Context, connection *connectionFlags) (status *admin.ClusterStatus, err error) {
	options, err := connection.selectNode(ctx)
	if err != nil {
		return nil, err
	}
	node := client.New(options)
	defer node.Close()
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	response, err := node.Send(ctx, http.MethodGet, admin.StatusPath, nil, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	status = new(admin.ClusterStatus)
	return status, json.NewDecoder(response.Body).Decode(status)
}

func printStatus(output io.Writer, status *admin.ClusterStatus, listsAll bool) error {
	w := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "Cluster %s is %s: %s.\n", status.Cluster, strings.ToUpper(string(status.Health)), status.Summary)
	var coordinators []string
	for _, member := range status.Coordinators {
		coordinators = append(coordinators, member.Name+map[bool]string{true: " up", false: " DOWN"}[member.HasQuorum])
	}
	fmt.Fprintf(w, "Coordinators: %s. Restore mode: %s.\n", strings.Join(coordinators, ", "), status.RestoreMode)
	if !status.IsFinalized {
		fmt.Fprintln(w, "The upgrade is not finalized. Once all nodes run the new release, run `lodestone upgrade finalize`. No node can be rolled back after that has begun.")
	}
	if len(status.Restores) > 0 {
		last := status.Restores[0]
		fmt.Fprintf(w, "Last restore: %s, shard %d, %s (see system.restores).\n", sanitizeText(last.Table), last.Shard, humanize.Time(last.Report.Time))
	}
	printProblems(w, status.Problems, listsAll)
	for index, notice := range status.Notices {
		if index == maxListedCount && !listsAll {
			fmt.Fprintf(w, "%s; --all lists every one.\n", formatQuantity(len(status.Notices)-index, "more notice"))
			break
		}
		fmt.Fprintf(w, "NOTICE %s: %s\n    Action: %s\n", sanitizeText(cmp.Or(notice.Table, "cluster")), sanitizeText(notice.Description), notice.Action)
	}
	fmt.Fprintln(w, "\nTABLE\tWRITABLE SHARDS\tREPLICAS IN SYNC\tROWS\tPARTS\tSIZE")
	for _, table := range status.Tables {
		fmt.Fprintf(w, "%s\t%d of %d\t%d of %d\t%s\t%s\t%s\n", sanitizeText(table.Name), table.WritableShardCount, table.ShardCount,
			table.InSyncReplicaCount, 3*table.ShardCount, formatCount(table.RowCount), formatCount(table.PartCount), humanize.IBytes(table.SizeBytes))
	}
	printQueues(w, status.Tables)
	printZones(w, status.Zones)
	for index, view := range status.Kafka {
		if index == 0 {
			fmt.Fprintln(w, "\nKAFKA VIEW\tPARTITIONS\tLAG\tTIME TO CURRENT")
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", sanitizeText(view.View), view.States, formatCount(view.Lag), view.TimeToCurrent)
	}
	printShards(w, status.Shards, listsAll || len(status.Shards) <= maxListedCount/3)
	return w.Flush()
}

func printQueues(w io.Writer, tables []admin.TableStatus) {
	header := "\nINSERT QUEUE\tROWS\tSIZE\n"
	for _, table := range tables {
		if table.QueuedRowCount > 0 {
			fmt.Fprintf(w, "%s%s\t%s\t%s\n", header, sanitizeText(table.Name), formatCount(table.QueuedRowCount), humanize.IBytes(table.QueuedBytes))
			header = ""
		}
	}
}

func printProblems(w io.Writer, problems []admin.Problem, listsAll bool) {
	for index, problem := range problems {
		if index == 0 {
			fmt.Fprintln(w)
		} else if index == maxListedCount && !listsAll {
			fmt.Fprintf(w, "%s; --all lists every one.\n", formatQuantity(len(problems)-index, "more problem"))
			return
		}
		fmt.Fprintf(w, "%s %s: %s\n", strings.ToUpper(string(problem.Health)), sanitizeText(problem.Location), sanitizeText(problem.Description))
		if len(problem.WaitingFor) > 0 {
			fmt.Fprintf(w, "    Waits for: %s\n", strings.Join(problem.WaitingFor, ", "))
		}
		fmt.Fprintf(w, "    Action: %s\n", sanitizeText(problem.Action))
	}
}

func printZones(w io.Writer, zones []admin.ZoneStatus) {
	for index, zone := range zones {
		if index == 0 {
			fmt.Fprintln(w, "\nZONE\tNODES UP\tCOORDINATORS UP\tLEADERS")
		}
		fmt.Fprintf(w, "%s\t%d of %d\t%d of %d\t%d\n", zone.Name, zone.ReachableNodeCount, zone.NodeCount, zone.WorkingCoordinatorCount, zone.CoordinatorCount, zone.LeaderCount)
	}
}

// printShards prints a line for each node, or for each shard.
func printShards(w io.Writer, shards []admin.ShardStatus, listsNodes bool) {
	if !listsNodes {
		fmt.Fprintln(w, "\nSHARD\tHEALTH\tREPLICAS\t\t")
		for _, shard := range shards {
			fmt.Fprintf(w, "%d\t%s", shard.Shard, shard.Health)
			for _, node := range shard.Nodes {
				fmt.Fprintf(w, "\t%s %s", node.Name, node.State)
			}
			fmt.Fprintln(w)
		}
		return
	}
	header := "\nSHARD\tNODE\tSTATE\tTABLES LED\tROWS\tPARTS\tLAG\tDISK FREE"
	if shards[0].Nodes[0].Zone != "" {
		header += "\tZONE"
	}
	fmt.Fprintln(w, header)
	for _, shard := range shards {
		for _, node := range shard.Nodes {
			figures := "-\t-\t-\t-\t-"
			if node.State != admin.StateUnreachable {
				figures = fmt.Sprintf("%d\t%s\t%s\t%.1f s\t%s", node.LeaderCount, formatCount(node.RowCount), formatCount(node.PartCount), node.LagSeconds, humanize.IBytes(node.DiskFreeBytes))
			}
			if node.Zone != "" {
				figures += "\t" + node.Zone
			}
			fmt.Fprintf(w, "%d\t%s\t%s\t%s\n", shard.Shard, node.Name, node.State, figures)
		}
	}
}
