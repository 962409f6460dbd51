// Package columns tests changes of columns and settings, and the definitions that need no storage of their own, on running clusters.
package columns

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// session sends each request to the next running node of a cluster, and repeats it after a retryable error.
type session struct {
	*clustertest.Cluster
	t            *testing.T
	requestCount int
}

func startSession(t *testing.T, shardCount int) *session {
	return &session{Cluster: clustertest.Start(t, localcluster.Options{Shards: shardCount, NodeCores: 2}), t: t}
}

// runSubtest calls test with a session of its own.
func (s *session) runSubtest(name string, test func(*session)) {
	s.t.Run(name, func(t *testing.T) { test(&session{Cluster: s.Cluster, t: t}) })
}

func (s *session) selectNode() *clustertest.Node {
	for s.requestCount++; !s.Nodes[s.requestCount%len(s.Nodes)].IsRunning(); {
		s.requestCount++
	}
	return s.Nodes[s.requestCount%len(s.Nodes)]
}

func (s *session) send(requests ...client.Request) (result client.Result) {
	s.t.Helper()
	for _, request := range requests {
		result = s.selectNode().MustExecuteWithRetries(s.t, request)
	}
	return result
}

func (s *session) run(statements ...string) {
	s.t.Helper()
	for _, statement := range statements {
		s.send(client.Request{Query: statement})
	}
}

// expectResult takes spaces for tabs, and semicolons for line breaks.
func (s *session) expectResult(query, expected string) {
	s.t.Helper()
	if actual := strings.NewReplacer("\t", " ", "\n", "; ").Replace(s.send(client.Request{Query: query}).Text()); actual != expected {
		s.t.Errorf("%s\n  returned %.1000q\n  expected %.1000q", query, actual, expected)
	}
}

func (s *session) expectError(statement, expectedText string) {
	s.t.Helper()
	if _, err := s.selectNode().ExecuteWithRetries(s.t, client.Request{Query: statement}); err == nil || !strings.Contains(err.Error(), expectedText) {
		s.t.Errorf("%s\n  error %v\n  expected %q", statement, err, expectedText)
	}
}
