// Package kafka tests the Kafka engine on real clusters. The broker is kfake, in the process of the test.
package kafka

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/kafkaload"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/node/server/admin"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const consumers = "clusterAllReplicas('{cluster}', system.kafka_consumers)"

// fixture is a cluster and a broker.
type fixture struct {
	*clustertest.Cluster
	t      *testing.T
	broker *kafkaload.Broker
	node   *clustertest.Node // Takes the statements.
}

func startFixture(t *testing.T, options localcluster.Options, brokerOptions ...kfake.Opt) *fixture {
	t.Helper()
	broker, err := kafkaload.StartBroker(brokerOptions...)
	require.NoError(t, err)
	t.Cleanup(broker.Close)
	options.NodeCores = 2
	cluster := clustertest.Start(t, options)
	return &fixture{Cluster: cluster, t: t, broker: broker, node: cluster.Nodes[0]}
}

func (f *fixture) run(statements ...string) {
	f.t.Helper()
	for _, statement := range statements {
		f.query(statement)
	}
}

func (f *fixture) query(statement string) string {
	f.t.Helper()
	return f.node.MustExecuteWithRetries(f.t, client.Request{Query: statement}).Text()
}

// waitFor compares tabs as spaces, and line breaks as commas.
func (f *fixture) waitFor(query, expected string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, query, func() error {
		result, err := f.node.Execute(f.t, client.Request{Query: query})
		if actual := strings.NewReplacer("\t", " ", "\n", ", ").Replace(result.Text()); err == nil && actual != expected {
			states, _ := f.node.Execute(f.t, client.Request{Query: "SELECT view, partition_id, state, current_offset, lag, last_exception FROM " + consumers})
			return fmt.Errorf("result %q, expected %q; the consumers are\n%s", actual, expected, states.Body)
		}
		return err
	})
}

func (f *fixture) readPath(path string, node *clustertest.Node) string {
	f.t.Helper()
	response, err := node.Client.Send(f.t.Context(), http.MethodGet, path, nil, nil)
	require.NoError(f.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return string(body)
}

// waitForPause returns the one problem of the status, once it has expectedText.
func (f *fixture) waitForPause(expectedText string) (problem admin.Problem) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, "the status names "+expectedText, func() error {
		var status admin.ClusterStatus
		require.NoError(f.t, json.Unmarshal([]byte(f.readPath(admin.StatusPath, f.node)), &status))
		if len(status.Problems) != 1 || !strings.Contains(status.Problems[0].Description, expectedText) {
			return fmt.Errorf("problems %+v", status.Problems)
		}
		problem = status.Problems[0]
		return nil
	})
	return problem
}

// followAdvice runs the statement that the status advises for the pause with expectedText.
func (f *fixture) followAdvice(expectedText string) {
	f.t.Helper()
	f.run(strings.Split(f.waitForPause(expectedText).Action, "`")[1])
}

// listByRole returns the leader of table in shard 1, and then its followers.
func (f *fixture) listByRole(table string) []*clustertest.Node {
	f.t.Helper()
	replicas, index := f.Nodes[:3], -1
	clustertest.WaitUntil(f.t, "the table has a leader", func() error {
		if index = slices.IndexFunc(replicas, func(node *clustertest.Node) bool {
			result, _ := node.Execute(f.t, client.Request{Query: "SELECT is_leader FROM system.replicas WHERE table = '" + table + "'"})
			return result.Text() == "1"
		}); index < 0 {
			return fmt.Errorf("no replica leads %s", table)
		}
		return nil
	})
	return slices.Concat(replicas[index:], replicas[:index])
}

// topic has a producer. Its numbered messages are JSON objects with an id from 1.
type topic struct {
	*kafkaload.Producer
	f      *fixture
	name   string
	lastID atomic.Uint64
}

func (f *fixture) createTopic(name string, partitionCount int, configs map[string]string, options ...kgo.Opt) *topic {
	f.t.Helper()
	require.NoError(f.t, f.broker.CreateTopic(name, int32(partitionCount), configs))
	producer, err := kafkaload.NewProducer(f.broker.ListenAddrs(), name, options...)
	require.NoError(f.t, err)
	f.t.Cleanup(producer.Close)
	return &topic{Producer: producer, f: f, name: name}
}

// buildCreateQueue returns the statement that creates the Kafka table <name>_queue. settings can override the format.
func (p *topic) buildCreateQueue(columns string, settings ...string) string {
	return fmt.Sprintf("CREATE TABLE IF NOT EXISTS %[1]s_queue (%[2]s) ENGINE = Kafka SETTINGS kafka_broker_list = '%[3]s', kafka_topic_list = '%[1]s', "+
		"kafka_group_name = 'test', kafka_format = 'JSONEachRow', %[4]s", p.name, columns, strings.Join(p.f.broker.ListenAddrs(), ","),
		strings.Join(append(settings, "kafka_flush_interval_ms = 50"), ", "))
}

// consumeIDs stores the ids of the topic in a table of its name.
func (p *topic) consumeIDs(settings ...string) {
	p.f.t.Helper()
	p.f.run(p.buildCreateQueue("id UInt64", settings...), fmt.Sprintf("CREATE TABLE IF NOT EXISTS %s (id UInt64) PARTITION BY id %% 2 ORDER BY id", p.name),
		fmt.Sprintf("CREATE MATERIALIZED VIEW IF NOT EXISTS %[1]s_view TO %[1]s AS SELECT id FROM %[1]s_queue", p.name))
}

func (p *topic) send(partition int, messages ...string) {
	p.f.t.Helper()
	require.NoError(p.f.t, p.Send(p.f.t.Context(), partition, kafkaload.Plain, column.MapSlice(messages, func(text string) []byte { return []byte(text) })...))
}

// sendNumbered sends count messages with new ids. Aborted ones have the id 0. Any goroutine can call it.
func (p *topic) sendNumbered(partition, count int, delivery kafkaload.Delivery) {
	messages := make([][]byte, count)
	for index := range messages {
		if messages[index] = []byte(`{"id":0}`); delivery != kafkaload.Aborted {
			messages[index] = fmt.Appendf(nil, `{"id":%d}`, p.lastID.Add(1))
		}
	}
	if err := p.Send(p.f.t.Context(), partition, delivery, messages...); err != nil {
		p.f.t.Errorf("produce to partition %d of %s: %v", partition, p.name, err)
	}
}

// waitForAllIDs waits until no lag is left, and the table has each id once.
func (p *topic) waitForAllIDs() {
	p.f.t.Helper()
	count := p.lastID.Load()
	p.f.waitFor(fmt.Sprintf("SELECT count(), uniqExact(id), min(id), max(id) FROM %s", p.name), fmt.Sprintf("%[1]d %[1]d 1 %[1]d", count))
	p.f.waitFor(fmt.Sprintf("SELECT DISTINCT state, lag, seconds_to_current FROM %s WHERE topic = '%s'", consumers, p.name), "current 0 0")
	p.f.waitFor("SELECT count() FROM "+p.name, fmt.Sprint(count))
}
