package identity

import (
	"context"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestOnlyRefusalChangesShard(t *testing.T) {
	for code, expected := range map[errcode.Code]bool{
		errcode.TableIsReadOnly: true, errcode.TooManyParts: true, errcode.UnknownStatusOfInsert: false, errcode.NetworkError: false, errcode.BadArguments: false,
	} {
		if actual := MayChangeShard(errcode.New(code, "%w", errcode.New(errcode.TableIsReadOnly, "cause"))); actual != expected {
			t.Errorf("code %s: %t, expected %t", code, actual, expected)
		}
	}
	if MayChangeShard(nil) || MayChangeShard(context.DeadlineExceeded) {
		t.Error("an insert that is saved, or has no time left, changes its shard")
	}
}

func TestOwnShardIsPreferred(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	takes := func(latency, age time.Duration) (health ShardHealth) {
		health.RecordInsert(now.Add(-age), latency, false)
		return health
	}
	holds := func(sizeBytes uint64) ShardHealth { return ShardHealth{SizeBytes: sizeBytes, HasSize: true} }
	failed, slowAndEmpty := ShardHealth{FailedAt: now}, takes(time.Second, 0)
	slowAndEmpty.HasSize = true
	for name, test := range map[string]struct {
		own, other ShardHealth
		expected   bool
	}{
		"unknown":             {expected: true},
		"failed":              {own: failed},
		"failed long ago":     {own: ShardHealth{FailedAt: now.Add(-time.Minute)}, expected: true},
		"both failed":         {own: failed, other: failed, expected: true},
		"failed or slow":      {own: failed, other: takes(time.Second, 0)},
		"slower, but fast":    {own: takes(100*time.Millisecond, 0), other: takes(time.Millisecond, 0), expected: true},
		"slow":                {own: takes(time.Second, 0), other: takes(100*time.Millisecond, 0)},
		"slow long ago":       {own: takes(time.Second, time.Minute), expected: true},
		"both slow":           {own: takes(time.Second, 0), other: takes(500*time.Millisecond, 0), expected: true},
		"slightly fuller":     {own: holds(11 << 30), other: holds(10 << 30), expected: true},
		"fuller":              {own: holds(13 << 30), other: holds(10 << 30)},
		"fuller than unknown": {own: holds(13 << 30), expected: true},
		"fuller than slow":    {own: holds(13 << 30), other: slowAndEmpty, expected: true},
	} {
		if actual := test.own.IsPreferredTo(&test.other, now); actual != test.expected {
			t.Errorf("%s: %t, expected %t", name, actual, test.expected)
		}
	}
}
