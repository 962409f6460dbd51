package kafka

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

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
	startOffsets, err := c.findStartOffsets(ctx, topic, isKnown)
	if err == nil {
		err = c.input.Catalog.Execute(ctx, &ddl.RecordKafkaTopic{
			TargetUUID: c.target.Definition.UUID, Key: key, Topic: ddl.KafkaTopic{ID: topic.id, StartOffsets: startOffsets}, IsReset: isKnown,
		}, "")
	}
	return ddl.KafkaTopic{}, err
}

// findStartOffsets returns the offsets that another consumer has committed for the group, or else those of kafka_auto_offset_reset.
func (c *consumer) findStartOffsets(ctx context.Context, topic topicMetadata, isReset bool) ([]int64, error) {
	if isReset {
		return c.brokers.listOffsets(ctx, topic.partitions, earliestOffset)
	}
	position := earliestOffset
	if c.settings.StartsAtEnd {
		position = latestOffset
	}
	offsets, listError := c.brokers.listOffsets(ctx, topic.partitions, position)
	committed, groupError := c.brokers.fetchGroupOffsets(ctx, c.settings.GroupName, topic)
	for index := range offsets {
		if offset, isCommitted := committed[int32(index)]; isCommitted {
			offsets[index] = offset
		}
	}
	return offsets, errors.Join(listError, groupError)
}

// makeStreamName must never change. It ends with the partition, so that the partitions of a topic take the shards in turn.
func makeStreamName(groupName string, partition partitionMetadata) string {
	return fmt.Sprintf("kafka/%.150s/%s/%016x/%d", partition.topic, formatTopicID(partition.topicID),
		xxh3.HashString(ddl.MakeKafkaTopicKey(groupName, partition.topic)), partition.partition)
}

func (c *consumer) refreshReader(ctx context.Context, partition partitionMetadata, topic ddl.KafkaTopic, streams *stream.View, savedOffsets map[partitionKey]uint64) {
	name, startOffset := makeStreamName(c.settings.GroupName, partition), uint64(0)
	if int(partition.partition) < len(topic.StartOffsets) {
		startOffset = uint64(topic.StartOffsets[partition.partition])
	}
	var gap schema.OffsetRange
	for _, candidate := range streams.ListGaps(name) {
		if gap = candidate; gap.From == 0 && !streams.IsPartialBatch(name, gap) { // A later gap follows stored offsets. A start that was recorded again must not hide it.
			gap.From = startOffset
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
	reader := &partitionReader{consumer: c, progress: c.progress, partition: partition, gap: schema.StreamRange{Name: name, OffsetRange: gap}}
	if stream.GetPlacement(c.target.Definition.GetStreamCatalog(), name).SkippedTo < gap.From { // SKIP STREAM accepts a truncation.
		reader.gap.Tag = streams.GetTag(name, gap.From)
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
