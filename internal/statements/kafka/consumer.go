package kafka

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/stream"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/view"
)

const (
	// refreshInterval is how often a consumer looks for new partitions, and for gaps behind its readers.
	refreshInterval = 3 * time.Second
	// minimumRefreshInterval lets one refresh restart all the readers that one fault has ended.
	minimumRefreshInterval = 100 * time.Millisecond
	refreshTimeout         = 20 * time.Second
)

// consumer serves one view in one shard, under one version of the catalog.
type consumer struct {
	service  *Service
	input    *view.Input
	view     *schema.Table
	target   *ddl.Table
	progress *viewProgress // Nil on a follower, which only runs the turns that the leader sends.
	cancel   context.CancelFunc
	done     chan struct{} // Closed when run has returned.

	hasClient atomic.Bool // settings and brokers are set.
	settings  ddl.KafkaSettings
	brokers   *brokerClient
	positions *positionStore
	readers   map[partitionKey]*partitionReader
	running   sync.WaitGroup
	wakeup    chan struct{} // A reader has ended.
}

// isCurrent reports whether state changes nothing for the consumer. The move of a stream changes the version of the target.
func (c *consumer) isCurrent(state *ddl.State) bool {
	target := state.FindTableByUUID(c.view.View.TargetUUID)
	return c.input.IsCurrent(state) && target.Definition.Version == c.target.Definition.Version &&
		maps.EqualFunc(target.KafkaTopics, c.target.KafkaTopics, func(a, b ddl.KafkaTopic) bool { return a.ID == b.ID })
}

func (c *consumer) run(ctx context.Context) {
	c.readers, c.wakeup = map[partitionKey]*partitionReader{}, make(chan struct{}, 1)
	defer close(c.done)
	defer func() {
		if c.running.Wait(); c.brokers != nil {
			c.brokers.Close()
		}
	}()
	c.positions = newPositionStore(c)
	c.running.Go(func() { c.positions.run(ctx) })
	for ctx.Err() == nil {
		err, interval := c.createClient(), refreshInterval
		if err == nil && c.progress != nil {
			err = c.refreshReaders(ctx)
		}
		if ctx.Err() == nil && c.progress != nil {
			c.recordRefresh(err)
		}
		if err != nil {
			interval /= 4
		}
		wait.Sleep(ctx, minimumRefreshInterval)
		select {
		case <-c.wakeup:
		case <-time.After(interval):
		case <-ctx.Done():
		}
	}
}

// recordRefresh also gives an error to the partitions whose readers it keeps from starting.
func (c *consumer) recordRefresh(err error) {
	c.progress.recordOutcome(partitionKey{partition: noPartition}, err)
	if err == nil {
		return
	}
	for _, status := range c.progress.listStatuses() {
		key := partitionKey{status.Topic, status.Partition}
		if reader := c.readers[key]; status.Error == "" && (reader == nil || reader.hasEnded.Load()) {
			c.progress.recordOutcome(key, err)
		}
	}
}

func (c *consumer) createClient() (err error) {
	if c.hasClient.Load() {
		return nil
	}
	if c.settings, err = c.input.Table.ParseKafkaSettings(); err == nil {
		c.brokers, err = newBrokerClient(c.settings)
	}
	c.hasClient.Store(err == nil)
	return err
}

// refreshReaders starts a reader for each partition that has none, and has unconsumed offsets in this shard.
func (c *consumer) refreshReaders(ctx context.Context) error {
	callContext, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	topics, err := c.brokers.describeTopics(callContext, c.settings.Topics)
	if err != nil {
		return err
	}
	// These are sampled before the shard is read, whose answer therefore covers them.
	maps.DeleteFunc(c.readers, func(_ partitionKey, reader *partitionReader) bool { return reader.hasEnded.Load() })
	savedOffsets := map[partitionKey]uint64{}
	for key, reader := range c.readers {
		savedOffsets[key] = reader.savedOffset.Load()
	}
	streams, err := c.input.Ingest.ReadStreams(callContext, c.target.Definition, c.service.config.Node.Shard)
	if err != nil {
		return fmt.Errorf("read the offsets of table %s: %w", ddl.GetName(c.target.Definition), err)
	}
	if streams.PauseReason != "" {
		return &pauseError{cause: streams.PauseReason, action: "Run the statement that the description names."}
	}
	partitionCount := 0
	for _, topic := range topics {
		recorded, err := c.findRecordedTopic(callContext, topic)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		c.progress.recordOutcome(partitionKey{topic.name, noPartition}, err)
		partitionCount += len(topic.partitions)
		for index := 0; index < len(topic.partitions) && recorded.ID != ""; index++ {
			c.refreshReader(ctx, topic.partitions[index], recorded, streams, savedOffsets)
		}
	}
	c.progress.setPartitionCount(partitionCount)
	return nil
}

