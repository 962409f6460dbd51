package clustertest

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// Node is a storage node and an admin's client of it.
type Node struct {
	*localcluster.Node
	Client *client.Client
}

// Execute runs request once, within Timeout.
func (n *Node) Execute(t testing.TB, request client.Request) (client.Result, error) {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	return n.Client.Execute(ctx, request)
}

// MustExecute runs request once and requires success.
func (n *Node) MustExecute(t testing.TB, request client.Request) client.Result {
	t.Helper()
	result, err := n.Execute(t, request)
	if err != nil {
		t.Fatalf("%s: %.200s: %v", n.Name, request.Query, err)
	}
	return result
}

// Query runs a statement once and returns its TabSeparated output without the last newline.
func (n *Node) Query(t testing.TB, query string) string {
	t.Helper()
	return n.MustExecute(t, client.Request{Query: query}).Text()
}

// ExecuteWithRetries repeats request while its error is retryable, within Timeout. Any goroutine can call it.
func (n *Node) ExecuteWithRetries(t testing.TB, request client.Request) (client.Result, error) {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	result, err := n.Client.ExecuteWithRetries(ctx, client.RetryPolicy{MaxDelay: maxRetryDelay}, request)
	if err != nil {
		err = fmt.Errorf("%s: %.200s: %w", n.Name, request.Query, err)
	}
	return result, err
}

// MustExecuteWithRetries is ExecuteWithRetries, and requires success.
func (n *Node) MustExecuteWithRetries(t testing.TB, request client.Request) client.Result {
	t.Helper()
	result, err := n.ExecuteWithRetries(t, request)
	require.NoError(t, err)
	return result
}

// Insert sends data in the named format, and retries retryable errors under the same token.
func (n *Node) Insert(t testing.TB, table, format, token string, data []byte) client.Result {
	t.Helper()
	return n.MustExecuteWithRetries(t, client.Request{Query: "INSERT INTO " + table + " FORMAT " + format, Token: token, Data: data})
}

// SyncBesideHeldInserts runs SYSTEM SYNC REPLICA for target, and accepts its refusal for held inserts. That follows the whole wait.
func (n *Node) SyncBesideHeldInserts(t testing.TB, target string) {
	t.Helper()
	_, err := n.ExecuteWithRetries(t, client.Request{Query: "SYSTEM SYNC REPLICA " + target})
	if err != nil && !strings.Contains(err.Error(), "salvage holds inserts") {
		t.Fatal(err)
	}
}

// WaitForResult repeats query until its output equals expected.
func (n *Node) WaitForResult(t testing.TB, query, expected string) {
	t.Helper()
	WaitUntil(t, fmt.Sprintf("%s returns %q on %s", query, expected, n.Name), func() error {
		result, err := n.Execute(t, client.Request{Query: query})
		if err == nil && result.Text() != expected {
			return fmt.Errorf("result %q", result.Text())
		}
		return err
	})
}

// ConnectAs returns n with a client of the named user. It requires a cluster without accounts, which accepts any name.
func (n *Node) ConnectAs(t testing.TB, user string) *Node {
	options := n.ClientOptions
	options.User = user
	connection := client.New(options)
	t.Cleanup(connection.Close)
	return &Node{Node: n.Node, Client: connection}
}
