package etcdstore_test

import (
	"bytes"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

func TestLargeWitnessIsReplacedOnlyIfItMatches(t *testing.T) {
	store := openStore(t, shardtest.StartEtcd(t))
	value := bytes.Repeat([]byte("m"), 1<<20)
	for _, ballot := range "mmlnm" {
		previous, err := store.ReadWitness(t.Context(), "id")
		require.NoError(t, err)
		if previous.Value != nil {
			previous.Value[10] = byte(ballot)
		}
		if isReplaced, err := store.ReplaceWitness(t.Context(), "id", previous, value); err != nil || isReplaced != (ballot == 'm') {
			t.Fatalf("ballot %c: replaced %t, error %v", ballot, isReplaced, err)
		}
	}
}
