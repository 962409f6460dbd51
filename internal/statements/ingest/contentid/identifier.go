// Package contentid identifies an insert without a token by its content, and finds its earlier attempts.
//
// Such an insert has a block ID from its values, an alias from its bytes, and with an insert_fallback_token a request ID from
// the token and the bytes. Its values select the shard. After a change of the columns a retry can have other IDs and
// another shard, so for one window it first looks up those that it would have had. journal/insert-identity.md has the reasons.
//
// These rules are frozen: they get no new case, and their hashes are stored. An insert that needs more has a token.
package contentid

import (
	"cmp"
	"context"
	"crypto/sha256"
	"hash"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

// Host is what an Identifier needs from its insert, which is charged for the memory.
type Host struct {
	Reserve              func(sizeBytes int) error
	ConvertVector        func(vector column.Vector, field column.Field, target *column.Type, nullsAreDefaults bool) (column.Vector, error)
	EstimateDefaultBytes func(tableLayout *layout.Layout, supplied insertid.SuppliedColumns, rowCount int) (rowBytes int)
	// RunWithResources calls evaluate, and returns only a lack of memory or time.
	RunWithResources func(evaluate func(*expr.Resources)) error
	// MakeRequest routes an identity under the present definition.
	MakeRequest func(insertid.Identity) insertid.Request
}

// Options holds the layout under which the insert is read, and the ingest.Options of the same names.
type Options struct {
	Layout                *layout.Layout
	User, SourceQuery     string
	ShardID               int
	IsFallbackTokenUnused bool
}

// Identifier holds everything that identifies one insert by its content.
type Identifier struct {
	service *Service
	input   *insertid.Input
	hasher  *insertid.Hasher
	host    Host
	options Options
	window  manifest.Window

	rowCount        uint64
	defaults        defaultsHasher
	earlierDefaults []*earlierDefaults
	earlierTypes    []*earlierTypes
	skippedValues   hash.Hash           // Of the results of format.ReaderOptions.RecordSkippedValues. Nil while there is none.
	skippedColumns  skippedColumnHasher // Replaces skippedValues for binary input.

	// The results of ComputeIdentities.
	identity   insertid.Identity
	candidates []lookup // Only their identities are set.
}

// GetWindow returns the window of the inserts without a token into table. It is zero if the table stores each of them.
func GetWindow(table *schema.Table) manifest.Window {
	seconds, insertCount := table.GetDeduplicationWindow()
	return manifest.Window{Seconds: seconds, Count: insertCount}
}

// NewIdentifier returns the identifier of input, whose values hasher gets. The caller must call Release.
func (s *Service) NewIdentifier(input *insertid.Input, hasher *insertid.Hasher, host Host, options Options) *Identifier {
	c := &Identifier{service: s, input: input, hasher: hasher, host: host, options: options, window: GetWindow(input.Table)}
	c.skippedColumns.reserve = host.Reserve
	c.prepareEarlierDefaults()
	c.prepareEarlierTypes()
	return c
}

// Release ends the use of c.
func (c *Identifier) Release() {
	c.defaults.release()
	for _, earlier := range c.earlierTypes {
		earlier.hasher.Release()
	}
}

// ConfigureReader makes a reader report the values that it skips.
func (c *Identifier) ConfigureReader(options *format.ReaderOptions) {
	options.SkippedColumns = &c.skippedColumns
	options.RecordSkippedValues = func(encoded []byte) {
		if c.skippedValues == nil {
			c.skippedValues = sha256.New()
		}
		c.skippedValues.Write(encoded)
	}
}

func (c *Identifier) getSkippedValues() hash.Hash {
	return cmp.Or(c.skippedValues, c.skippedColumns.computeHash())
}

// AddBatch hashes the defaults of a batch, whose completed rows are block. As in ClickHouse, the defaults of the statement's own
// columns count, and those of the columns that it does not list never count.
func (c *Identifier) AddBatch(batch *format.Batch, supplied insertid.SuppliedColumns, block *column.Block) error {
	table, tableLayout := c.input.Table, c.options.Layout
	block, err := tableLayout.RemoveSession(block, supplied.Vectors, supplied.Missing) // A retry can reach another node.
	if err != nil {
		return err
	}
	c.defaults.recordUser(tableLayout, supplied)
	if table.Deduplication.FollowsEngine && !c.input.IsUnordered {
		isListed := func(index int) bool {
			_, isListed := c.input.ColumnIndexes[table.Columns[index].Name]
			return isListed
		}
		c.defaults.addBatch(table.Columns, tableLayout, isListed, supplied, block, c.rowCount)
	}
	err = c.hashEarlierDefaults(batch)
	for _, earlier := range c.earlierTypes {
		err = cmp.Or(err, c.hashEarlierTypes(earlier, batch, supplied))
	}
	c.rowCount += uint64(block.RowCount)
	return err
}

// IsIdentifiedByToken reports whether the FallbackToken replaces the content, which can differ in each attempt.
func (c *Identifier) IsIdentifiedByToken() bool {
	return c.input.FallbackToken != "" && c.defaults.volatile != nil || c.input.IsIdentifiedByText()
}

// mayRepeatRequest reports whether an earlier attempt can have had the FallbackToken.
func (c *Identifier) mayRepeatRequest() bool {
	return c.input.FallbackToken != "" && !c.options.IsFallbackTokenUnused
}

// getStatementID returns manifest.Block.StatementID. The result is stored for one window.
func (c *Identifier) getStatementID() schema.BlockID {
	if c.options.SourceQuery == "" || c.window.Seconds == 0 {
		return schema.BlockID{}
	}
	return xxh3.HashString128("statement:" + c.options.SourceQuery).Bytes()
}

// ReportSourceFailure takes the error of Options.SourceQuery. If a client would retry, it tells each shard that can have an earlier attempt.
func (c *Identifier) ReportSourceFailure(ctx context.Context, err error) {
	statementID, shardNumbers := c.getStatementID(), c.listShards()
	isRetried := errcode.IsRetryable(err) || errcode.Is(err, errcode.TimeoutExceeded) || ctx.Err() != nil
	if statementID == (schema.BlockID{}) || !isRetried {
		return
	}
	wait.RunAll(len(shardNumbers), len(shardNumbers), func(index int) error {
		c.service.config.Shards.ReportRefusal(ctx, manifest.GroupID{Table: c.input.Table.UUID, Shard: shardNumbers[index]}, statementID, c.window)
		return nil
	})
}
