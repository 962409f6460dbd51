package shard

import (
	"context"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/protocol/stream"
)

// maxConcurrentStreamReads bounds the calls of one ReadStreamsOfShards.
const maxConcurrentStreamReads = 64

// ReadStreams returns the selected streams of group, with every batch that was acknowledged before the call.
func (c *Client) ReadStreams(ctx context.Context, group manifest.GroupID, selector stream.Selector) (*stream.Snapshot, error) {
	reply, err := c.call(ctx, group, replication.Request{Read: &replication.Read{Streams: &selector}}, writeRetryWindow)
	if err == nil && reply.Streams == nil {
		return nil, errcode.New(errcode.NotImplemented, "the leader of %s runs a release without streams", c.DescribeGroup(group))
	}
	return reply.Streams, err
}

// ReadStreamsOfShards is ReadStreams for several shards of a table. It returns those that have answered, and the error of one other.
func (c *Client) ReadStreamsOfShards(ctx context.Context, tableUUID string, shards []int, selector stream.Selector) (snapshots map[int]*stream.Snapshot, err error) {
	results, errs := make([]*stream.Snapshot, len(shards)), make([]error, len(shards))
	slots := make(chan struct{}, maxConcurrentStreamReads)
	var reads sync.WaitGroup
	for index, shard := range shards {
		slots <- struct{}{}
		reads.Go(func() {
			defer func() { <-slots }()
			results[index], errs[index] = c.ReadStreams(ctx, manifest.GroupID{Table: tableUUID, Shard: shard}, selector)
		})
	}
	reads.Wait()
	snapshots = map[int]*stream.Snapshot{}
	for index, shard := range shards {
		if errs[index] == nil {
			snapshots[shard] = results[index]
		} else if err == nil {
			err = errs[index]
		}
	}
	return snapshots, err
}
