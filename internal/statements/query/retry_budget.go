package query

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Slow replicas are usually overloaded ones, so further attempts must add little to the load. They share a token bucket.
const (
	// maximumRetryTokens lets a burst of queries over all shards leave a zone that has just frozen.
	maximumRetryTokens = 1000
	// The bucket gains retryTokensPerAttempt for each first attempt, and retryTokensPerSecond.
	retryTokensPerAttempt, retryTokensPerSecond = 0.1, 10
)

var retriesMetric = promauto.NewCounter(prometheus.CounterOpts{
	Name: "lodestone_fragment_retries_total", Help: "Attempts that this node has started because an earlier one of the same shard failed or stalled.",
})

// retryBudget is safe for concurrent use. Its zero value is full.
type retryBudget struct {
	mutex      sync.Mutex
	usedTokens float64
	updateTime time.Time
}

func (b *retryBudget) recordFirstAttempt() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.usedTokens = max(b.usedTokens-retryTokensPerAttempt, 0)
}

// tryRetry reports whether a further attempt may start. One that replaces a failed attempt always may, but it leaves less for hedges.
func (b *retryBudget) tryRetry(isHedge bool) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	b.usedTokens, b.updateTime = max(b.usedTokens-now.Sub(b.updateTime).Seconds()*retryTokensPerSecond, 0), now
	if isHedge && b.usedTokens+1 > maximumRetryTokens {
		return false
	}
	b.usedTokens = min(b.usedTokens+1, maximumRetryTokens)
	retriesMetric.Inc()
	return true
}
