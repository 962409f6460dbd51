package drill

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

const (
	replicaScope = " SETTINGS read_scope = 'replica'"
	// avoidDuration is how long a node gets no requests after a network failure. It exceeds the interval of
	// the metrics sampler, which thereby acts as the health check of a load balancer.
	avoidDuration = 1500 * time.Millisecond
)

// Node is one storage node.
type Node struct {
	Name   string
	Client *client.Client

	avoidUntil, checkFailedAt atomic.Int64 // Unix nanoseconds.
}

// Shard is the three replicas of one shard.
type Shard struct {
	Number int
	Nodes  []*Node
}

func (n *Node) recordError(err error) {
	if errcode.Is(err, errcode.NetworkError) || errors.Is(err, context.DeadlineExceeded) {
		n.avoidUntil.Store(time.Now().Add(avoidDuration).UnixNano())
	}
}

// recordHealthCheck takes the error of a ping or of a read of the metrics.
func (n *Node) recordHealthCheck(err error) {
	if n.recordError(err); err != nil {
		n.checkFailedAt.Store(time.Now().UnixNano())
	}
}

func (n *Node) isReachable(now time.Time) bool { return n.avoidUntil.Load() < now.UnixNano() }

// chooseReachableNode returns the first of nodes from index, cyclically, that has not just failed.
func chooseReachableNode(nodes []*Node, index int) *Node {
	now := time.Now()
	for offset := range nodes {
		if node := nodes[(index+offset)%len(nodes)]; node.isReachable(now) {
			return node
		}
	}
	return nodes[index%len(nodes)]
}

func (s *Shard) chooseNode(index int) *Node { return chooseReachableNode(s.Nodes, index) }

// query runs statement on the node, with retries.
func (n *Node) query(ctx context.Context, timeout time.Duration, statement string) (string, error) {
	return (&Shard{Nodes: []*Node{n}}).query(ctx, timeout, statement)
}

// query runs statement on any of the shard's nodes, with retries.
func (s *Shard) query(ctx context.Context, timeout time.Duration, statement string) (string, error) {
	return s.queryFrom(ctx, 0, client.RetryPolicy{Timeout: timeout}, statement)
}

// queryFrom is query with the index of the first node to try. policy.Timeout also ends an attempt in progress.
func (s *Shard) queryFrom(ctx context.Context, nodeIndex int, policy client.RetryPolicy, statement string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, policy.Timeout)
	defer cancel()
	var node *Node
	var text string
	policy.MaxDelay = 200 * time.Millisecond
	err := client.Retry(ctx, policy, func(ctx context.Context, attemptIndex int) (err error) {
		node = s.chooseNode(nodeIndex + attemptIndex)
		text, err = node.Client.Query(ctx, statement)
		node.recordError(err)
		return err
	})
	if err != nil {
		return "", fmt.Errorf("run %.100q on %s: %w", statement, node.Name, err)
	}
	return text, nil
}

// scanRow runs a statement that returns one row of numbers.
func (n *Node) scanRow(ctx context.Context, timeout time.Duration, statement string, values ...any) error {
	text, err := n.query(ctx, timeout, statement)
	if err != nil {
		return err
	}
	if _, err := fmt.Sscan(text, values...); err != nil {
		return fmt.Errorf("parse the answer %q of %s to %q: %w", text, n.Name, statement, err)
	}
	return nil
}

// selectTable returns the FROM and WHERE clauses for the drill's table in a system table.
func selectTable(systemTable string, options Options) string {
	return fmt.Sprintf("FROM system.%s WHERE database = '%s' AND table = '%s'", systemTable, workload.Database, options.Table)
}

func (n *Node) readReplicaColumn(ctx context.Context, options Options, name string) (string, error) {
	return n.query(ctx, options.Timeout, "SELECT "+name+" "+selectTable("replicas", options))
}

func (n *Node) waitForSync(ctx context.Context, options Options) error {
	_, err := n.query(ctx, options.Timeout, "SYSTEM SYNC REPLICA "+options.getTable())
	return err
}

func (s *Shard) waitForSync(ctx context.Context, options Options) error {
	return runForEach(ctx, s.Nodes, func(ctx context.Context, node *Node) error { return node.waitForSync(ctx, options) })
}

// countParts waits until the replicas are in sync, and returns the active part count of one.
func (s *Shard) countParts(ctx context.Context, options Options) (int, error) {
	if err := s.waitForSync(ctx, options); err != nil {
		return 0, err
	}
	var count int
	err := s.Nodes[0].scanRow(ctx, options.Timeout, "SELECT count() "+selectTable("parts", options)+" AND active", &count)
	return count, err
}

// findLeader returns the index of the replica that leads the table's group.
func (s *Shard) findLeader(ctx context.Context, options Options) (int, error) {
	leaderIndex := -1
	err := waitUntil(ctx, options.Timeout, func() (bool, error) {
		leaderIndex = (leaderIndex + 1) % len(s.Nodes)
		text, err := s.Nodes[leaderIndex].readReplicaColumn(ctx, options, "toUInt8(is_leader)")
		return text == "1", err
	})
	if err != nil {
		return 0, fmt.Errorf("find the leader of shard %d: %w", s.Number, err)
	}
	return leaderIndex, nil
}

// partSummary describes some of the active parts of a replica.
type partSummary struct {
	partCount, rowCount, sizeBytes int64
	maxBlockNumber                 uint64
}

// summarizeParts describes the active parts in the partition of day whose blocks are all after afterBlock.
func (n *Node) summarizeParts(ctx context.Context, options Options, day time.Time, afterBlock uint64) (partSummary, error) {
	var summary partSummary
	statement := strings.Join([]string{
		"SELECT count(), sum(rows), sum(bytes_on_disk), max(max_block_number)", selectTable("parts", options),
		fmt.Sprintf("AND active AND partition_id = '%s'", options.formatPartitionID(day)),
	}, " ")
	if afterBlock > 0 {
		statement += fmt.Sprintf(" AND min_block_number > %d", afterBlock)
	}
	err := n.scanRow(ctx, options.Timeout, statement, &summary.partCount, &summary.rowCount, &summary.sizeBytes, &summary.maxBlockNumber)
	return summary, err
}
