package ddl

import (
	"maps"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/sql"
)

// RecordLoss is both a statement and its change. It sets the manifest.Table.LossPosition of one shard, under the table's next version.
type RecordLoss struct {
	sql.Options `json:"-"`
	TableUUID   string            `json:"table_uuid"`
	Shard       int               `json:"shard"`
	Position    manifest.Position `json:"position"`
	// FencesReads makes the record the table's LastDropVersion: like a drop, a loss lets another shard store the same rows. It needs clusterformat.Version5.
	FencesReads bool `json:"fences_reads,omitempty"`
}

func (p *planner) recordLoss(record *RecordLoss) {
	if table := p.state.FindTableByUUID(record.TableUUID); table != nil && table.LossPositions[record.Shard] != record.Position {
		p.change.Loss = new(*record)
		p.change.Loss.FencesReads = p.FormatVersion.Get() >= clusterformat.Version5
		p.describeEffect("(shard %d of %s continues after a forced restore)", record.Shard, GetName(table.Definition))
	}
}

func (t *Table) applyLoss(record *RecordLoss) {
	t.Definition.Version, t.LossPositions = t.getLastUsedVersion()+1, maps.Collect(maps.All(t.LossPositions))
	t.LossPositions[record.Shard] = record.Position
	if record.FencesReads {
		t.Definition.LastDropVersion = t.Definition.Version
	}
}
