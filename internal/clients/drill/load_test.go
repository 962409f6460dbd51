package drill

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestOnlyCommittedStatementCountsAsPending(t *testing.T) {
	for message, expected := range map[string]bool{
		"the statement is in the catalog, but is pending in shard 2, where it will finish later": true,
		"the statement may or may not take effect when the catalog is available again":           false,
	} {
		if actual := isPendingInShard(errcode.NewPermanent(errcode.Unfinished, "%s", message)); actual != expected {
			t.Errorf("%q counts as pending: %t, expected %t", message, actual, expected)
		}
	}
}
