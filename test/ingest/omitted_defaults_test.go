package ingest_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/ClickHouse/ch-go"
	"github.com/ClickHouse/ch-go/proto"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// makeNumberedInserts returns one request for each of enough numbers to select both of two shards.
func makeNumberedInserts(template string) []client.Request {
	requests := make([]client.Request, 6)
	for id := range requests {
		requests[id].Query = fmt.Sprintf(template, id)
	}
	return requests
}

func checkNewInserts(t *testing.T, node *clustertest.Node, requests []client.Request) {
	t.Helper()
	for _, request := range requests {
		if node.MustExecuteWithRetries(t, request).Duplicate {
			t.Fatalf("%s is a duplicate, expected a new insert", request.Query)
		}
	}
}

func TestEqualInsertsOfTwoUsersKeepTheirDefaults(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes
	for name, c := range map[string]struct{ definition, insert string }{
		"omitted":      {"DEFAULT currentUser()", `FORMAT JSONEachRow {"id":%d} {"id":9,"author":"x"}`},
		"unlisted":     {"DEFAULT concat(currentUser(), hostName())", "(id) VALUES (%d)"},
		"materialized": {"MATERIALIZED concat(currentUser(), toString(rand64()))", "VALUES (%d)"},
		"selected":     {"DEFAULT currentUser()", "(id) SELECT %d AS id ORDER BY ALL"},
		"positional":   {"DEFAULT currentUser()", "FORMAT CSV\n,%d"},
	} {
		t.Run(name, func(t *testing.T) {
			replaceTable(t, nodes[0], "(author String "+c.definition+", id UInt8) ORDER BY id")
			requests := makeNumberedInserts("INSERT INTO t " + c.insert)
			for _, user := range []string{"first", "default", "second"} {
				checkNewInserts(t, nodes[0].ConnectAs(t, user), requests)
				checkDuplicates(t, nodes[4].ConnectAs(t, user), requests)
			}
			nodes[0].Query(t, "ALTER TABLE t DROP COLUMN author")
			checkDuplicates(t, nodes[0].ConnectAs(t, "second"), requests)
		})
	}
	replaceTable(t, nodes[0], "(id UInt8, author String DEFAULT currentUser(), host String DEFAULT hostName()) ORDER BY id")
	requests := makeNumberedInserts(`INSERT INTO t FORMAT JSONEachRow {"id":%d,"author":"supplied"}`)
	checkNewInserts(t, nodes[0].ConnectAs(t, "first"), requests)
	checkDuplicates(t, nodes[4].ConnectAs(t, "second"), requests)
}

func TestOmittedDefaultCountsIfItDerivesFromUnlistedColumn(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes
	const row = ` FORMAT JSONEachRow {"id":%d}`
	for name, c := range map[string]struct {
		columns, insert string
		isRetry         bool
	}{
		"time":           {"s DateTime64(9) MATERIALIZED now64(9), d String DEFAULT toString(s)", row, false},
		"indirect":       {"s UInt64 DEFAULT rand64(), m UInt64 DEFAULT s, d UInt64 DEFAULT m", "(id, d)" + row + `{"d":1}`, false},
		"equal value":    {"s DateTime64(9) MATERIALIZED now64(9), d UInt8 DEFAULT toYear(s) > 2000", row, true},
		"unlisted":       {"s UInt64 DEFAULT rand64(), d UInt64 DEFAULT s", "(id)" + row, true},
		"fallback token": {"s UInt64 MATERIALIZED rand64(), d UInt64 DEFAULT s", "SETTINGS insert_fallback_token = 'a'" + row, true},
		"host":           {"h String MATERIALIZED hostName(), d String DEFAULT concat(h, version())", row, true},
	} {
		t.Run(name, func(t *testing.T) {
			replaceTable(t, nodes[0], "(id UInt8, "+c.columns+") ORDER BY id")
			requests := makeNumberedInserts("INSERT INTO t " + c.insert)
			checkNewInserts(t, nodes[0], requests)
			if c.isRetry {
				checkDuplicates(t, nodes[4], requests)
			} else {
				checkNewInserts(t, nodes[4], requests)
			}
		})
	}
	replaceTable(t, nodes[0], "(id UInt8, s UInt64 MATERIALIZED rand64()) ORDER BY id")
	requests := makeNumberedInserts("INSERT INTO t" + row)
	checkNewInserts(t, nodes[0], requests)
	nodes[0].Query(t, "ALTER TABLE t ADD COLUMN d UInt64 DEFAULT s")
	checkDuplicates(t, nodes[0], requests)
}

func TestHashOfOmittedDefaultDoesNotDependOnBatches(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	replaceTable(t, node, "(id UInt8, zone String DEFAULT timezone()) ORDER BY id")
	for _, blocks := range [][]string{{"1, 2, 3"}, {"1", "2, 3"}, {"1, 2", "3"}} {
		var data []byte
		for _, ids := range blocks {
			data = append(data, node.MustExecuteWithRetries(t, client.Request{Query: "SELECT arrayJoin([" + ids + "]) AS id", Format: "Native"}).Body...)
		}
		node.Insert(t, "t", "Native", "", data)
		checkRowCount(t, node, blocks, 3)
	}
}

