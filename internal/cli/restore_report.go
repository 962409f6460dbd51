package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"lodestone.example/lodestone.git/internal/node/server/admin"
)

// restoreSummary is the output of `lodestone restore --json`. The totals count each shard once. In a dry run they are
// what the restore would leave.
type restoreSummary struct {
	DryRun           bool    `json:"dry_run"`
	Seconds          float64 `json:"seconds"`
	GroupCount       int     `json:"group_count"`
	DamagedCount     int     `json:"damaged_count"`
	FailedCount      int     `json:"failed_count"`
	RowCount         uint64  `json:"row_count"`
	PartCount        int     `json:"part_count"`
	FetchedBytes     uint64  `json:"fetched_bytes"`
	TransactionCount int     `json:"transaction_count"`
	MissingPartCount int     `json:"missing_part_count"`
	MissingRowCount  uint64  `json:"missing_row_count"`
	VoidedPartCount  int     `json:"voided_part_count"`
	VoidedRowCount   uint64  `json:"voided_row_count"`
	// UnknownLossCount is the number of groups for which the four counts above are only lower bounds.
	UnknownLossCount int                  `json:"unknown_loss_count"`
	DetachedCount    int                  `json:"detached_count"`
	SalvageCount     int                  `json:"salvage_count"`
	AbandonedDDL     []string             `json:"abandoned_ddl,omitempty"`
	Groups           []admin.GroupRestore `json:"groups"`
	// IsUpperBound says that the RowCount and PartCount of some group are upper bounds.
	IsUpperBound bool `json:"is_upper_bound,omitempty"`

	restoredCount int // The groups that were changed, and did not fail.
}

func (s *restoreSummary) addGroup(group admin.GroupRestore) {
	s.Groups = append(s.Groups, group)
	s.GroupCount++
	if group.Error != "" {
		s.FailedCount++
	}
	if group.IsLossUnknown {
		s.UnknownLossCount++
	}
	report := group.Report
	if report == nil {
		return
	}
	isDamaged := report.RegistryProblem != "" || report.Republished
	if isDamaged {
		s.DamagedCount++
	}
	if group.Error == "" && (isDamaged || len(report.VoidedParts) > 0 || report.VoidedRowCount > 0 || report.AbandonedDDL != nil || report.Unproven != nil && report.MissingParts == nil) {
		s.restoredCount++
	}
	s.AbandonedDDL = append(s.AbandonedDDL, report.AbandonedDDL...)
	s.IsUpperBound = s.IsUpperBound || report.IsUpperBound
	s.RowCount += report.RowCount
	s.PartCount += report.PartCount
	s.FetchedBytes += report.FetchedBytes
	s.TransactionCount += report.TransactionCount
	s.MissingPartCount += len(report.MissingParts)
	s.MissingRowCount += report.MissingRowCount
	s.VoidedPartCount += len(report.VoidedParts)
	s.VoidedRowCount += report.VoidedRowCount
	s.DetachedCount += report.DetachedCount
	s.SalvageCount += report.SalvageCount
}

func (s *restoreSummary) isIncomplete() bool {
	return s.FailedCount > 0 || s.MissingPartCount > 0 || s.MissingRowCount > 0
}

// selectText returns dryRunText in a dry run, and otherwise text.
func (s *restoreSummary) selectText(text, dryRunText string) string {
	if s.DryRun {
		return dryRunText
	}
	return text
}

// printReport puts the failures and the verdict last, where they stay on the screen.
func (s *restoreSummary) printReport(w io.Writer) {
	for _, isFailed := range []bool{false, true} {
		for _, group := range s.Groups {
			if lines := s.describeGroup(group); len(lines) > 0 && isFailed == (group.Error != "") {
				fmt.Fprintf(w, "%s, shard %d\n", sanitizeText(group.Table), group.Shard)
				for _, line := range lines {
					fmt.Fprintln(w, "   ", sanitizeText(line))
				}
			}
		}
	}
	fmt.Fprintf(w, "Checked %s in %.1f s: %d intact, %d %s, %d %s.\n", formatQuantity(s.GroupCount, "registry"), s.Seconds,
		s.GroupCount-s.restoredCount-s.FailedCount, s.restoredCount, s.selectText("restored", "would be restored"),
		s.FailedCount, s.selectText("failed", "would fail"))
	if kept := formatKeptRows(s.RowCount, s.PartCount, s.IsUpperBound); s.DryRun {
		fmt.Fprintf(w, "Would keep %s.\n", kept)
	} else {
		fmt.Fprintf(w, "Kept %s. Fetched %s. Registry transactions: %d.\n", kept, humanize.IBytes(s.FetchedBytes), s.TransactionCount)
		fmt.Fprintf(w, "Parts detached: %d; being salvaged: %d.\n", s.DetachedCount, s.SalvageCount)
	}
	fmt.Fprintf(w, "Missing: %s. %s: %s.\n", s.formatLoss(s.MissingRowCount, s.MissingPartCount),
		s.selectText("Given up", "Would give up"), s.formatLoss(s.VoidedRowCount, s.VoidedPartCount))
	fmt.Fprintln(w, s.formatVerdict())
	if s.DryRun {
		fmt.Fprintln(w, "Dry run: nothing was changed.")
	}
}

