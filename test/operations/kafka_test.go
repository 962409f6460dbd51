package operations

import (
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/kafkaload"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/node/server/admin"
)

// startBroker returns a broker with the topic messages of two partitions. The caller closes the producer.
func (f *fixture) startBroker() (*kafkaload.Broker, *kafkaload.Producer) {
	broker, err := kafkaload.StartBroker()
	require.NoError(f.t, err)
	f.t.Cleanup(broker.Close)
	require.NoError(f.t, broker.CreateTopic("messages", 2, nil))
	producer, err := kafkaload.NewProducer(broker.ListenAddrs(), "messages")
	require.NoError(f.t, err)
	return broker, producer
}

// startKafkaView creates the view ads.messages over a topic of two partitions, and waits until one is current and the other paused.
func (f *fixture) startKafkaView() {
	broker, producer := f.startBroker()
	defer producer.Close()
	require.NoError(f.t, producer.Send(f.t.Context(), 1, kafkaload.Plain, []byte("<img src=x>")))
	for _, statement := range []string{
		fmt.Sprintf("CREATE TABLE IF NOT EXISTS ads.queue (id UInt64) ENGINE = Kafka('%s', 'messages', 'readers', 'CSV')", broker.ListenAddrs()[0]),
		"CREATE MATERIALIZED VIEW IF NOT EXISTS ads.messages ORDER BY id AS SELECT id FROM ads.queue",
	} {
		f.Nodes[0].MustExecuteWithRetries(f.t, client.Request{Query: statement})
	}
	f.waitForStatus("one partition is paused", func(status admin.ClusterStatus) bool {
		return slices.ContainsFunc(status.Kafka, func(view admin.KafkaStatus) bool { return view.States == "1 of 2 current, 1 paused" })
	})
}
