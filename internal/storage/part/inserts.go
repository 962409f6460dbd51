package part

import (
	"encoding/binary"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

const (
	// insertsPerBlock is the size of the blocks in which the insert records follow the leading magic.
	insertsPerBlock = 1024
	insertBytes     = 141
)

// The flags of an insert record.
const (
	aliasFlag = 1 << iota
	// reservedIndexFlag says that the last field is ReservedIndex instead of SourceVersion. Only a replay sets the latter.
	reservedIndexFlag
	assignmentHashFlag
	// digestSeedFlag says that the field of Keys.RequestID begins with Keys.DigestSeed instead.
	digestSeedFlag
	// streamFlag says that the fields of the digests hold offsets, an index into the footer's stream names, and a tag.
	streamFlag
	countedFlag
)

// measureInserts returns the size of the blocks that hold count inserts.
func (f *footer) measureInserts(count int64) int64 {
	return count*f.getInsertBytes() + (count+insertsPerBlock-1)/insertsPerBlock*checksumBytes
}

// locateInserts returns the block that starts with insert first.
func (f *footer) locateInserts(first int64) extent {
	return extent{int64(len(magic)) + f.measureInserts(first), f.measureInserts(min(int64(f.summary.InsertCount)-first, insertsPerBlock))}
}

// appendInsert takes the index that the name of the insert's stream, if it has one, has in the footer.
func appendInsert(buffer []byte, insert Insert, nameIndex int) []byte {
	flags, lastField := column.ToByte(insert.HasAlias), insert.SourceVersion
	if insert.HasAssignmentHash {
		flags |= assignmentHashFlag
	}
	if insert.IsCounted {
		flags |= countedFlag
	}
	if !insert.Stream.IsZero() {
		flags |= streamFlag
		binary.LittleEndian.PutUint64(insert.Keys.ValueDigest[:], insert.Stream.From)
		binary.LittleEndian.PutUint64(insert.Keys.ValueDigest[8:], insert.Stream.To)
		binary.LittleEndian.PutUint64(insert.Keys.InputDigest[:], uint64(nameIndex))
		binary.LittleEndian.PutUint32(insert.Keys.InputDigest[8:], insert.Stream.Tag)
	}
	if lastField == 0 && insert.ReservedIndex != 0 {
		flags, lastField = flags|reservedIndexFlag, insert.ReservedIndex
	}
	if insert.Keys.DigestSeed != 0 {
		flags |= digestSeedFlag
		binary.LittleEndian.PutUint64(insert.Keys.RequestID[:], insert.Keys.DigestSeed)
	}
	buffer = append(append(buffer, insert.BlockID[:]...), insert.ContentHash[:]...)
	buffer = binary.LittleEndian.AppendUint64(buffer, insert.RowCount)
	buffer = binary.LittleEndian.AppendUint64(buffer, insert.AttemptIDSum)
	buffer = binary.LittleEndian.AppendUint32(buffer, insert.PartitionCount)
	buffer = binary.LittleEndian.AppendUint32(buffer, insert.PartitionSetHash)
	buffer = binary.LittleEndian.AppendUint32(buffer, insert.Generation)
	buffer = append(binary.LittleEndian.AppendUint64(buffer, insert.TableVersion), flags)
	buffer = binary.LittleEndian.AppendUint64(buffer, insert.ClockSeconds)
	buffer = append(append(buffer, insert.Keys.ValueDigest[:]...), insert.Keys.InputDigest[:]...)
	buffer = binary.LittleEndian.AppendUint64(append(buffer, insert.Keys.RequestID[:]...), insert.Keys.OriginID)
	return binary.LittleEndian.AppendUint64(buffer, lastField)
}

// parseInsert returns false if the record names a stream that streamNames lacks.
func parseInsert(record *[insertBytes]byte, streamNames []string) (Insert, bool) {
	flags := record[68]
	insert := Insert{
		BlockID: [16]byte(record[:]), ContentHash: [16]byte(record[16:]),
		RowCount: binary.LittleEndian.Uint64(record[32:]), AttemptIDSum: binary.LittleEndian.Uint64(record[40:]),
		PartitionCount: binary.LittleEndian.Uint32(record[48:]), PartitionSetHash: binary.LittleEndian.Uint32(record[52:]),
		Generation: binary.LittleEndian.Uint32(record[56:]), TableVersion: binary.LittleEndian.Uint64(record[60:]),
		HasAlias: flags&aliasFlag != 0, HasAssignmentHash: flags&assignmentHashFlag != 0, ClockSeconds: binary.LittleEndian.Uint64(record[69:]),
		IsCounted: flags&countedFlag != 0,
	}
	switch nameIndex := binary.LittleEndian.Uint64(record[93:]); {
	case flags&streamFlag == 0:
		insert.Keys.ValueDigest, insert.Keys.InputDigest = [16]byte(record[77:]), [16]byte(record[93:])
	case nameIndex >= uint64(len(streamNames)):
		return insert, false
	default:
		insert.Stream.Name, insert.Stream.Tag = streamNames[nameIndex], binary.LittleEndian.Uint32(record[101:])
		insert.Stream.From, insert.Stream.To = binary.LittleEndian.Uint64(record[77:]), binary.LittleEndian.Uint64(record[85:])
	}
	insert.Keys.RequestID, insert.Keys.OriginID = [16]byte(record[109:]), binary.LittleEndian.Uint64(record[125:])
	if flags&digestSeedFlag != 0 {
		insert.Keys.RequestID, insert.Keys.DigestSeed = [16]byte{}, binary.LittleEndian.Uint64(record[109:])
	}
	if lastField := binary.LittleEndian.Uint64(record[133:]); flags&reservedIndexFlag != 0 {
		insert.ReservedIndex = lastField
	} else {
		insert.SourceVersion = lastField
	}
	return insert, true
}

// scanInserts calls visit for each insert of the part with footer f, in order.
func (s source) scanInserts(f *footer, visit func(Insert) error) error {
	var buffer []byte
	for first := int64(0); first < int64(f.summary.InsertCount); first += insertsPerBlock {
		payload, err := s.viewBlock(&buffer, f.locateInserts(first))
		if err != nil {
			return err
		}
		for record := payload; len(record) > 0; record = record[f.getInsertBytes():] {
			insert, isValid := f.readInsert(record)
			if !isValid {
				return NewCorruptionError(s.path, "an insert record names none of the footer's %d streams", len(f.streamNames))
			}
			if err := visit(insert); err != nil {
				return err
			}
		}
	}
	return nil
}