func formatRowsInParts(rowCount uint64, partCount int) string {
	if rowCount > 0 && partCount == 0 { // A report can count rows whose parts it cannot name.
		return formatQuantity(rowCount, "row")
	}
	return formatQuantity(rowCount, "row") + " in " + formatQuantity(partCount, "part")
}

func formatKeptRows(rowCount uint64, partCount int, isUpperBound bool) string {
	if isUpperBound {
		return "at most " + formatRowsInParts(rowCount, partCount) + ", before salvage"
	}
	return formatRowsInParts(rowCount, partCount)
}

func (s *restoreSummary) formatLoss(rowCount uint64, partCount int) string {
	switch {
	case s.UnknownLossCount == 0:
		return formatRowsInParts(rowCount, partCount)
	case rowCount == 0 && partCount == 0:
		return "unknown"
	}
	return "at least " + formatRowsInParts(rowCount, partCount)
}

func (s *restoreSummary) formatVerdict() string {
	// A dry run lists the parts that it would give up as missing too.
	wouldVoidAll := s.DryRun && s.FailedCount == 0 && s.VoidedPartCount > 0 && s.VoidedPartCount == s.MissingPartCount
	if s.isIncomplete() && !wouldVoidAll {
		return s.selectText("INCOMPLETE", "The restore would be INCOMPLETE") + ": see the shards above, and docs/runbook.md."
	}
	verdict := "Every registry is current"
	if s.DryRun && s.restoredCount > 0 {
		verdict = "Every registry would be current"
	}
	hasVoided := s.VoidedPartCount > 0 || s.VoidedRowCount > 0
	if !hasVoided && s.UnknownLossCount == 0 {
		return verdict + ", and no logged part is missing."
	}
	if hasVoided {
		verdict += s.selectText(". The rows that were given up are lost", ". The rows to be given up would be lost")
	}
	if s.UnknownLossCount > 0 {
		verdict += ". Saved data can be absent from " + formatQuantity(s.UnknownLossCount, "history") + ", in an unknown amount"
	}
	return verdict + "."
}

// describeGroup returns nothing for a group that was healthy.
func (s *restoreSummary) describeGroup(group admin.GroupRestore) (lines []string) {
	addLoss := func(label string, rowCount uint64, parts []string) {
		line := label + ": " + formatRowsInParts(rowCount, len(parts))
		if len(parts) > maxListedCount {
			parts = append(slices.Clone(parts[:maxListedCount]), fmt.Sprintf("and %d more", len(parts)-maxListedCount))
		}
		if len(parts) > 0 {
			line += ": " + strings.Join(parts, ", ")
		}
		if len(parts) > 0 || rowCount > 0 {
			lines = append(lines, line)
		}
	}
	if report := group.Report; report != nil {
		if report.RegistryProblem != "" {
			lines = append(lines, "Registry: "+report.RegistryProblem)
		}
		if (report.RegistryProblem != "" || report.Republished) && report.AdoptedFrom != "" {
			source := report.AdoptedFrom
			if report.AdoptedPosition != "" {
				source += ", at " + report.AdoptedPosition
			}
			source += "; " + formatKeptRows(report.RowCount, report.PartCount, report.IsUpperBound)
			lines = append(lines, s.selectText("History: from "+source+"; fetched "+humanize.IBytes(report.FetchedBytes),
				"History: would come from "+source))
		}
		if len(report.WaitingFor) > 0 {
			lines = append(lines, "Waits for: "+strings.Join(report.WaitingFor, ", "))
		}
		addLoss("Missing", report.MissingRowCount, report.MissingParts)
		addLoss(s.selectText("Given up", "Would give up"), report.VoidedRowCount, report.VoidedParts)
		for _, rows := range report.Unproven {
			addLoss(fmt.Sprintf("Unproven (%s), because rows of partition %s %s", rows.Decision, rows.PartitionID, rows.Reason), rows.RowCount, rows.Parts)
		}
		addLoss(s.selectText("Files with held inserts, see `lodestone salvage list`", "Only staged, and can be held for `lodestone salvage`"), report.HeldRowCount, report.HeldFiles)
		if report.DetachedCount+report.SalvageCount > 0 {
			lines = append(lines, fmt.Sprintf("Parts detached: %d (see system.detached_parts); being salvaged: %d",
				report.DetachedCount, report.SalvageCount))
		}
		for _, text := range report.AbandonedDDL {
			lines = append(lines, s.selectText("DDL given up: ", "Would give up DDL: ")+text)
		}
		for _, warning := range report.Warnings {
			lines = append(lines, "Warning: "+warning)
		}
	}
	if group.Error != "" {
		lines = append(lines, s.selectText("FAILED: ", "WOULD FAIL: ")+group.Error)
	}
	return lines
}
