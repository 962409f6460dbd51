package partpack

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// docs/storage-format.md has the layout.
const (
	magic         = "LODEPACK"
	formatVersion = 1
	prefixBytes   = len(magic) + 4
	checksumBytes = 8

	stagedNameFormat = "%x_%d.staged-pack"
	activeNameFormat = "%x_%d.%d.pack"
)

// MaxPartBytes is the size of the largest part that a pack can hold.
const MaxPartBytes = 16 << 10

// packName is the content of the name of a pack.
type packName struct {
	ticket manifest.Ticket
	index  uint64 // Of the entry that has logged ticket, or 0 if the pack is staged.
}

func (n packName) format() string {
	if n.index == 0 {
		return fmt.Sprintf(stagedNameFormat, uint64(n.ticket.Epoch), n.ticket.Sequence)
	}
	return fmt.Sprintf(activeNameFormat, uint64(n.ticket.Epoch), n.ticket.Sequence, n.index)
}

func parsePackName(text string) (name packName, isPack bool) {
	const suffix = "pack"
	if len(text) < len(suffix) || text[len(text)-len(suffix):] != suffix {
		return name, false
	}
	if _, err := fmt.Sscanf(text, activeNameFormat, &name.ticket.Epoch, &name.ticket.Sequence, &name.index); err != nil {
		name.index = 0 // The ticket has been read if text is the name of a staged pack.
	}
	return name, name.format() == text
}

// ParseName reports whether name is that of a pack, and whether that is staged.
func ParseName(name string) (isPack, isStaged bool) {
	parsed, isPack := parsePackName(name)
	return isPack, isPack && parsed.index == 0
}

// Entry is one part in the table of contents of a pack.
type Entry struct {
	Staged            inventory.StagedFile
	Offset, SizeBytes int64
}

// encodeContents returns the bytes that precede the parts of entries, and sets their offsets.
func encodeContents(entries []Entry) []byte {
	const usualEntryBytes = 96
	data := binary.AppendUvarint(append(append(make([]byte, 0, usualEntryBytes*len(entries)), magic...), 0, 0, 0, 0), formatVersion)
	var name []byte
	for _, entry := range entries {
		name = entry.Staged.AppendName(name[:0])
		data = append(binary.AppendUvarint(data, uint64(len(name))), name...)
		data = binary.AppendUvarint(data, uint64(entry.SizeBytes))
	}
	binary.LittleEndian.PutUint32(data[len(magic):], uint32(len(data)-prefixBytes))
	data = binary.LittleEndian.AppendUint64(data, xxh3.Hash(data))
	offset := int64(len(data))
	for index := range entries {
		entries[index].Offset, offset = offset, offset+entries[index].SizeBytes
	}
	return data
}

// ErrNoPack reports a file that does not begin as a pack does. It accompanies part.ErrCorrupt.
var ErrNoPack = errors.New("the file does not begin with " + magic)

// ReadContents returns the table of contents of a pack of sizeBytes. The parts can be damaged, or lie beyond its end.
func ReadContents(file io.ReaderAt, sizeBytes int64) ([]Entry, error) {
	var prefix [prefixBytes]byte
	if _, err := file.ReadAt(prefix[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if string(prefix[:len(magic)]) != magic {
		return nil, part.NewCorruptionError("", "%w", ErrNoPack)
	}
	end := int64(prefixBytes) + int64(binary.LittleEndian.Uint32(prefix[len(magic):]))
	if end+checksumBytes > sizeBytes {
		return nil, part.NewCorruptionError("", "the table of contents ends at byte %d, and the pack has %d", end+checksumBytes, sizeBytes)
	}
	data := make([]byte, end+checksumBytes)
	if count, err := file.ReadAt(data, 0); count < len(data) {
		return nil, err
	}
	if xxh3.Hash(data[:end]) != binary.LittleEndian.Uint64(data[end:]) {
		return nil, part.NewCorruptionError("", "the table of contents of the pack fails its checksum")
	}
	return decodeEntries(data[prefixBytes:end], int64(len(data)))
}

func decodeEntries(data []byte, offset int64) (entries []Entry, err error) {
	isValid := true
	takeNumber := func(limit int) int {
		value, length := binary.Uvarint(data)
		if isValid = isValid && length > 0 && value <= uint64(limit); !isValid {
			return 0
		}
		data = data[length:]
		return int(value)
	}
	if version := takeNumber(1 << 30); isValid && version != formatVersion {
		return nil, fmt.Errorf("%w: the pack has format version %d, expected %d", part.ErrUnsupportedVersion, version, formatVersion)
	}
	for isValid && len(data) > 0 {
		nameBytes := takeNumber(len(data))
		name := string(data[:min(nameBytes, len(data))])
		data = data[len(name):]
		staged, isStaged := inventory.ParseStagedFileName(name)
		entry := Entry{Staged: staged, Offset: offset, SizeBytes: int64(takeNumber(MaxPartBytes))}
		entries, offset, isValid = append(entries, entry), offset+entry.SizeBytes, isValid && isStaged
	}
	if !isValid || len(entries) == 0 {
		return nil, part.NewCorruptionError("", "the table of contents of the pack has an invalid structure")
	}
	return entries, nil
}
