package ingest_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/ClickHouse/ch-go"
	"github.com/ClickHouse/ch-go/proto"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/httpwire"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/identity"
)

const (
	// relayedRowCount rows of makePayloads are a backfill by themselves, compressed or not, and small enough for a relay.
	relayedRowCount = 3400
	relayTable      = "(id UInt64, payload String, origin String MATERIALIZED concat(currentUser(), '@', hostName())) ENGINE = MergeTree ORDER BY id"
	answeredRelays  = `lodestone_relayed_inserts_total{outcome="answered"}`
)

// makePayloads returns the same random strings of 1,000 bytes in each call.
func makePayloads(rowCount int) []string {
	source, payloads, data := rand.NewChaCha8([32]byte{}), make([]string, rowCount), make([]byte, 750)
	for index := range payloads {
		_, _ = source.Read(data) // It cannot fail.
		payloads[index] = base64.StdEncoding.EncodeToString(data)
	}
	return payloads
}

func formatPayloads(rowCount int) string {
	var text strings.Builder
	for index, payload := range makePayloads(rowCount) {
		fmt.Fprintf(&text, "%d\t%s\n", index, payload)
	}
	return text.String()
}

// readMetric returns 0 for a series that does not exist yet.
func readMetric(t *testing.T, node *clustertest.Node, series string) float64 {
	t.Helper()
	response, err := node.Client.Send(t.Context(), http.MethodGet, "/metrics", nil, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (.*)$`).FindSubmatch(text)
	if match == nil {
		return 0
	}
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(t, err)
	return value
}

// makeSecondShardToken returns a new token that selects shard 2 of 2.
func makeSecondShardToken() string {
	for {
		if token := fmt.Sprint(rand.Uint64()); identity.SelectShard(identity.MakeTokenID(token), 2) == 2 {
			return token
		}
	}
}

// rowSender inserts rowCount rows of makePayloads into table t.
type rowSender func(token string, rowCount int) error

// newHTTPSender returns a sender whose request is what encode makes of the statement and its data. It keeps one connection.
func newHTTPSender(t *testing.T, node *clustertest.Node, encode func(values url.Values, header http.Header, statement, data string) io.Reader) rowSender {
	connection := node.ConnectAs(t, "loader").Client
	return func(token string, rowCount int) error {
		values, header := url.Values{"insert_deduplication_token": {token}}, http.Header{}
		body := encode(values, header, "INSERT INTO t FORMAT TSV\n", formatPayloads(rowCount))
		response, err := connection.Send(t.Context(), http.MethodPost, "/?"+values.Encode(), header, body)
		if err != nil {
			return err
		}
		if summary := response.Header.Get(httpwire.HeaderSummary); !strings.Contains(summary, fmt.Sprintf(`"written_rows":"%d"`, rowCount)) {
			t.Errorf("summary %s, expected %d written rows", summary, rowCount)
		}
		return response.Body.Close()
	}
}

// newNativeSender returns a sender that divides the rows into blocks of 1,000.
func newNativeSender(t *testing.T, node *clustertest.Node, compression ch.Compression) rowSender {
	var connection *ch.Client
	return func(token string, rowCount int) (err error) {
		if connection == nil || connection.IsClosed() {
			connection, err = ch.Dial(t.Context(), ch.Options{Address: node.NativeAddress, User: "loader", Compression: compression, ReadTimeout: ch.NoTimeout})
			require.NoError(t, err)
			t.Cleanup(func() { _ = connection.Close() })
		}
		var ids proto.ColUInt64
		var values proto.ColStr
		payloads, sentCount := makePayloads(rowCount), 0
		err = connection.Do(t.Context(), ch.Query{
			Body: "INSERT INTO t VALUES", Input: proto.Input{{Name: "id", Data: &ids}, {Name: "payload", Data: &values}},
			Settings: []ch.Setting{{Key: "insert_deduplication_token", Value: token}},
			OnInput: func(context.Context) error {
				ids.Reset()
				for values.Reset(); len(ids) < 1000 && sentCount < rowCount; sentCount++ {
					ids.Append(uint64(sentCount))
					values.Append(payloads[sentCount])
				}
				if len(ids) == 0 {
					return io.EOF
				}
				return nil
			},
		})
		if exception, isException := ch.AsException(err); isException {
			return errcode.New(errcode.Code(exception.Code), "%w", err)
		}
		return err
	}
}

func sendWithRetries(t *testing.T, send rowSender, token string, rowCount int) {
	t.Helper()
	clustertest.WaitUntil(t, "the insert is saved", func() error {
		err := send(token, rowCount)
		if err != nil && !errcode.IsRetryable(err) {
			t.Fatal(err)
		}
		return err
	})
}

func TestRelayedInsertEqualsDirectOne(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{Shards: 2, Coordinators: 1}).Nodes
	origin, replica := nodes[0], nodes[3]
	for name, newSender := range map[string]func(*testing.T, *clustertest.Node) rowSender{
		"frames": func(t *testing.T, node *clustertest.Node) rowSender {
			return newHTTPSender(t, node, func(values url.Values, _ http.Header, statement, data string) io.Reader {
				values["query"], values["decompress"] = []string{statement}, []string{"1"}
				return strings.NewReader(compressFrames(data))
			})
		},
		"statement in a stream": func(t *testing.T, node *clustertest.Node) rowSender {
			return newHTTPSender(t, node, func(_ url.Values, _ http.Header, statement, data string) io.Reader {
				return io.MultiReader(strings.NewReader(statement + data))
			})
		},
		"statement in a gzip stream": func(t *testing.T, node *clustertest.Node) rowSender {
			return newHTTPSender(t, node, func(_ url.Values, header http.Header, statement, data string) io.Reader {
				header.Set("Content-Encoding", "gzip")
				return io.MultiReader(strings.NewReader(compressGzip(statement + data)))
			})
		},
		"native": func(t *testing.T, node *clustertest.Node) rowSender {
			return newNativeSender(t, node, ch.CompressionDisabled)
		},
		"native with LZ4": func(t *testing.T, node *clustertest.Node) rowSender {
			return newNativeSender(t, node, ch.CompressionLZ4)
		},
	} {
		t.Run(name, func(t *testing.T) {
			replaceTable(t, origin, relayTable)
			checkRelayedInserts(t, origin, newSender(t, origin), newSender(t, replica))
		})
	}

	request := client.Request{Query: "INSERT INTO t FORMAT TSV", Token: makeSecondShardToken(), Data: []byte(formatPayloads(relayedRowCount))}
	readOnly := request
	readOnly.Settings = map[string]string{"readonly": "1"}
	if _, err := origin.Execute(t, readOnly); !errcode.Is(err, errcode.Readonly) {
		t.Errorf("a read-only session: error %v, expected code %d", err, errcode.Readonly)
	}
	replica.MustExecuteWithRetries(t, request)
	clustertest.WaitUntil(t, "a relayed repeat is marked", func() error {
		if result, err := origin.Execute(t, request); err != nil || !result.Duplicate {
			return fmt.Errorf("duplicate %v and error %w", result.Duplicate, err)
		}
		return nil
	})
	request.Token, request.Data = makeSecondShardToken(), append([]byte("1\ta\nx\tb\n"), request.Data...)
	if _, err := origin.ExecuteWithRetries(t, request); err == nil || !strings.Contains(err.Error(), "row 2") {
		t.Errorf("bad data: error %v, expected one that names row 2", err)
	}
}

func TestBatchOfStreamIsRelayed(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{Shards: 2, Coordinators: 1}).Nodes
	replaceTable(t, nodes[0], relayTable)
	data, batchCount := []byte(formatPayloads(relayedRowCount)), 0
	makeRequest := func(index int) client.Request {
		return client.Request{Query: "INSERT INTO t FORMAT TSV", Data: data, Settings: map[string]string{
			"insert_stream": "events", "insert_stream_from": fmt.Sprint(index * relayedRowCount), "insert_stream_to": fmt.Sprint((index + 1) * relayedRowCount),
		}}
	}
	clustertest.WaitUntil(t, "a replica answers a relay", func() error {
		origin := nodes[batchCount%2*3] // One of the two is outside the shard of the stream.
		origin.MustExecuteWithRetries(t, makeRequest(batchCount))
		if batchCount++; readMetric(t, origin, answeredRelays) == 0 {
			return fmt.Errorf("none of %d batches was relayed", batchCount)
		}
		return nil
	})
	for _, origin := range []*clustertest.Node{nodes[0], nodes[3]} {
		origin.MustExecuteWithRetries(t, makeRequest(batchCount-1))
		blank := makeRequest(batchCount)
		blank.Query, blank.Data = "INSERT INTO t FORMAT JSONEachRow", bytes.Repeat([]byte{' '}, len(data))
		if _, err := origin.ExecuteWithRetries(t, blank); !errcode.Is(err, errcode.NoDataToInsert) {
			t.Errorf("a batch of white space through %s: error %v, expected code %d", origin.Name, err, errcode.NoDataToInsert)
		}
	}
	nodes[0].WaitForResult(t, "SELECT count() FROM t", fmt.Sprint(batchCount*relayedRowCount))
}

// checkRelayedInserts sends rows to origin until a replica has answered a relay. sendDirectly reaches that shard without one.
func checkRelayedInserts(t *testing.T, origin *clustertest.Node, send, sendDirectly rowSender) {
	var token string
	var rowCounts []int
	sendNew := func(rowCount int) {
		token, rowCounts = makeSecondShardToken(), append(rowCounts, rowCount)
		sendWithRetries(t, send, token, rowCount)
	}
	previousCount := readMetric(t, origin, answeredRelays)
	clustertest.WaitUntil(t, "a replica answers a relay", func() error {
		if sendNew(relayedRowCount); readMetric(t, origin, answeredRelays) == previousCount {
			return fmt.Errorf("none of %d inserts was relayed", len(rowCounts))
		}
		return nil
	})
	sendWithRetries(t, sendDirectly, token, relayedRowCount)
	clustertest.WaitUntil(t, "other rows under the token are refused", func() error {
		if err := send(token, relayedRowCount-1); err == nil || !strings.Contains(err.Error(), "already used") {
			return fmt.Errorf("error %w, expected a conflict", err)
		}
		return nil
	})
	// The size of a stream is predicted from the previous one, so these are collected for a relay, and then read again.
	for _, rowCount := range []int{2 * relayedRowCount, relayedRowCount, 10} {
		sendNew(rowCount)
	}
	var totalCount, idSum int
	for _, rowCount := range rowCounts {
		totalCount, idSum = totalCount+rowCount, idSum+rowCount*(rowCount-1)/2
	}
	origin.WaitForResult(t, "SELECT count(), sum(id), uniqExact(id, payload), groupUniqArray(origin) FROM t",
		fmt.Sprintf("%d\t%d\t%d\t['loader@%s']", totalCount, idSum, 2*relayedRowCount, origin.Name))
}

// The replica that has taken a relayed insert freezes before its commit, and resumes after a drop.
func TestLostRelayIsSavedOnceAndNotAfterDrop(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2, Coordinators: 1})
	origin, replicas := cluster.Nodes[0], cluster.Nodes[3:]
	replaceTable(t, origin, relayTable)
	request := client.Request{Query: "INSERT INTO t FORMAT TSV", Token: makeSecondShardToken(), Data: []byte(formatPayloads(relayedRowCount))}
	require.NoError(t, cluster.Coordinators[0].Pause())
	insertErrors := make(chan error, 1)
	go func() {
		_, err := origin.ExecuteWithRetries(t, request)
		insertErrors <- err
	}()
	var frozen *clustertest.Node
	clustertest.WaitUntil(t, "a replica has the input", func() error {
		for _, frozen = range replicas {
			if readMetric(t, frozen, `lodestone_scheduler_slot_seconds_total{class="live"}`)+readMetric(t, frozen, `lodestone_scheduler_slot_seconds_total{class="bulk"}`) > 0 {
				return nil
			}
		}
		return fmt.Errorf("none of %d replicas has decoded it", len(replicas))
	})
	pauseNode(t, frozen)
	require.NoError(t, cluster.Coordinators[0].Resume())
	require.NoError(t, <-insertErrors)
	origin.WaitForResult(t, "SELECT count() FROM t", fmt.Sprint(relayedRowCount))
	origin.MustExecuteWithRetries(t, client.Request{Query: "ALTER TABLE t DROP PARTITION tuple()"})

	require.NoError(t, frozen.Resume())
	frozen.MustExecuteWithRetries(t, client.Request{Query: "INSERT INTO t VALUES (1, 'a')", Token: makeSecondShardToken()})
	require.NoError(t, frozen.Terminate()) // It waits for the handlers of its peers.
	origin.WaitForResult(t, "SELECT count() FROM t", "1")
}
