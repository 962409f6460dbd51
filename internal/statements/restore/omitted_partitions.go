package restore

import (
	"context"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
)

// checkOmittedPartitions fails if request keeps the other unproven rows, and omits a partition that a dry run lists in no shard.
// A mistyped ID would otherwise publish the rows that the operator has meant to omit. It passes if the dry run shows that no row is unproven.
func (c Cluster) checkOmittedPartitions(ctx context.Context, request Request) error {
	choice := request.Options.Unproven
	if !choice.KeepsOthers || len(choice.OmittedPartitions) == 0 {
		return nil
	}
	request.Options.DryRun, request.Options.Unproven = true, inventory.Choice{}
	var listedIDs []string
	hasUnreadFiles := false
	// The restore reports an invalid request itself, and can find a table that the dry run does not know.
	_ = c.Restore(ctx, request, func(_ int, result *Result) {
		if result != nil && result.Report != nil {
			hasUnreadFiles = hasUnreadFiles || request.Options.FromParts && result.Report.IsUpperBound
			for _, rows := range result.Report.Unproven {
				listedIDs = append(listedIDs, rows.PartitionID)
			}
		}
	})
	for _, id := range choice.OmittedPartitions {
		switch {
		case slices.Contains(listedIDs, id):
		case hasUnreadFiles:
			return errcode.New(errcode.BadArguments, "nothing was changed: partition ID %q of --omit-unproven cannot be checked before --from-parts has read the files; "+
				"run the command without --keep-unproven and --omit-unproven first, which lists the unproven rows and publishes none", id)
		case listedIDs != nil:
			return errcode.New(errcode.BadArguments, "nothing was changed: --omit-unproven names partition ID %q, which has no unproven rows; expected one of %s",
				id, strings.Join(slices.Compact(slices.Sorted(slices.Values(listedIDs))), ", "))
		}
	}
	return nil
}
