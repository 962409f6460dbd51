package contentid

import (
	"context"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

// Shards is the part of *shard.Client that a Service uses.
type Shards interface {
	insertid.Shards
	ReportRefusal(ctx context.Context, group manifest.GroupID, id schema.BlockID, window manifest.Window)
}

// Catalog is the part of *catalog.Catalog that a Service uses. Only RecordPassedFence may block.
type Catalog interface {
	ListTables() []*schema.Table
	GetPassedFenceVersion(tableUUID string) uint64
	RecordPassedFence(ctx context.Context, definition *schema.Table) error
	GetDigestKey() *[16]byte
}

// Config holds the fields of ingest.Config with the same names.
type Config struct {
	Shards              Shards
	Catalog             Catalog
	FormatVersion       clusterformat.Source
	MayHaveOlderInserts bool
}

// Service holds what the lookups of one node have learned from the shards. It is safe for concurrent use.
type Service struct {
	config       Config
	passedFences sync.Map // manifest.GroupID to the windowFence that the group has passed.
	// salvageLookupTickets maps a manifest.GroupID to the shard.Selection.SalvageLookupTicket of a recent lookup.
	salvageLookupTickets sync.Map
}

// NewService starts no goroutine.
func NewService(config Config) *Service { return &Service{config: config} }

// GetDigestKey returns the key for insertid.NewHasher, or nil before the cluster has one.
func (s *Service) GetDigestKey() *[16]byte {
	if s.config.Catalog == nil {
		return nil
	}
	return s.config.Catalog.GetDigestKey()
}
