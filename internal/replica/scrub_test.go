package replica_test

import (
	"context"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/replica"
)

func TestScrubResumesAfterRestart(t *testing.T) {
	s, follower, batches := startWithoutMerges(t)
	s.Insert(batches[:3]...)
	s.Sync()
	// scrub stops after maxFileCount files, and then restarts the replica.
	scrub := func(maxFileCount int) (files []inventory.File) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		replica.ContinueScrubPass(s.Replicas[follower].Host, ctx, func(file inventory.File) {
			files = append(files, file)
			if len(files) == maxFileCount {
				cancel()
			}
		})
		s.Stop(follower)
		s.Start(follower)
		s.Sync()
		return files
	}
	if interrupted, next := slices.Concat(scrub(2), scrub(2), scrub(10)), scrub(10); len(next) != 6 || !slices.Equal(interrupted, next) {
		t.Errorf("an interrupted pass verified %v and the next %v, expected the same 6 files", interrupted, next)
	}
}
