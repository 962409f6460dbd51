package query

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// The header of the result has said that it is not stale.
func TestStreamDoesNotContinueOnStaleReplica(t *testing.T) {
	c := startIDCluster(t)
	c.nodes["s1r2"].setIntercept(refuseFreshReads)
	c.nodes["s1r3"].setIntercept(refuseFreshReads)
	ids, err := c.streamWithCorruptPart("SELECT id, 0 AS extra FROM ids")
	checkError(t, err, errcode.AllReplicasAreStale, "the leader is unreachable")
	if len(ids) > 750 {
		t.Errorf("%d rows, expected at most the 750 of the first replica", len(ids))
	}
}
