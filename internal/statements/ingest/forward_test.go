package ingest

import (
	"context"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// The leader saves the forward and does not answer. A drop, or the end of the window, precedes the sender's own attempt.
func TestSecondAttemptDoesNotRepeatUnansweredForward(t *testing.T) {
	for name, isDropped := range map[string]bool{"after a drop": true, "after the window": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, unfreeze, partCount := newFixture(t, 0), make(chan struct{}), 0
			defer close(unfreeze)
			f.leaderClient.intercept = func(func() []shard.Outcome) []shard.Outcome { <-unfreeze; return []shard.Outcome{{}} }
			f.follower.config.Shards = scriptedShard{f.followerClient, func(ctx context.Context, request shard.InsertRequest) shard.Outcome {
				var selection shard.Selection
				if !isDropped {
					selection.Generation = 1
				} else if request.IsVersionExact {
					return shard.Outcome{Err: errcode.New(shard.VersionPassed, "the shard has logged a drop")}
				}
				parts, _, err := request.Build(ctx, []shard.Selection{selection})
				partCount += len(parts)
				return shard.Outcome{Err: err}
			}}
			_, err := insertText(t.Context(), f.follower, Options{Deduplicate: true}, "CSV", "1,1,a\n")
			if !errcode.Is(err, errcode.UnknownStatusOfInsert) || partCount != 0 {
				t.Errorf("error %v with %d parts of the second attempt, expected an unknown outcome with 0", err, partCount)
			}
		})
	}
}
