package drill

import (
	"context"
	"errors"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const barrierRequestTimeout = 2 * time.Second

// barrier lets a generator wait until all generators of a load have finished a step. Each has a key in etcd
// from enter until leave. The methods of a nil barrier do nothing.
type barrier struct {
	etcd        *clientv3.Client
	prefix, key string
	timeout     time.Duration
}

// newBarrier returns nil if no other generator can insert into this generator's shards.
func (l *load) newBarrier(step string) *barrier {
	if !l.options.allowsAnyShard() || len(l.shards) == len(l.target.Shards) {
		return nil
	}
	prefix := fmt.Sprintf("/lodestone-drill/%s/%d/%s/", l.options.Table, l.startTime.UnixNano(), step)
	return &barrier{etcd: l.target.Registry, prefix: prefix, key: fmt.Sprint(prefix, l.options.FirstShard), timeout: l.options.Timeout}
}

// enter must follow the loss, which can erase the key.
func (b *barrier) enter(ctx context.Context) error {
	return b.poll(ctx, "register this generator", func(ctx context.Context) (bool, error) {
		_, err := b.etcd.Put(ctx, b.key, "")
		return true, err
	})
}

func (b *barrier) leave(ctx context.Context) error {
	return b.poll(ctx, "deregister this generator", func(ctx context.Context) (bool, error) {
		_, err := b.etcd.Delete(ctx, b.key)
		return true, err
	})
}

func (b *barrier) leaveAndWait(ctx context.Context) error {
	if err := b.leave(ctx); err != nil {
		return err
	}
	return b.poll(ctx, "wait for the other generators", func(ctx context.Context) (bool, error) {
		response, err := b.etcd.Get(ctx, b.prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
		return err == nil && response.Count == 0, err
	})
}

// poll repeats request until it returns true without an error.
func (b *barrier) poll(ctx context.Context, description string, request func(context.Context) (bool, error)) error {
	if b == nil {
		return nil
	}
	var lastError error
	err := waitUntil(ctx, b.timeout, func() (isDone bool, _ error) {
		requestContext, cancel := context.WithTimeout(ctx, barrierRequestTimeout)
		defer cancel()
		isDone, lastError = request(requestContext)
		return isDone && lastError == nil, nil
	})
	if err != nil {
		return fmt.Errorf("%s under the etcd prefix %s: %w", description, b.prefix, errors.Join(err, lastError))
	}
	return nil
}
