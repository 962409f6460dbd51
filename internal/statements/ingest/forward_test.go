package ingest

import (
	"context"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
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

// The leader answers the sender's own attempt first, and the forward more than forwardHedgeDelay later.
func TestLateForwardResultDecidesDuplicate(t *testing.T) {
	t.Parallel()
	for expected, isRepeat := range map[string]bool{"duplicate": true, "saved": false} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			f, localAttemptDone := newFixture(t, 0), make(chan struct{})
			f.follower.lateForwardTimeout = insertTimeout
			if isRepeat {
				_, err := insertText(t.Context(), f.leader, Options{Deduplicate: true}, "CSV", "1,1,a\n")
				require.NoError(t, err)
			}
			forwardContext, markForwardDone := context.WithTimeout(t.Context(), insertTimeout)
			defer markForwardDone()
			f.leaderClient.intercept = func(save func() []shard.Outcome) []shard.Outcome {
				outcomes := save()
				markForwardDone()
				<-localAttemptDone
				time.Sleep(2 * forwardHedgeDelay)
				return outcomes
			}
			f.followerClient.intercept = func(save func() []shard.Outcome) []shard.Outcome {
				defer close(localAttemptDone)
				<-forwardContext.Done()
				return save()
			}
			result, err := insertText(t.Context(), f.follower, Options{Deduplicate: true}, "CSV", "1,1,a\n")
			if actual, partCount := (outcome{isDuplicate: result.Duplicate, err: err}).String(), len(f.readNumbers(1)); actual != expected || partCount != 1 {
				t.Errorf("outcome %s (%v) with %d parts, expected %s with 1", actual, err, partCount, expected)
			}
		})
	}
}
