package ingest

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// RecordSkippedField records that the input has a field that the table lacks. It can be a column whose DDL has
// succeeded without reaching this node, so Commit then asks the shard for its columns first.
func (i *Insert) RecordSkippedField() { i.hasSkippedField = true }

// ExplainInputError returns a retryable error in place of err if the input was refused because this node read it
// with columns that DDL has since changed. A loader would otherwise discard valid rows. The insert must have an admission.
func (i *Insert) ExplainInputError(err error) error {
	if err == nil || errcode.Get(err).HTTPStatus() != http.StatusBadRequest {
		return err
	}
	if hasChanged, _ := i.haveColumnsChanged(i.ctx, max(i.options.ShardID, 1)); hasChanged {
		return i.createChangedColumnsError()
	}
	return err
}

// checkSkippedFields fails if a skipped field can be a column of the table.
func (i *Insert) checkSkippedFields(ctx context.Context, shardNumber int) error {
	hasChanged, err := i.haveColumnsChanged(ctx, shardNumber)
	if hasChanged {
		return i.createChangedColumnsError()
	}
	return err
}

// haveColumnsChanged reports whether a shard has logged DDL that added or dropped a column after i.table. An insert
// that lists its columns is not affected by that.
func (i *Insert) haveColumnsChanged(ctx context.Context, shardNumber int) (bool, error) {
	if i.options.Columns != nil {
		return false, nil
	}
	i.admission.releaseCPU()
	records, err := i.service.config.Shards.ReadRecords(ctx, manifest.GroupID{Table: i.table.UUID, Shard: shardNumber}, i.table.Version)
	if err != nil || records.Version <= i.table.Version {
		return false, err
	}
	var logged schema.Table
	if err := json.Unmarshal(records.Values[manifest.SchemaRecord], &logged); err != nil {
		return false, fmt.Errorf("decode the schema of shard %d: %w", shardNumber, err)
	}
	return !slices.EqualFunc(logged.Columns, i.table.Columns, func(a, b schema.Column) bool { return a.ID == b.ID && a.Name == b.Name }), nil
}

func (i *Insert) createChangedColumnsError() error {
	return errcode.New(errcode.TableIsReadOnly, "the columns of table %s.%s have changed since version %d, with which node %s read the input; retry the insert",
		i.table.Database, i.table.Name, i.table.Version, i.service.config.NodeName)
}
