package catalog

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/catalog/migration"
)

// This file begins a history: from the newest catalog of format 1, as package migration describes, or else from nothing.

// migrationTimeout is how long after its start a node postpones the migration for absent nodes, whose copies can be newer.
const migrationTimeout = 10 * time.Second

// loadLegacyCopy gives local the state of this node's catalog of format 1, if it has one and local has no entry.
func (c *Catalog) loadLegacyCopy(local *localCopy) error {
	if len(local.history) > 0 {
		return nil
	}
	var records migration.Records
	if err := c.files.readValue(migration.FileName, &records); err != nil || records == nil {
		return err
	}
	converted, err := records.Convert()
	if err != nil {
		return fmt.Errorf("read %s: %w", c.files.getPath(migration.FileName), err)
	}
	local.legacy, local.state = converted, local.state.Apply(converted.Change)
	return nil
}

func (c *Catalog) planFirstEntry(ctx context.Context, o consensus.Observation) (*consensus.Entry, error) {
	change, err := c.fetchFirstChange(ctx, o)
	if err != nil {
		return nil, err
	}
	isAwaited := func(node topology.Node) bool {
		return o.FindReport(node.Name) == nil && !slices.Contains(o.AssumedLost, node.Name)
	}
	legacyVersion := o.FindMigrationSource().Position.LegacyVersion
	if legacyVersion > 0 && slices.ContainsFunc(c.config.Topology.ListNodes(), isAwaited) && time.Since(c.startTime) < migrationTimeout {
		return nil, errNotStarted
	}
	if legacyVersion == 0 { // A new cluster has no release to roll back to.
		change.FormatVersion = clusterformat.Current
	}
	entry := c.newEntry(nil, change)
	entry.Voters, entry.LegacyVersion = consensus.GetDefaultVoters(c.config.Topology.GetShardCount()), legacyVersion
	return consensus.EncodeEntry(entry), nil
}

// fetchFirstChange returns the newest catalog of format 1 among the reporters, or else an empty change.
func (c *Catalog) fetchFirstChange(ctx context.Context, o consensus.Observation) (*ddl.Change, error) {
	source := o.FindMigrationSource()
	if source.Position.LegacyVersion == 0 {
		return &ddl.Change{Summary: "(the empty catalog)"}, nil
	}
	response, err := c.environment.fetch(ctx, source.Node, &fetchRequest{Node: c.node.Name, WithLegacy: true})
	if err != nil {
		return nil, err
	}
	if response.Position != source.Position {
		return nil, consensus.ErrConflict
	}
	return ddl.DecodeChange(response.Legacy)
}

// removeLegacyCatalog completes a migration once its result is durable. Each process does so once, in case the last one crashed.
func (c *Catalog) removeLegacyCatalog() error {
	if c.isLegacyCatalogRemoved {
		return nil
	}
	err := c.config.Host.RemoveLegacyCatalogGroup()
	if fileError := c.files.fs.Remove(c.files.getPath(migration.FileName)); !errors.Is(fileError, os.ErrNotExist) {
		err = errors.Join(err, fileError)
	}
	c.isLegacyCatalogRemoved = err == nil
	return err
}
