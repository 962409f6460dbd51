package kafka

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

const (
	// requestTimeout bounds the retries of one request. A later attempt reports its own error.
	requestTimeout = 5 * time.Second
	// maximumBatchBytes bounds one batch of a producer, after decompression. A broker's default limit is 1 MiB before it.
	maximumBatchBytes = 128 << 20
	readCommitted     = 1
	// The special timestamps of ListOffsets.
	latestOffset   int64 = -1
	earliestOffset int64 = -2
)

// brokerClient sends requests to one Kafka cluster. It is safe for concurrent use.
type brokerClient struct {
	*kgo.Client
	decompressor kgo.Decompressor
	buffers      *bufferPool // Of decompressor.
}

func newBrokerClient(settings ddl.KafkaSettings) (*brokerClient, error) {
	buffers := &bufferPool{}
	options := []kgo.Opt{
		kgo.SeedBrokers(settings.Brokers...), kgo.ClientID(settings.ClientID), kgo.RetryTimeout(requestTimeout), kgo.RequestRetries(2),
		kgo.MaxDecompressBatchBytes(maximumBatchBytes), kgo.DisableClientMetrics(), kgo.WithPools(buffers),
	}
	if settings.UsesTLS {
		config, err := loadTLSConfig(settings)
		if err != nil {
			return nil, err
		}
		options = append(options, kgo.DialTLSConfig(config))
	}
	switch user, password := settings.SASLUser, settings.SASLPassword; settings.SASLMechanism {
	case ddl.SASLPlain:
		options = append(options, kgo.SASL(plain.Auth{User: user, Pass: password}.AsMechanism()))
	case ddl.SASLScram256:
		options = append(options, kgo.SASL(scram.Auth{User: user, Pass: password}.AsSha256Mechanism()))
	case ddl.SASLScram512:
		options = append(options, kgo.SASL(scram.Auth{User: user, Pass: password}.AsSha512Mechanism()))
	}
	client, err := kgo.NewClient(options...)
	if err != nil {
		return nil, err
	}
	return &brokerClient{client, client.OptValue(kgo.WithDecompressor).(kgo.Decompressor), buffers}, nil
}

// loadTLSConfig reads the client's certificate for each connection, so a renewed one needs no restart.
func loadTLSConfig(settings ddl.KafkaSettings) (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if settings.CAFile != "" {
		authorities, err := os.ReadFile(settings.CAFile)
		if err != nil {
			return nil, fmt.Errorf("kafka_ssl_ca_location: %w", err)
		}
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(authorities) {
			return nil, fmt.Errorf("kafka_ssl_ca_location: %s has no PEM certificate", settings.CAFile)
		}
	}
	if settings.CertificateFile != "" {
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			certificate, err := tls.LoadX509KeyPair(settings.CertificateFile, settings.KeyFile)
			return &certificate, err
		}
	}
	return config, nil
}

// noPartition stands for a whole topic in a partitionKey, or for the whole consumer if there is no topic either.
const noPartition = -1

type partitionKey struct {
	topic     string
	partition int32
}

type partitionMetadata struct {
	partitionKey
	topicID             [16]byte
	leader, leaderEpoch int32
}

type topicMetadata struct {
	name, id   string
	partitions []partitionMetadata // By number.
	err        error
}

// formatTopicID spells an ID as Kafka's tools do.
func formatTopicID(id [16]byte) string { return base64.RawURLEncoding.EncodeToString(id[:]) }

var errOldBroker = errors.New("the broker does not identify topics by ID, so a topic that was created again would go unnoticed; use Kafka 3.1 or later")

func (c *brokerClient) describeTopics(ctx context.Context, names []string) ([]topicMetadata, error) {
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = column.MapSlice(names, func(name string) kmsg.MetadataRequestTopic { return kmsg.MetadataRequestTopic{Topic: &name} })
	response, err := request.RequestWith(ctx, c)
	if err != nil {
		return nil, fmt.Errorf("ask the brokers for the topics: %w", err)
	}
	return column.MapSlice(names, func(name string) topicMetadata {
		index := slices.IndexFunc(response.Topics, func(t kmsg.MetadataResponseTopic) bool { return t.Topic != nil && *t.Topic == name })
		if index < 0 {
			return topicMetadata{name: name, err: kerr.UnknownTopicOrPartition}
		}
		described := response.Topics[index]
		topic := topicMetadata{name: name, id: formatTopicID(described.TopicID), err: kerr.ErrorForCode(described.ErrorCode)}
		if topic.err == nil && described.TopicID == [16]byte{} {
			topic.err = errOldBroker
		}
		slices.SortFunc(described.Partitions, func(a, b kmsg.MetadataResponseTopicPartition) int { return int(a.Partition - b.Partition) })
		for number, partition := range described.Partitions {
			if int(partition.Partition) != number {
				topic.err = fmt.Errorf("the broker does not list partition %d", number)
			}
			topic.partitions = append(topic.partitions, partitionMetadata{partitionKey{name, partition.Partition}, described.TopicID, partition.Leader, partition.LeaderEpoch})
		}
		return topic
	}), nil
}

