package deletion

import (
	"reflect"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// KeepsExpiredParts reports whether a part that has wholly expired under the definition earlier may be dropped under later. That holds if
// only deletes, expiries and the views differ. operations are those between the two. The caller checks the archives of the views of later.
func KeepsExpiredParts(earlier, later *schema.Table, operations []manifest.PartitionOperation) bool {
	adjusted := *later
	adjusted.Version, adjusted.Deletes = earlier.Version, earlier.Deletes
	adjusted.Rollups, adjusted.RollupVersion, adjusted.Seal = earlier.Rollups, earlier.RollupVersion, earlier.Seal
	return reflect.DeepEqual(*earlier, adjusted) && !slices.ContainsFunc(operations, func(o manifest.PartitionOperation) bool { return o.Kind != manifest.DeleteRows })
}
