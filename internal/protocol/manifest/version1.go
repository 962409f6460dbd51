package manifest

import (
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// This file reads the values of format version 1 whose layout has changed. An entry keeps its bytes, because the hash
// chain covers them, and is applied as version 1 applied it, because replicas can have snapshots on both sides of it.

// LegacyCatalogUUID is the table UUID of the group that held the catalog in format 1.
const LegacyCatalogUUID = "00000000-0000-0000-0000-000000000000"

// version1SchemaKey is the only key of the records of a table's group.
const version1SchemaKey = "schema"

// version1Decoder is a value that has another layout in version 1.
type version1Decoder interface {
	decodeVersion1(body []byte) error
}

// decodeBody decodes the CBOR of a stored value of any version into the present form.
func decodeBody(version byte, body []byte, value any) error {
	if decoder, hasChanged := value.(version1Decoder); hasChanged && version == 1 {
		return decoder.decodeVersion1(body)
	}
	return decodeMode.Unmarshal(body, value)
}

type version1Entry struct {
	Position     Position                        `cbor:"1,keyasint"`
	PreviousHash Hash                            `cbor:"2,keyasint"`
	UnixTime     int64                           `cbor:"3,keyasint"`
	Progress     [topology.ReplicaCount]Progress `cbor:"4,keyasint"`
	EpochStart   *struct {
		_           struct{} `cbor:",toarray"`
		Processes   [topology.ReplicaCount]ProcessID
		AssumedLost ReplicaSet
	} `cbor:"5,keyasint"`
	Insert       *version1Insert `cbor:"6,keyasint"`
	Merge        *Range          `cbor:"7,keyasint"`
	Drop         []Range         `cbor:"8,keyasint"`
	Void         []Range         `cbor:"9,keyasint"`
	Change       *version1Change `cbor:"10,keyasint"`
	Expire       uint64          `cbor:"11,keyasint"`
	HasDuplicate bool            `cbor:"12,keyasint"`
}

type version1Insert struct {
	_     struct{} `cbor:",toarray"`
	Parts []struct {
		_                                 struct{} `cbor:",toarray"`
		Partition                         string
		RowCount, AttemptIDSum, SizeBytes uint64
	}
	Blocks []struct {
		_              struct{} `cbor:",toarray"`
		ID             schema.BlockID
		ContentHash    schema.ContentHash
		Parts          []int
		PartitionCount uint32
	}
	TicketSequence uint64
}

type version1Change struct {
	PreviousVersion uint64            `cbor:"1,keyasint"`
	Version         uint64            `cbor:"2,keyasint"`
	Puts            map[string][]byte `cbor:"3,keyasint"`
	Deletes         []string          `cbor:"4,keyasint"`
	Operation       Operation         `cbor:"5,keyasint"`
	Partition       string            `cbor:"6,keyasint"`
	// Missed lists operations that the group lost through an assumed loss.
	Missed []struct {
		_         struct{} `cbor:",toarray"`
		Operation Operation
		Partition string
		Version   uint64
	} `cbor:"7,keyasint"`
}

// Version1State is the part of a Summary that decides what version1Change.Missed does. The first later entry clears it.
type Version1State struct {
	AssumedLostAt       uint64 `cbor:"8,keyasint,omitempty"`
	HasInsertsSinceLoss bool   `cbor:"9,keyasint,omitempty"`
}

func (e *Entry) decodeVersion1(body []byte) error {
	old := &version1Entry{}
	if err := decodeMode.Unmarshal(body, old); err != nil {
		return err
	}
	e.Position, e.PreviousHash, e.UnixTime, e.Progress = old.Position, old.PreviousHash, old.UnixTime, old.Progress
	e.Merge, e.Drop, e.Expire, e.version1 = old.Merge, old.Drop, old.Expire, old
	if start := old.EpochStart; start != nil {
		e.EpochStart = &EpochStart{Processes: start.Processes, AssumedLost: start.AssumedLost}
	}
	if old.Insert != nil {
		e.Insert = old.Insert.convert()
	}
	for _, voided := range old.Void {
		e.Void = append(e.Void, Void{Range: voided})
	}
	if change := old.Change; change != nil {
		e.Change = &Change{PreviousVersion: change.PreviousVersion, Version: change.Version, Definition: change.Puts[version1SchemaKey]}
		if change.Operation != 0 {
			e.Change.Operations = []PartitionOperation{{Version: change.Version, Kind: change.Operation, Partition: change.Partition}}
		}
	}
	return nil
}

func (i *version1Insert) convert() *Insert {
	insert := &Insert{TicketSequence: i.TicketSequence}
	for _, part := range i.Parts {
		insert.Parts = append(insert.Parts, NewPart{
			Partition: part.Partition, RowCount: part.RowCount, AttemptIDSum: part.AttemptIDSum, SizeBytes: part.SizeBytes,
		})
	}
	for _, block := range i.Blocks {
		identity := BlockIdentity{ContentHash: block.ContentHash, PartitionCount: block.PartitionCount}
		insert.Blocks = append(insert.Blocks, InsertedBlock{ID: block.ID, BlockIdentity: identity, Parts: block.Parts})
	}
	return insert
}

// applyVersion1 applies the effects that only an entry of version 1 has, before its other effects.
func (m *Manifest) applyVersion1(old *version1Entry) (changedPartitions []string) {
	switch {
	case old == nil:
		m.Version1State = Version1State{}
	case old.Change != nil && old.Change.PreviousVersion == m.Version:
		missed := old.Change.Missed
		if len(missed) > 0 && m.AssumedLostAt != 0 && !m.HasInsertsSinceLoss &&
			uint64(m.GetEpoch(m.AssumedLostAt-1)>>counterShift) <= missed[0].Version {
			for _, operation := range missed {
				changedPartitions = append(changedPartitions, m.applyOperation(operation.Operation, operation.Partition, m.AssumedLostAt-1)...)
			}
		}
		m.Version1State = Version1State{}
	case m.AssumedLostAt != 0:
		m.HasInsertsSinceLoss = m.HasInsertsSinceLoss || old.Insert != nil || old.HasDuplicate
	case old.EpochStart != nil && old.EpochStart.AssumedLost != 0 && m.Version != 0:
		m.AssumedLostAt = m.Index()
	}
	return changedPartitions
}

func (c *chunk) decodeVersion1(body []byte) error {
	var old struct {
		Summary *struct {
			Summary
			TruncatedAt uint64 `cbor:"6,keyasint"`
		} `cbor:"1,keyasint"`
		Epochs     []Position        `cbor:"2,keyasint"`
		Records    map[string][]byte `cbor:"3,keyasint"`
		Partitions []struct {
			_                               struct{} `cbor:",toarray"`
			ID                              string
			PackedParts                     []byte
			Tombstones                      []Tombstone
			DetachedThrough, DroppedThrough uint64
			MergesStopped                   bool
		} `cbor:"4,keyasint"`
	}
	err := decodeMode.Unmarshal(body, &old)
	c.Epochs, c.Definition = old.Epochs, old.Records[version1SchemaKey]
	if old.Summary != nil {
		c.Summary = &old.Summary.Summary
	}
	for _, section := range old.Partitions {
		c.Partitions = append(c.Partitions, partitionSection{
			ID: section.ID, PackedParts: section.PackedParts, Tombstones: section.Tombstones,
			DetachedThrough: section.DetachedThrough, MergesStopped: section.MergesStopped,
		})
	}
	return err
}

func (w *BlockWrite) decodeVersion1(body []byte) error {
	var old struct {
		_              struct{} `cbor:",toarray"`
		ContentHash    schema.ContentHash
		Position       Position
		Partitions     []string
		PartitionCount uint32
		TicketSequence uint64
	}
	err := decodeMode.Unmarshal(body, &old)
	w.BlockIdentity = BlockIdentity{ContentHash: old.ContentHash, PartitionCount: old.PartitionCount}
	w.Position, w.Partitions, w.TicketSequence = old.Position, old.Partitions, old.TicketSequence
	return err
}
