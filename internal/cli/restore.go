package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/node/server/admin"
)

func newRestoreCommand() *cobra.Command {
	var connection connectionFlags
	var request admin.RestoreRequest
	var isJSON bool
	command := &cobra.Command{
		Use:   "restore",
		Short: "Rebuild a missing or stale registry from the replicas' disks",
		Long: "Rebuild a missing or stale registry from the replicas' disks, and report what was found.\n" +
			"It is safe to repeat, to interrupt, and to run on a healthy cluster, where it writes nothing.\n" +
			"Exit codes: 0 every registry is current; 1 the command could not run; 2 --dry-run found damage;\n" +
			"3 a shard could not be restored, parts are missing, or unproven rows wait for a decision.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			probe := pingNode
			if request.AssumeLost != nil || request.KeepHistory != "" || request.FromParts {
				probe = probeForForcedRestore
			}
			options, err := connection.selectProbedNode(command.Context(), probe)
			if err != nil {
				return err
			}
			if request.AbandonDDL && !request.DryRun {
				if err := announceAbandonedDDL(command, client.New(options), request); err != nil {
					return err
				}
			}
			summary, err := runRestore(command.Context(), client.New(options), request)
			if err != nil {
				return err
			}
			if !isJSON {
				summary.printReport(command.OutOrStdout())
			} else if err := printJSON(command.OutOrStdout(), summary); err != nil {
				return err
			}
			switch {
			case summary.isIncomplete():
				return exitError(exitCritical)
			case summary.DryRun && summary.restoredCount > 0:
				return exitError(exitDegraded)
			}
			return nil
		},
	}
	connection.registerFlags(command)
	flags := command.Flags()
	flags.StringVar(&request.Table, "table", "", "restore only this table, as database.name")
	flags.BoolVar(&request.DryRun, "dry-run", false, "report what a restore would do, and change nothing")
	flags.StringSliceVar(&request.AssumeLost, "assume-lost", nil,
		"do not wait for this node, and give up the saved rows that only it has; its rows are replayed if it returns")
	flags.BoolVar(&request.FromParts, "from-parts", false,
		"where all three journals are lost, adopt the part files; rows in no file are lost, and rows that were only staged are held")
	flags.BoolVar(&request.VoidMissing, "void-missing", false, "give up the parts that no reachable replica holds; their rows are lost")
	flags.BoolVar(&request.KeepUnproven, "keep-unproven", false,
		"publish the rows that a forced restore lists as unproven; they can be expired, dropped, detached, or part of an insert")
	flags.StringSliceVar(&request.OmitUnproven, "omit-unproven", nil, "move the unproven rows of this partition ID to salvage, which holds them; needs --table")
	flags.BoolVar(&request.AbandonDDL, "abandon-ddl", false,
		"give up the DDL that only absent nodes, lost disks or diverged copies have; this can suspend TTL")
	flags.BoolVar(&request.AdoptRegistry, "adopt-registry", false,
		"adopt entries in etcd that no disk knows; if they are those of a clone, its drops delete this cluster's rows")
	flags.StringVar(&request.KeepHistory, "keep-history", "",
		"where two forced restores of a shard did not know of each other, keep the history of this node; the rows of the other are salvaged")
	flags.StringVar(&request.KeepCatalog, "keep-catalog", "", "with --abandon-ddl, end a divergence of the catalog by keeping the copy of this node")
	flags.BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

// probeForForcedRestore refuses a node of v0.3, which checks the release of no replica. It lacks admin.SalvagePath, whose GET a later release refuses.
func probeForForcedRestore(ctx context.Context, node *client.Client) error {
	if err := node.Ping(ctx); err != nil {
		return err
	}
	response, err := node.Send(ctx, http.MethodGet, admin.SalvagePath, nil, nil)
	switch {
	case err == nil:
		return response.Body.Close()
	case errors.Is(err, client.ErrUnknownPath):
		return fmt.Errorf("%w: %s runs v0.3, which would keep unproven rows without asking; restart it with this release, and repeat the command", errUnsuitableNode, node.Address())
	case client.IsRetryable(err):
		return err
	}
	return ctx.Err()
}

// announceAbandonedDDL prints what a dry run of request gives up.
func announceAbandonedDDL(command *cobra.Command, node *client.Client, request admin.RestoreRequest) error {
	request.DryRun = true
	summary, err := runRestore(command.Context(), node, request)
	if err != nil {
		return err
	}
	for _, text := range summary.AbandonedDDL {
		command.PrintErrln("Giving up DDL:", sanitizeText(text))
	}
	return nil
}

func runRestore(ctx context.Context, node *client.Client, request admin.RestoreRequest) (*restoreSummary, error) {
	defer node.Close()
	startTime := time.Now()
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	response, err := node.Send(ctx, http.MethodPost, admin.RestorePath, http.Header{"Content-Type": {"application/json"}}, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	progress := progressbar.NewOptions(1, progressbar.OptionSetWriter(os.Stderr), progressbar.OptionSetVisibility(isTerminalStream(os.Stderr)),
		progressbar.OptionSetDescription("Restoring shards"), progressbar.OptionShowCount(), progressbar.OptionSetPredictTime(false), progressbar.OptionClearOnFinish())
	defer func() { _ = progress.Finish() }()
	summary := &restoreSummary{DryRun: request.DryRun}
	decoder := json.NewDecoder(response.Body)
	for event := (admin.RestoreEvent{}); !event.IsLast; {
		event = admin.RestoreEvent{}
		if err := decoder.Decode(&event); err != nil {
			return nil, fmt.Errorf("the report of %s ended after %s; repeating the command is safe: %w", node.Address(), formatQuantity(summary.GroupCount, "shard"), err)
		}
		if event.Group != nil {
			summary.addGroup(*event.Group)
		}
		progress.ChangeMax(event.GroupCount)
		_ = progress.Set(summary.GroupCount)
	}
	summary.Seconds = time.Since(startTime).Seconds()
	slices.SortFunc(summary.Groups, func(a, b admin.GroupRestore) int { return cmp.Or(cmp.Compare(a.Table, b.Table), a.Shard-b.Shard) })
	return summary, nil
}
