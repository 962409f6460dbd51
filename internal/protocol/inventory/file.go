package inventory

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const (
	partSuffix   = ".part"
	stagedSuffix = ".staged"
	// usualNameBytes is the size of the buffer on the stack in which a name is formatted.
	usualNameBytes = 128
)

// File is a part file that has a place in a history. Its name holds all of these fields, so a directory
// listing is enough to reconcile a replica with a manifest.
type File struct {
	Partition    string
	Min, Max     uint64
	Level        uint32
	RowCount     uint64
	AttemptIDSum uint64
	Epoch        manifest.Epoch // Of the entry at index Max. It tells the branches of a forked history apart.
	// DeleteVersion, if not 0, is a table version up to which the file lacks the rows of all deletes. It is no part of the identity.
	DeleteVersion uint64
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
	return string(f.appendName(make([]byte, 0, usualNameBytes)))
}

func (f File) appendName(name []byte) []byte {
	name = strconv.AppendUint(append(append(name, f.Partition...), '_'), f.Min, 10)
	name = strconv.AppendUint(append(name, '_'), f.Max, 10)
	name = strconv.AppendUint(append(name, '_'), uint64(f.Level), 10)
	name = strconv.AppendUint(append(name, '.'), f.RowCount, 10)
	name = strconv.AppendUint(append(name, '_'), f.AttemptIDSum, 16)
	name = strconv.AppendUint(append(name, '_'), uint64(f.Epoch), 16)
	if f.DeleteVersion != 0 {
		name = strconv.AppendUint(append(name, '-'), f.DeleteVersion, 10)
	}
	return append(name, partSuffix...)
}

// ParseFileName is the inverse of File.FileName.
func ParseFileName(name string) (File, bool) {
	identity, deleteVersion := name, uint64(0)
	if index := strings.LastIndexAny(name, "-_"); index >= 0 && name[index] == '-' {
		deleteVersion, _ = strconv.ParseUint(strings.TrimSuffix(name[index+1:], partSuffix), 10, 64) // The result is compared with name.
		identity = name[:index] + partSuffix
	}
	partition, values, isValid := parseName(identity, partSuffix, [...]int{10, 10, 10, 10, 16, 16})
	if !isValid {
		return File{}, false
	}
	file := File{
		Partition: partition, Min: values[0], Max: values[1], Level: uint32(values[2]),
		RowCount: values[3], AttemptIDSum: values[4], Epoch: manifest.Epoch(values[5]), DeleteVersion: deleteVersion,
	}
	return file, 0 < file.Min && file.Min <= file.Max && string(file.appendName(make([]byte, 0, usualNameBytes))) == name
}

// compareFiles orders the files of a partition so that a file precedes those that it contains.
func compareFiles(a, b File) int {
	if a.Min != b.Min {
		return cmp.Compare(a.Min, b.Min)
	}
	return cmp.Or(cmp.Compare(b.Max, a.Max), cmp.Compare(b.DeleteVersion, a.DeleteVersion), cmp.Compare(b.Level, a.Level),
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
func (s StagedFile) FileName() string { return string(s.AppendName(make([]byte, 0, usualNameBytes))) }

// AppendName appends FileName.
func (s StagedFile) AppendName(name []byte) []byte {
	name = strconv.AppendUint(append(append(name, s.Partition...), '_'), uint64(s.Ticket.Epoch), 16)
	name = strconv.AppendUint(append(name, '_'), s.Ticket.Sequence, 10)
	name = strconv.AppendUint(append(name, '.'), s.RowCount, 10)
	name = strconv.AppendUint(append(name, '_'), s.AttemptIDSum, 16)
	name = hex.AppendEncode(append(name, '.'), s.BlockID[:8])
	return append(hex.AppendEncode(append(name, '_'), s.BlockID[8:]), stagedSuffix...)
}

// GetFile returns what the file becomes if the entry at index logs its ticket.
func (s StagedFile) GetFile(index uint64) File {
	return File{Partition: s.Partition, Min: index, Max: index, RowCount: s.RowCount, AttemptIDSum: s.AttemptIDSum, Epoch: s.Ticket.Epoch}
}

// ParseStagedFileName is the inverse of StagedFile.FileName.
func ParseStagedFileName(name string) (StagedFile, bool) {
	partition, values, isValid := parseName(name, stagedSuffix, [...]int{16, 10, 10, 16, 16, 16})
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

// parseName splits name into a partition ID and one number for each of bases. The caller checks the separators.
func parseName(name, suffix string, bases [6]int) (partition string, values [6]uint64, isValid bool) {
	stem, hasSuffix := strings.CutSuffix(name, suffix)
	for index := len(bases) - 1; index >= 0; index-- {
		start := len(stem)
		for start > 0 && stem[start-1] != '_' && stem[start-1] != '.' {
			start--
		}
		if !hasSuffix || start == 0 {
			return "", values, false
		}
		var err error
		if values[index], err = strconv.ParseUint(stem[start:], bases[index], 64); err != nil {
			return "", values, false
		}
		stem = stem[:start-1]
	}
	return stem, values, manifest.IsValidPartitionID(stem)
}