// listOffsets returns the offset at position for each of partitions, which are of one topic.
func (c *brokerClient) listOffsets(ctx context.Context, partitions []partitionMetadata, position int64) ([]int64, error) {
	request, indexes := kmsg.NewPtrListOffsetsRequest(), map[int32]int{}
	request.IsolationLevel, request.Topics = readCommitted, []kmsg.ListOffsetsRequestTopic{{}}
	for index, partition := range partitions {
		requested := kmsg.NewListOffsetsRequestTopicPartition()
		requested.Partition, requested.Timestamp, indexes[partition.partition] = partition.partition, position, index
		request.Topics[0].Topic, request.Topics[0].Partitions = partition.topic, append(request.Topics[0].Partitions, requested)
	}
	response, err := request.RequestWith(ctx, c)
	if err != nil {
		return nil, fmt.Errorf("list the offsets: %w", err)
	}
	offsets := slices.Repeat([]int64{-1}, len(partitions))
	for _, topic := range response.Topics {
		for _, listed := range topic.Partitions {
			if err := kerr.ErrorForCode(listed.ErrorCode); err != nil {
				return nil, fmt.Errorf("list the offsets of partition %d: %w", listed.Partition, err)
			}
			offsets[indexes[listed.Partition]] = listed.Offset
		}
	}
	if index := slices.IndexFunc(offsets, func(offset int64) bool { return offset < 0 }); index >= 0 {
		return nil, fmt.Errorf("the broker lists no offset of partition %d", partitions[index].partition)
	}
	return offsets, nil
}

// fetchGroupOffsets returns the offsets that the group has committed in Kafka, by partition.
func (c *brokerClient) fetchGroupOffsets(ctx context.Context, groupName string, topic topicMetadata) (map[int32]position, error) {
	request := kmsg.NewPtrOffsetFetchRequest()
	request.Group, request.RequireStable = groupName, true
	request.Topics = []kmsg.OffsetFetchRequestTopic{{Topic: topic.name, Partitions: column.MapSlice(topic.partitions, func(p partitionMetadata) int32 { return p.partition })}}
	response, err := request.RequestWith(ctx, c)
	if err == nil {
		err = kerr.ErrorForCode(response.ErrorCode)
	}
	offsets := map[int32]position{}
	for index := 0; err == nil && index < len(response.Topics); index++ {
		for _, fetched := range response.Topics[index].Partitions {
			if err = errors.Join(err, kerr.ErrorForCode(fetched.ErrorCode)); fetched.Offset >= 0 {
				offsets[fetched.Partition] = position{uint64(fetched.Offset), convertEpochToTag(fetched.LeaderEpoch)}
			}
		}
	}
	if err != nil && !errors.Is(err, kerr.GroupIDNotFound) {
		return nil, fmt.Errorf("read the offsets of the group %q: %w", groupName, err)
	}
	return offsets, nil
}

// findEpochEnd returns the greatest epoch of the leader's log that is at most epoch, and the offset at which it ends. Without a tag, the broker cannot tell.
func (c *brokerClient) findEpochEnd(ctx context.Context, partition partitionMetadata, epoch int32) (position, error) {
	request := kmsg.NewPtrOffsetForLeaderEpochRequest()
	request.ReplicaID, request.Topics = -1, []kmsg.OffsetForLeaderEpochRequestTopic{{
		Topic:      partition.topic,
		Partitions: []kmsg.OffsetForLeaderEpochRequestTopicPartition{{Partition: partition.partition, CurrentLeaderEpoch: partition.leaderEpoch, LeaderEpoch: epoch}},
	}}
	response, err := request.RequestWith(ctx, c.Broker(int(partition.leader)))
	if err == nil && (len(response.Topics) != 1 || len(response.Topics[0].Partitions) != 1) {
		err = errOtherPartitions
	}
	if err == nil {
		err = kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
	}
	if err == nil && epoch > partition.leaderEpoch {
		err = fmt.Errorf("the leader has the epoch %d, but a stored message had %d, so Kafka has been restored from an older state", partition.leaderEpoch, epoch)
	}
	if err != nil {
		return position{}, fmt.Errorf("check the log of broker %d: %w", partition.leader, err)
	}
	end := response.Topics[0].Partitions[0]
	if end.EndOffset < 0 {
		return position{}, nil
	}
	return position{uint64(end.EndOffset), convertEpochToTag(end.LeaderEpoch)}, nil
}

var errOtherPartitions = errors.New("the response is not about the one requested partition")
