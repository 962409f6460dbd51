package journal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A record of Pebble's MANIFEST starts with a checksum of 4 bytes, a length of 2 and a type of 1.
const (
	recordLengthOffset = 4
	recordHeaderBytes  = 7
)

// checkFileList returns an error if Pebble's list of files, its MANIFEST, is damaged. Pebble takes any bad
// record there for a write that a crash interrupted. It would silently delete the files that the record and
// its successors added, and the block IDs in them would be forgotten while the journal looks whole.
func checkFileList(filesystem vfs.FS, directory string) error {
	description, err := pebble.Peek(directory, filesystem)
	if err != nil || !description.Exists {
		return ignoreAbsence(err)
	}
	file, err := filesystem.Open(description.ManifestFilename)
	if err != nil {
		return err
	}
	data, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if offset := countValidBytes(data); !isTornWrite(data, offset) {
		return fmt.Errorf("%s has a damaged record at offset %d", description.ManifestFilename, offset)
	}
	return nil
}

// countValidBytes returns the end of the last record before the first bad one.
func countValidBytes(data []byte) (offset int) {
	reader := record.NewReader(bytes.NewReader(data), 0)
	for {
		content, err := reader.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, content)
		}
		if err != nil {
			return offset
		}
		offset = int(reader.Offset())
	}
}

// isTornWrite reports whether data[offset:] is what an unsynced append can leave: nothing, a prefix of a
// record, or zeros in place of its end.
func isTornWrite(data []byte, offset int) bool {
	tail := data[offset:]
	if len(tail) <= recordHeaderBytes || bytes.HasSuffix(tail, make([]byte, recordHeaderBytes)) {
		return true
	}
	length := binary.LittleEndian.Uint16(tail[recordLengthOffset:])
	if int(length) <= len(tail)-recordHeaderBytes {
		return false
	}
	// The record looks cut short, but so does a whole one with a flipped bit in its length.
	repaired := bytes.Clone(data)
	for bit := range 16 {
		binary.LittleEndian.PutUint16(repaired[offset+recordLengthOffset:], length^1<<bit)
		if countValidBytes(repaired) > offset {
			return false
		}
	}
	return true
}
