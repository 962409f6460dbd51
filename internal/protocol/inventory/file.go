package inventory

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const (
	partSuffix   = ".part"
	stagedSuffix = ".staged"
)

// File is a part file that has a place in a history. Its name holds all of these fields, so a directory
// listing is enough to reconcile a replica with a manifest.
type File struct {
	_            struct{} `cbor:",toarray"`
	Partition    string
	Min, Max     uint64
	Level        uint32
	RowCount     uint64
	AttemptIDSum uint64
	Epoch        manifest.Epoch // Of the entry at index Max. It tells the branches of a forked history apart.
}

// GetFile returns the file that holds exactly part, an expected part of state.
func GetFile(state *manifest.Manifest, partition string, part manifest.Part) File {
	return File{
		Partition: partition, Min: part.Min, Max: part.Max, Level: part.Level,
		RowCount: part.RowCount, AttemptIDSum: part.AttemptIDSum, Epoch: state.GetEpoch(part.Max),
	}
}

// Position returns the position of the last insert that the file can hold.
func (f File) Position() manifest.Position { return manifest.Position{Epoch: f.Epoch, Index: f.Max} }

// GetRange returns the block numbers of the file.
func (f File) GetRange() manifest.Range {
	return manifest.Range{Partition: f.Partition, Min: f.Min, Max: f.Max}
}

// PartName returns the name in ClickHouse's notation.
func (f File) PartName() string {
	return manifest.Part{Min: f.Min, Max: f.Max, Level: f.Level}.GetName(f.Partition)
}

// FileName returns the name of the file in its directory.
func (f File) FileName() string {
	return fmt.Sprintf("%s.%d_%x_%s%s", f.PartName(), f.RowCount, f.AttemptIDSum, f.Epoch, partSuffix)
}

// ParseFileName is the inverse of File.FileName.
func ParseFileName(name string) (File, bool) {
	partition, values, isValid := parseName(name, partSuffix, 10, 10, 10, 10, 16, 16)
	if !isValid {
		return File{}, false
	}
	file := File{
		Partition: partition, Min: values[0], Max: values[1], Level: uint32(values[2]),
		RowCount: values[3], AttemptIDSum: values[4], Epoch: manifest.Epoch(values[5]),
	}
	return file, 0 < file.Min && file.Min <= file.Max && file.FileName() == name
}

// compareFiles orders the files of a partition so that a file precedes those that it contains.
func compareFiles(a, b File) int {
	return cmp.Or(cmp.Compare(a.Min, b.Min), cmp.Compare(b.Max, a.Max), cmp.Compare(b.Level, a.Level),
		cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.AttemptIDSum, b.AttemptIDSum), cmp.Compare(a.RowCount, b.RowCount))
}

// StagedFile is a durable part file that no applied entry has named yet.
type StagedFile struct {
	Ticket       manifest.Ticket
	Partition    string
	RowCount     uint64
	AttemptIDSum uint64
	BlockID      schema.BlockID // Of one of its inserts. The block ID index then tells whether the file was logged.
}

// FileName returns the name of the file in its directory.
func (s StagedFile) FileName() string {
	return fmt.Sprintf("%s_%s_%d.%d_%x.%x_%x%s", s.Partition, s.Ticket.Epoch, s.Ticket.Sequence, s.RowCount, s.AttemptIDSum, s.BlockID[:8], s.BlockID[8:], stagedSuffix)
}

// ParseStagedFileName is the inverse of StagedFile.FileName.
func ParseStagedFileName(name string) (StagedFile, bool) {
	partition, values, isValid := parseName(name, stagedSuffix, 16, 10, 10, 16, 16, 16)
	if !isValid {
		return StagedFile{}, false
	}
	staged := StagedFile{
		Ticket:    manifest.Ticket{Epoch: manifest.Epoch(values[0]), Sequence: values[1]},
		Partition: partition, RowCount: values[2], AttemptIDSum: values[3],
	}
	binary.BigEndian.PutUint64(staged.BlockID[:8], values[4])
	binary.BigEndian.PutUint64(staged.BlockID[8:], values[5])
	return staged, staged.FileName() == name
}

// ParseEpoch returns the epoch in the name of a part file or a staged file, or 0 for another name.
func ParseEpoch(name string) manifest.Epoch {
	if file, isPart := ParseFileName(name); isPart {
		return file.Epoch
	}
	if staged, isStaged := ParseStagedFileName(name); isStaged {
		return staged.Ticket.Epoch
	}
	return 0
}

// parseName splits name into a partition ID and one number for each of bases.
func parseName(name, suffix string, bases ...int) (partition string, values []uint64, isValid bool) {
	stem, hasSuffix := strings.CutSuffix(name, suffix)
	fields := strings.FieldsFunc(stem, func(r rune) bool { return r == '_' || r == '.' })
	if !hasSuffix || len(fields) != len(bases)+1 || !manifest.IsValidPartitionID(fields[0]) {
		return "", nil, false
	}
	values = make([]uint64, len(bases))
	for index, base := range bases {
		var err error
		if values[index], err = strconv.ParseUint(fields[index+1], base, 64); err != nil {
			return "", nil, false
		}
	}
	return fields[0], values, true
}
