package cli

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/node/server/admin"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

func TestRestoreReportStatesLoss(t *testing.T) {
	const noLoss = "no logged part is missing"
	parts := []string{"all_1_1_0", "all_2_2_0"}
	for name, test := range map[string]struct {
		group                    admin.GroupRestore
		expected, expectedDryRun string
	}{
		"healthy": {admin.GroupRestore{Report: &shard.RestoreReport{}}, "is current, and " + noLoss, "is current, and " + noLoss},
		"wiped":   {admin.GroupRestore{Report: &shard.RestoreReport{Republished: true}}, noLoss, "would be current, and " + noLoss},
		"failed":  {admin.GroupRestore{Error: "no leader", IsLossUnknown: true}, "0 intact, 0 restored, 1 failed", "1 would fail"},
		"missing": {admin.GroupRestore{Report: &shard.RestoreReport{MissingParts: parts, MissingRowCount: 1500}},
			"Missing: 1,500 rows in 2 parts.", "would be INCOMPLETE"},
		"voided": {admin.GroupRestore{Report: &shard.RestoreReport{VoidedParts: parts, VoidedRowCount: 1500}},
			"Given up: 1,500 rows in 2 parts.", "Would give up: 1,500 rows in 2 parts."},
		"missing and voided": {admin.GroupRestore{Report: &shard.RestoreReport{MissingParts: parts, VoidedParts: parts}},
			"INCOMPLETE", "would be current. The rows to be given up would be lost."},
		"forced": {admin.GroupRestore{Report: &shard.RestoreReport{Republished: true}, IsLossUnknown: true},
			"Missing: unknown. Given up: unknown.", "Would give up: unknown."},
		"from parts": {admin.GroupRestore{Report: &shard.RestoreReport{RowCount: 80, PartCount: 7, IsUpperBound: true}, IsLossUnknown: true},
			"80 rows in 7 parts", "Would keep at most 80 rows in 7 parts"},
		"forced with a known part of the loss": {admin.GroupRestore{Report: &shard.RestoreReport{VoidedRowCount: 7}, IsLossUnknown: true},
			"Given up: at least 7 rows.", "Would give up: at least 7 rows."},
	} {
		for isDryRun, expected := range map[bool]string{false: test.expected, true: test.expectedDryRun} {
			summary := restoreSummary{DryRun: isDryRun}
			summary.addGroup(test.group)
			var output strings.Builder
			summary.printReport(&output)
			require.Contains(t, output.String(), expected)
			for text, isExpected := range map[string]bool{
				noLoss: strings.Contains(expected, noLoss), "nothing was changed": isDryRun, "Kept": !isDryRun, "Given up": !isDryRun,
			} {
				if strings.Contains(output.String(), text) != isExpected {
					t.Errorf("%s, dry run %t: expected presence of %q to be %t in:\n%s", name, isDryRun, text, isExpected, &output)
				}
			}
		}
	}
}
