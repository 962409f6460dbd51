package ingest

import (
	"errors"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// submitUnlessClosed lets an insert that names a closed shard succeed only as a retry of one that the shard has.
func (i *Insert) submitUnlessClosed(request *commitRequest) outcome {
	if request.isLookup || !slices.Contains(i.table.ClosedShards, i.options.ShardID) {
		return i.submitRequest(request)
	}
	request.isLookup = true
	result := i.submitRequest(request)
	if errors.Is(result.err, errBlockAbsent) {
		result.err = errcode.New(errcode.TableIsReadOnly, "insert_shard_id is %d, and that shard of table %s is closed to new rows",
			i.options.ShardID, i.table.GetQualifiedName())
	}
	return result
}