// findRecordedTopic returns what the catalog has recorded of topic. If that is nothing, it records it, which restarts the consumer.
func (c *consumer) findRecordedTopic(ctx context.Context, topic topicMetadata) (ddl.KafkaTopic, error) {
	key := ddl.MakeKafkaTopicKey(c.settings.GroupName, topic.name)
	recorded, isKnown := c.target.KafkaTopics[key]
	switch {
	case topic.err != nil:
		return ddl.KafkaTopic{}, topic.err
	case recorded.ID == topic.id:
		return recorded, nil
	case recorded.ID != "":
		c.progress.removePartitions(topic.name)
		return ddl.KafkaTopic{}, &pauseError{
			cause: fmt.Sprintf("the topic has the ID %s, but had %s: it was deleted and created again, or the brokers are of another cluster. "+
				"Its unread messages are lost, and its new ones can repeat stored ones", topic.id, recorded.ID),
			action: fmt.Sprintf("To read the new topic from its start, run `SYSTEM %s %s FROM %s`.",
				sql.ResetKafkaTopic, sql.QuoteString(recorded.ID), ddl.GetName(c.input.Table.Definition)),
		}
	}
	started, err := c.findStartOffsets(ctx, topic, isKnown)
	if err == nil {
		err = c.input.Catalog.Execute(ctx, &ddl.RecordKafkaTopic{
			TargetUUID: c.target.Definition.UUID, Key: key, Topic: started, IsReset: isKnown,
		}, "")
	}
	return ddl.KafkaTopic{}, err
}

// findStartOffsets returns the offsets that another consumer has committed for the group, or else those of kafka_auto_offset_reset.
// After a reset it returns the starts of the logs.
func (c *consumer) findStartOffsets(ctx context.Context, topic topicMetadata, isReset bool) (started ddl.KafkaTopic, err error) {
	timestamp, committed := earliestOffset, map[int32]position{}
	if !isReset {
		if committed, err = c.brokers.fetchGroupOffsets(ctx, c.settings.GroupName, topic); err != nil {
			return started, err
		}
		if c.settings.StartsAtEnd {
			timestamp = latestOffset
		}
	}
	started.ID = topic.id
	started.StartOffsets, err = c.brokers.listOffsets(ctx, topic.partitions, timestamp)
	for index := range started.StartOffsets {
		commit, isCommitted := committed[int32(index)]
		if isCommitted {
			started.StartOffsets[index] = int64(commit.offset)
		}
		started.StartTags = append(started.StartTags, cmp.Or(commit.tag, convertEpochToTag(topic.partitions[index].leaderEpoch)))
	}
	if !c.positions.canStore() {
		started.StartTags = nil
	}
	return started, err
}

// getStart returns the position at which a partition of topic begins to be read.
func getStart(topic ddl.KafkaTopic, partition int32) (start position) {
	if int(partition) < len(topic.StartOffsets) {
		start.offset = uint64(topic.StartOffsets[partition])
	}
	if int(partition) < len(topic.StartTags) {
		start.tag = topic.StartTags[partition]
	}
	return start
}

func (c *consumer) refreshReader(ctx context.Context, partition partitionMetadata, topic ddl.KafkaTopic, streams *stream.View, savedOffsets map[partitionKey]uint64) {
	name := ddl.MakeKafkaStreamName(ddl.MakeKafkaTopicKey(c.settings.GroupName, partition.topic), topic.ID, partition.partition)
	start, skippedTo := getStart(topic, partition.partition), stream.GetPlacement(c.target.Definition.GetStreamCatalog(), name).SkippedTo
	var gap schema.OffsetRange
	for _, gap = range streams.ListGaps(name) {
		// A start that was recorded again must not hide a gap that follows stored offsets.
		if gap.From == skippedTo && !streams.HasConsumedBefore(name, gap.From) && !streams.IsPartialBatch(name, gap) {
			gap.From = max(gap.From, start.offset)
		}
		if !gap.IsEmpty() {
			break
		}
	}
	if reader := c.readers[partition.partitionKey]; reader != nil {
		if !gap.IsEmpty() && gap.From < savedOffsets[partition.partitionKey] { // A forced restore has given up saved batches.
			reader.cancel()
		}
		return
	}
	if gap.IsEmpty() {
		c.progress.removePartition(partition.partitionKey)
		return
	}
	reader := &partitionReader{
		consumer: c, progress: c.progress, partition: partition, gap: schema.StreamRange{Name: name, OffsetRange: gap}, start: start, isSkipped: skippedTo >= gap.From,
	}
	if !reader.isSkipped {
		reader.stored.offset, reader.stored.tag = streams.FindTag(name, gap.From)
	}
	reader.isPartialBatch = streams.IsPartialBatch(name, gap)
	reader.savedOffset.Store(gap.From)
	ctx, reader.cancel = context.WithCancel(ctx)
	c.readers[partition.partitionKey] = reader
	c.running.Go(func() {
		defer wait.Wake(c.wakeup)
		defer reader.hasEnded.Store(true)
		defer reader.cancel()
		reader.run(ctx)
	})
}
