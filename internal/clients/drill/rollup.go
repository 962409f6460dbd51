package drill

import (
	"context"
	"fmt"

	"lodestone.example/lodestone.git/internal/clients/workload"
)

// waitForRollup returns once the node's rollup covers every insert that was acknowledged before the call.
func (n *Node) waitForRollup(ctx context.Context, options Options) error {
	if !options.HasRollup {
		return nil
	}
	_, err := n.query(ctx, options.Timeout, fmt.Sprintf("ALTER TABLE %s MATERIALIZE PROJECTION %s SETTINGS mutations_sync = 1, receive_timeout = %d",
		options.getTable(), workload.RollupName, int(options.Timeout.Seconds())))
	return err
}

// verifyRollup compares a digest of all groups of the node's rollup with that of its rows.
func (v *verifier) verifyRollup(ctx context.Context, node *Node) error {
	options := v.reporter.options
	if !options.HasRollup {
		return nil
	}
	if err := node.waitForRollup(ctx, options); err != nil {
		return err
	}
	query := fmt.Sprintf("SELECT count(), sum(cityHash64(*)) FROM (SELECT %s, %s FROM %s GROUP BY %[1]s)%[4]s",
		workload.RollupKeys, workload.RollupMeasures, v.record.Table, replicaScope)
	expected, err := node.query(ctx, options.Timeout, query+", optimize_use_projections = 0")
	if err != nil {
		return err
	}
	actual, err := node.query(ctx, options.Timeout, query+", force_optimize_projection = 1")
	if err != nil {
		return err
	}
	uncovered, err := node.query(ctx, options.Timeout, fmt.Sprintf("SELECT sum(uncovered_rows) FROM system.projections WHERE table = '%s'", options.Table))
	if err == nil && (actual != expected || uncovered != "0") {
		v.reporter.addViolation("replica %s: the rollup has the group count and digest %q, expected %q, and lacks %s rows", node.Name, actual, expected, uncovered)
	}
	return err
}