// Each default reads the time, but has the same value in every attempt.
func TestRetryCountsOnceAfterDropOfVaryingDefault(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes
	node, other := nodes[0].ConnectAs(t, "loader"), nodes[4].ConnectAs(t, "loader")
	const source, derived, volatile = "s DateTime64(9) MATERIALIZED now64(9), ", "d UInt8 DEFAULT id + (toYear(s) > 2000)", "v UInt8 DEFAULT id + (toYear(now()) > 2000)"
	for name, c := range map[string]struct {
		columns  string
		commands []string
	}{
		"derived":  {source + derived, []string{"DROP COLUMN d", "DROP COLUMN s"}},
		"volatile": {volatile, []string{"DROP COLUMN v, ADD COLUMN v String"}},
		"several": {
			source + derived + ", " + volatile + ", author String DEFAULT currentUser()",
			[]string{"ADD COLUMN e String DEFAULT toString(s)", "DROP COLUMN author", "DROP COLUMN d", "DROP COLUMN v, DROP COLUMN e"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			replaceTable(t, node, "(id UInt8, day UInt8, "+c.columns+") PARTITION BY day ORDER BY id")
			requests := makeNumberedInserts(`INSERT INTO t FORMAT JSONEachRow {"id":%d} {"day":1,"d":7,"v":8}`)
			checkNewInserts(t, node, requests)
			for _, command := range c.commands {
				node.Query(t, "ALTER TABLE t "+command)
				checkDuplicates(t, other, requests)
			}
			node.Query(t, "ALTER TABLE t DROP PARTITION 1")
			requests = append(requests, makeNumberedInserts(`INSERT INTO t FORMAT JSONEachRow {"id":%d} {"day":1,"d":7,"v":"text"}`)...)
			checkNewInserts(t, other, requests)
			checkDuplicates(t, node, requests)
			checkRowCount(t, node, "the retries", 2*len(requests))
		})
	}
}

// A retry that is read after the drop has another block ID, and can be saved before the first attempt.
func TestInsertIsRefusedIfItsVaryingDefaultIsDroppedMeanwhile(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	for expression, expectsRefusal := range map[string]bool{"rand64()": true, "s": true, "7": false} {
		replaceTable(t, node, "(id UInt8, s UInt64 MATERIALIZED rand64(), d UInt64 DEFAULT "+expression+") ORDER BY id")
		session, err := ch.Connect(t.Context(), dialNode(t, node, node.NativeAddress), ch.Options{})
		require.NoError(t, err)
		ids := proto.ColUInt8{1}
		err = session.Do(t.Context(), ch.Query{
			Body: "INSERT INTO t VALUES", Input: proto.Input{{Name: "id", Data: &ids}},
			OnInput: func(context.Context) error { // The node has sent the columns of the insert.
				ids.Reset()
				if _, err := node.Execute(t, client.Request{Query: "ALTER TABLE t DROP COLUMN d"}); err != nil {
					return err
				}
				return io.EOF
			},
		})
		if expectsRefusal {
			if !ch.IsErr(err, proto.Error(errcode.TableIsReadOnly)) {
				t.Fatalf("DEFAULT %s: error %v, expected code %d", expression, err, errcode.TableIsReadOnly)
			}
			checkRowCount(t, node, expression, 0)
		} else {
			require.NoError(t, err)
		}
		runStatements(t, node, `INSERT INTO t FORMAT JSONEachRow {"id":1}`)
		checkRowCount(t, node, expression, 1)
	}
}

// A retry and a second event are the same bytes at the same time. A drop in between does not tell them apart.
func TestInsertWithOtherValueOfDefaultIsNew(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	const insert, tokenInsert = `INSERT INTO t FORMAT JSONEachRow {"id":1}`, `INSERT INTO t SETTINGS insert_deduplication_token = 'a' FORMAT JSONEachRow {"id":2}`
	for _, expression := range []string{"now64(9)", "s"} {
		replaceTable(t, node, "(id UInt8, s DateTime64(9) MATERIALIZED now64(9), d DateTime64(9) DEFAULT "+expression+") ORDER BY id")
		runStatements(t, node, insert, insert, tokenInsert, tokenInsert)
		checkRowCount(t, node, expression, 3)
		runStatements(t, node, "ALTER TABLE t DROP COLUMN d", insert, insert, tokenInsert)
		checkRowCount(t, node, "the drop of "+expression, 4)
	}
}

func TestDropOfVaryingDefaultWaitsForWindowAfterSixteen(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	const insert, windowCount = `INSERT INTO t FORMAT JSONEachRow {"id":1}`, 3
	var columns strings.Builder
	for index := range 18 {
		fmt.Fprintf(&columns, ", c%d UInt8 DEFAULT now() > 0", index)
	}
	// The seconds make a node check the fence every 10 s.
	replaceTable(t, node, fmt.Sprintf("(id UInt8%s) ORDER BY id SETTINGS replicated_deduplication_window = %d, replicated_deduplication_window_seconds = 600", &columns, windowCount))
	runStatements(t, node, insert)
	for index := range 16 {
		runStatements(t, node, fmt.Sprintf("ALTER TABLE t DROP COLUMN c%d", index))
	}
	lastDrop := client.Request{Query: "ALTER TABLE t DROP COLUMN c16"}
	checkRefusal(t, node, lastDrop, errcode.BadArguments, "when a deduplication window has passed")
	runStatements(t, node, insert)
	checkRowCount(t, node, "16 drops", 1)
	for range windowCount {
		runStatements(t, node, "INSERT INTO t (id) SETTINGS insert_deduplicate = 0 VALUES (2)")
	}
	clustertest.WaitUntil(t, "the drop succeeds", func() error {
		_, err := node.Execute(t, lastDrop)
		return err
	})
	runStatements(t, node, insert, "ALTER TABLE t DROP COLUMN c17", insert)
	checkRowCount(t, node, "an insert after the window, and its retry", windowCount+2)
}
