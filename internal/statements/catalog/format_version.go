package catalog

import (
	"context"
	"errors"
	"fmt"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// RaiseFormatVersion commits version, unless the catalog has it, and returns once two nodes of every shard have installed it.
// The caller has excluded the previous release from every node.
func (c *Catalog) RaiseFormatVersion(ctx context.Context, version clusterformat.Version) error {
	_, err := c.commit(ctx, nil, func(state *ddl.State, confirmed confirmation) (*ddl.Change, error) {
		switch {
		case state.FormatVersion >= version:
			return nil, nil
		case confirmed.Divergence != "":
			return nil, errors.New(confirmed.Divergence)
		}
		return &ddl.Change{Summary: fmt.Sprintf("(upgrade finalize, to format version %d)", version), FormatVersion: version}, nil
	})
	if err != nil {
		return fmt.Errorf("the catalog is unavailable: %w", err)
	}
	if shards, err := c.publish(ctx, c.current.Load().history.GetHead(), c.config.Topology.GetShardCount()); err != nil {
		return fmt.Errorf("the version is in the catalog, but is pending in %s: %w", formatShards(shards), err)
	}
	return nil
}
