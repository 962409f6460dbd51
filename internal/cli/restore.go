package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/node/server/admin"
)

// restoreSummary is the output of `lodestone restore --json`. The totals count each shard once.
type restoreSummary struct {
	DryRun           bool                 `json:"dry_run"`
	Seconds          float64              `json:"seconds"`
	GroupCount       int                  `json:"group_count"`
	DamagedCount     int                  `json:"damaged_count"`
	FailedCount      int                  `json:"failed_count"`
	RowCount         uint64               `json:"row_count"`
	PartCount        int                  `json:"part_count"`
	FetchedBytes     uint64               `json:"fetched_bytes"`
	TransactionCount int                  `json:"transaction_count"`
	MissingPartCount int                  `json:"missing_part_count"`
	VoidedPartCount  int                  `json:"voided_part_count"`
	DetachedCount    int                  `json:"detached_count"`
	SalvageCount     int                  `json:"salvage_count"`
	Groups           []admin.GroupRestore `json:"groups"`
}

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
			"3 a shard could not be restored, or parts are missing.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options, err := connection.selectNode(command.Context())
			if err != nil {
				return err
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
			case summary.FailedCount > 0 || summary.MissingPartCount > 0:
				return exitError(exitCritical)
			case summary.DryRun && summary.DamagedCount > 0:
				return exitError(exitDegraded)
			}
			return nil
		},
	}
	connection.registerFlags(command)
	flags := command.Flags()
	flags.StringVar(&request.Table, "table", "", "restore only this table, as database.name")
	flags.BoolVar(&request.DryRun, "dry-run", false, "report what a restore would do, and change nothing")
	flags.StringSliceVar(&request.AssumeLost, "assume-lost", nil, "do not wait for this node; if it returns, the rows that only it has are replayed")
	flags.BoolVar(&request.FromParts, "from-parts", false, "where all three journals are lost, adopt the part files; dropped rows can return")
	flags.BoolVar(&request.VoidMissing, "void-missing", false, "give up the parts that no reachable replica holds; their rows are lost")
	flags.BoolVar(&isJSON, "json", false, "print JSON")
	return command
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

func (s *restoreSummary) addGroup(group admin.GroupRestore) {
	s.Groups = append(s.Groups, group)
	s.GroupCount++
	if group.Error != "" {
		s.FailedCount++
	}
	report := group.Report
	if report == nil {
		return
	}
	if report.RegistryProblem != "" {
		s.DamagedCount++
	}
	s.RowCount += report.RowCount
	s.PartCount += report.PartCount
	s.FetchedBytes += report.FetchedBytes
	s.TransactionCount += report.TransactionCount
	s.MissingPartCount += len(report.MissingParts)
	s.VoidedPartCount += len(report.VoidedParts)
	s.DetachedCount += report.DetachedCount
	s.SalvageCount += report.SalvageCount
}

// printReport puts the failures and the verdict last, where they stay on the screen.
func (s *restoreSummary) printReport(w io.Writer) {
	for _, isFailed := range []bool{false, true} {
		for _, group := range s.Groups {
			if lines := describeGroup(group); len(lines) > 0 && isFailed == (group.Error != "") {
				fmt.Fprintf(w, "%s, shard %d\n", sanitizeText(group.Table), group.Shard)
				for _, line := range lines {
					fmt.Fprintln(w, "   ", sanitizeText(line))
				}
			}
		}
	}
	fmt.Fprintf(w, "Checked %s in %.1f s, and found %d damaged.\n", formatQuantity(s.GroupCount, "registry"), s.Seconds, s.DamagedCount)
	fmt.Fprintf(w, "Kept %s in %s. Fetched %s. Registry transactions: %d.\n",
		formatQuantity(s.RowCount, "row"), formatQuantity(s.PartCount, "part"), humanize.IBytes(s.FetchedBytes), s.TransactionCount)
	fmt.Fprintf(w, "Parts missing: %d; given up: %d; detached: %d; being salvaged: %d.\n", s.MissingPartCount, s.VoidedPartCount, s.DetachedCount, s.SalvageCount)
	switch {
	case s.FailedCount > 0 || s.MissingPartCount > 0:
		fmt.Fprintln(w, "INCOMPLETE: see the shards above, and docs/runbook.md.")
	case s.DryRun && s.DamagedCount > 0:
		fmt.Fprintln(w, "Dry run: nothing was changed. Run the command without --dry-run to restore.")
	case s.VoidedPartCount > 0:
		fmt.Fprintln(w, "Every registry is current. The rows of the parts that were given up are lost.")
	default:
		fmt.Fprintln(w, "Every registry is current, and no logged part is missing.")
	}
}

// describeGroup returns nothing for a group that was healthy.
func describeGroup(group admin.GroupRestore) (lines []string) {
	addList := func(label string, items []string) {
		if len(items) > maxListedCount {
			items = append(slices.Clone(items[:maxListedCount]), fmt.Sprintf("and %d more", len(items)-maxListedCount))
		}
		if len(items) > 0 {
			lines = append(lines, label+": "+strings.Join(items, ", "))
		}
	}
	if report := group.Report; report != nil {
		if report.RegistryProblem != "" {
			lines = append(lines, "Registry: "+report.RegistryProblem)
		}
		if report.RegistryProblem != "" && report.AdoptedFrom != "" {
			source := report.AdoptedFrom
			if report.AdoptedPosition != "" {
				source += ", at " + report.AdoptedPosition
			}
			lines = append(lines, fmt.Sprintf("History: from %s; %s in %s; fetched %s", source,
				formatQuantity(report.RowCount, "row"), formatQuantity(report.PartCount, "part"), humanize.IBytes(report.FetchedBytes)))
		}
		addList("Waits for", report.WaitingFor)
		addList("Missing parts", report.MissingParts)
		addList("Parts given up", report.VoidedParts)
		if report.DetachedCount+report.SalvageCount > 0 {
			lines = append(lines, fmt.Sprintf("Parts detached: %d (see system.detached_parts); being salvaged: %d", report.DetachedCount, report.SalvageCount))
		}
		for _, warning := range report.Warnings {
			lines = append(lines, "Warning: "+warning)
		}
	}
	if group.Error != "" {
		lines = append(lines, "FAILED: "+group.Error)
	}
	return lines
}
