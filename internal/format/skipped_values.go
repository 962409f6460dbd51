package format

import (
	"bytes"
	"crypto/sha512"
	"encoding/binary"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

// Members beyond maxSortedMembers, and values below maxCanonicalDepth, keep the order of the input. That bounds memory and time.
const maxSortedMembers, maxCanonicalDepth = 1 << 14, 16

// maxArrayBytes is the size above which the encoded elements of an array are replaced by their hash.
const maxArrayBytes = 64 << 10

// The tags of the encoding, besides brackets and braces.
const stringTag, literalTag, hashTag = '"', '=', '#'

// skippedValues encodes the skipped fields of one row for ReaderOptions.RecordSkippedValues. The encoding does not depend on
// white space, escapes or the order of distinct names. Stored block IDs derive from it, so it must never change.
type skippedValues struct {
	data, scratch []byte
	members       []encodedMember // Of the row, and then of each open object.
	// reserve charges the current batch, whose read fails after a refusal.
	reserve       func(sizeBytes int) error
	reservedBytes int
}

// encodedMember has offsets in skippedValues.data.
type encodedMember struct{ start, nameEnd, end int }

// appendText first reserves the resulting data, and as much for scratch. After a refusal it appends nothing.
func (s *skippedValues) appendText(tag byte, text []byte) {
	if sizeBytes := 2 * (len(s.data) + len(text)); sizeBytes > s.reservedBytes {
		if s.reserve(sizeBytes-s.reservedBytes) != nil {
			return
		}
		s.reservedBytes = sizeBytes
	}
	s.data = append(binary.AppendUvarint(append(s.data, tag), uint64(len(text))), text...)
}

// shortenName replaces a long name of a row's field by its hash. Each row repeats the names of a header, whose length its own does not bound.
func shortenName(name []byte) []byte {
	if len(name) < sha512.Size {
		return name
	}
	sum := sha512.Sum512(name)
	return sum[:]
}

func (s *skippedValues) beginMember(name []byte) encodedMember {
	start := len(s.data)
	s.appendText(stringTag, name)
	return encodedMember{start: start, nameEnd: len(s.data)}
}

func (s *skippedValues) finishMember(member encodedMember) {
	if member.end = len(s.data); len(s.members) < maxSortedMembers {
		s.members = append(s.members, member)
	}
}

// sortMembers orders the members from firstIndex by name, and removes them from the list.
func (s *skippedValues) sortMembers(firstIndex int) {
	members := s.members[firstIndex:]
	if s.members = s.members[:firstIndex]; len(members) < 2 {
		return
	}
	start := members[0].start
	slices.SortStableFunc(members, func(a, b encodedMember) int {
		return bytes.Compare(s.data[a.start:a.nameEnd], s.data[b.start:b.nameEnd])
	})
	s.scratch = s.scratch[:0]
	for _, member := range members {
		s.scratch = append(s.scratch, s.data[member.start:member.end]...)
	}
	copy(s.data[start:], s.scratch)
}

// appendJSONMember consumes the value that starts text, whose syntax the caller has checked.
func (s *skippedValues) appendJSONMember(name, text []byte, depth int) ([]byte, error) {
	defer s.finishMember(s.beginMember(name))
	return s.appendJSONValue(text, depth)
}

func (s *skippedValues) appendJSONValue(text []byte, depth int) (rest []byte, err error) {
	switch opening := text[0]; {
	case opening == '"':
		s.scratch, rest, err = appendJSONString(s.scratch[:0], text)
		s.appendText(stringTag, s.scratch)
	case opening != '[' && opening != '{' || depth == maxCanonicalDepth:
		rest, err = new(jsonSkipper).skipValue(text, 0)
		tag := byte(stringTag) // Delimited text does not tell a number or a boolean from a string.
		if opening == 'n' || opening == '[' || opening == '{' {
			tag = literalTag
		}
		s.appendText(tag, text[:len(text)-len(rest)])
	default:
		firstIndex := len(s.members)
		s.data = append(s.data, opening)
		start := len(s.data)
		rest, err = visitJSONList(text, opening, func(text []byte) (rest []byte, err error) {
			if opening == '[' {
				s.shortenElements(start)
				return s.appendJSONValue(text, depth+1)
			}
			if s.scratch, text, err = cutJSONKey(s.scratch[:0], text); err != nil {
				return nil, err
			}
			return s.appendJSONMember(s.scratch, text, depth+1)
		})
		s.sortMembers(firstIndex)
		s.data = append(s.data, ']')
	}
	return rest, err
}

// shortenElements applies maxArrayBytes to the open array whose elements begin at the offset start.
func (s *skippedValues) shortenElements(start int) {
	if len(s.data)-start > maxArrayBytes {
		sum := sha512.Sum512(s.data[start:])
		s.data = s.data[:start]
		s.appendText(hashTag, sum[:])
	}
}

func (s *skippedValues) discardRow() { s.data, s.members = s.data[:0], s.members[:0] }

// finishRow returns the encoding of the row with rowNumber, which is valid until the next row.
func (s *skippedValues) finishRow(rowNumber int) []byte {
	defer s.discardRow()
	s.sortMembers(0)
	s.data = binary.AppendUvarint(append(s.data, '\n'), uint64(rowNumber))
	return s.data
}

// skipMember consumes and records the value that starts text. name is a result of shortenName.
func (d *jsonDecoder) skipMember(name, text []byte) ([]byte, error) {
	rest, err := d.skipValue(text, 0)
	if err == nil && d.builder.options.RecordSkippedValues != nil {
		_, err = d.builder.skipped.appendJSONMember(name, text, 0)
	}
	return rest, err
}

// skipField is decodeField for a field to skip, with the given position in the header.
func (d *delimitedDecoder) skipField(position int, text []byte) (int, error) {
	field, end, err := d.scanCell(text)
	if err != nil || d.builder.options.RecordSkippedValues == nil || d.builder.headerNames == nil {
		return end, err
	}
	s := &d.builder.skipped
	defer s.finishMember(s.beginMember(d.builder.headerNames[position]))
	switch {
	case !field.isQuoted && string(field.text) == `\N`:
		s.appendText(literalTag, []byte("null"))
	case !field.isQuoted && len(field.text) == 0 && d.dialect == dialectCSV: // An omitted value differs from an empty string.
		s.appendText(literalTag, nil)
	case d.dialect == dialectEscaped:
		s.scratch = textvalue.AppendUnescaped(s.scratch[:0], field.text)
		s.appendText(stringTag, s.scratch)
	default:
		s.appendText(stringTag, field.text)
	}
	return end, nil
}
