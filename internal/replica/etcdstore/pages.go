package etcdstore

import (
	"context"
	"errors"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/protocol/registry"
)

const (
	// pageBytes is the size that the timeout of a page assumes. etcd limits a page only by its key count.
	pageBytes = 1 << 20
	// firstPageKeys lets the first attempt read a small registry in one call. A retry starts with one key.
	firstPageKeys = 64
	// A page has the keys that the rate of the previous page delivers in 1/pageGrowthFactor of the timeout, and at
	// most pageGrowthFactor times as many as that page.
	pageGrowthFactor = 4
)

// readAll reads the keys under prefix at one revision of one member. Each page has its own timeout, so a slow
// read ends while it progresses, and a member that does not answer costs at most two timeouts.
func (s *Store) readAll(ctx context.Context, prefix string, attempt int) (registry.Result, error) {
	member, timeout := s.chooseMember(ctx, pageBytes, attempt)
	keyLimit := int64(firstPageKeys)
	if attempt > 0 {
		keyLimit = 1
	}
	result := registry.Result{Succeeded: true}
	for startKey := prefix; ; {
		isFirstPage := startKey == prefix
		options := []clientv3.OpOption{clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)), clientv3.WithLimit(keyLimit)}
		if !isFirstPage {
			// The member has applied the revision of the first page, so it needs no quorum for the others.
			options = append(options, clientv3.WithRev(result.Revision), clientv3.WithSerializable())
		}
		startTime := time.Now()
		pageContext, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), timeout)
		page, err := s.members[member].Get(pageContext, startKey, options...)
		cancel()
		elapsed := time.Since(startTime)
		if errors.Is(err, context.DeadlineExceeded) && !isFirstPage && keyLimit > 1 {
			keyLimit = 1 // These values can be much larger than those of the previous page.
			continue
		}
		if isFirstPage || err != nil {
			if err := s.recordAttempt(ctx, member, elapsed, err); err != nil {
				return registry.Result{}, err
			}
			result.Revision = page.Header.GetRevision()
		}
		for _, stored := range page.Kvs {
			result.Keys = append(result.Keys, registry.KeyValue{Key: strings.TrimPrefix(string(stored.Key), prefix), Value: stored.Value})
			if string(stored.Key) == prefix+registry.HeadKey {
				result.HeadStamp = registry.Stamp{CreateRevision: stored.CreateRevision, Version: stored.Version}
			}
		}
		if !page.More {
			return result, nil
		}
		startKey = string(page.Kvs[len(page.Kvs)-1].Key) + "\x00"
		growth := min(timeout.Seconds()/pageGrowthFactor/elapsed.Seconds(), pageGrowthFactor)
		keyLimit = max(int64(float64(keyLimit)*growth), 1)
	}
}
