package format

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unsafe"

	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/simd"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

func (d *jsonDecoder) decodeObject(text []byte) (rest []byte, err error) {
	d.attempt, d.setCount, d.deferredMembers = d.attempt+1, 0, d.deferredMembers[:0]
	for position := 0; position == 0 || len(text) == 0 || text[0] != '}'; position++ {
		if simd.HasAVX2 && position < len(d.predictions) && d.predictions[position].prefixMask != 0 {
			count, length := scanMembersAVX2(d.predictions[position:], text, d.builder.rowCount, d.attempt)
			if position, d.setCount, text = position+count, d.setCount+count, text[length:]; count > 0 && text[0] == '}' {
				break
			}
		}
		if position < len(d.predictions) {
			prediction := &d.predictions[position]
			if length := len(prediction.prefix); length > 0 && len(text) > length && text[length] > ' ' && startsWithKey(text, prediction.prefix) {
				if text, err = d.decodeMember(prediction.column, prediction.name, prediction.isInexact, text[length:]); err != nil {
					return nil, err
				}
				continue
			}
		}
		if text, err = d.decodeUnpredictedMember(text, position); err != nil {
			return nil, err
		}
	}
	if len(d.deferredMembers) > 0 {
		if err := d.decodeDeferredMembers(); err != nil {
			return nil, err
		}
	}
	for index := 0; d.setCount < len(d.columns); index++ {
		if c := d.columns[index]; c.lastAttempt != d.attempt {
			c.setMissing()
			d.setCount++
		}
	}
	d.builder.rowCount++
	return text[1:], nil
}

// These constants give json_object_amd64.s the layout of another package's type.
//
//nolint:unused // The linter does not read assembly.
const (
	stringsDataOffset    = unsafe.Offsetof(column.Strings{}.Data)
	stringsOffsetsOffset = unsafe.Offsetof(column.Strings{}.Offsets)
)

// scanMembersAVX2 is decodeMember for the consecutive members that match predictions, and are unsigned integers or strings
// without \u. It stops before any other, near the end of text, and where a vector would have to grow. It leaves at least one byte of text.
//
//go:noescape
func scanMembersAVX2(predictions []predictedKey, text []byte, row, attempt int) (count, length int)

func (p *predictedKey) update(prefix, name []byte, c *jsonColumn, isInexact bool) {
	const vectorBytes = 32
	*p = predictedKey{prefix: append(slices.Grow(p.prefix[:0], vectorBytes), prefix...), name: append(p.name[:0], name...), column: c, isInexact: isInexact}
	if c != nil && !isInexact && len(prefix) <= vectorBytes && (c.scanKind == scanInteger || c.scanKind == scanString) {
		p.prefixMask = uint32(uint64(1)<<len(prefix) - 1)
	}
}

// startsWithKey compares a prefix of the usual length as two overlapping words. text is at least as long.
func startsWithKey(text, prefix []byte) bool {
	if last := len(prefix) - 8; uint(last) <= 8 {
		return binary.LittleEndian.Uint64(text) == binary.LittleEndian.Uint64(prefix) &&
			binary.LittleEndian.Uint64(text[last:]) == binary.LittleEndian.Uint64(prefix[last:])
	}
	return string(text[:len(prefix)]) == string(prefix)
}

// decodeMember uses name only if c is nil.
func (d *jsonDecoder) decodeMember(c *jsonColumn, name []byte, isInexact bool, text []byte) ([]byte, error) {
	if isInexact {
		return d.deferMember(c, text)
	}
	if c == nil {
		return d.skipMember(shortenName(name), text)
	}
	if c.lastAttempt == d.attempt {
		if c.isDropped {
			d.builder.options.noteSkippedField()
			d.hasUnnamedSkip = true
			return d.skipValue(text, 0)
		}
		return nil, c.describeError(errDuplicateKey)
	}
	c.lastAttempt = d.attempt
	d.setCount++
	// An unsigned integer is the commonest value, so it skips the dispatch.
	if c.scanKind == scanInteger {
		if value, length := textvalue.ScanDigits(text); length > 0 && length < len(text) && text[length] == ',' && value <= c.maxPositive {
			c.store(d.builder.rowCount, value)
			return text[length:], nil
		}
	}
	return d.decodeValue(c, text)
}

func (d *jsonDecoder) deferMember(c *jsonColumn, text []byte) ([]byte, error) {
	if len(d.deferredMembers) == nativeblock.MaxColumnCount {
		return nil, c.describeError(errDuplicateKey)
	}
	d.deferredMembers = append(d.deferredMembers, deferredMember{c, text})
	rest, err := d.skipValue(text, 0)
	if err != nil {
		return nil, c.describeError(err)
	}
	return rest, nil
}

func (d *jsonDecoder) decodeDeferredMembers() error {
	isShadowed := func(member deferredMember) bool { return member.column.lastAttempt == d.attempt }
	if index := slices.IndexFunc(d.deferredMembers, isShadowed); index >= 0 {
		if !d.builder.options.SkipUnknownFields {
			return d.deferredMembers[index].column.describeError(errDuplicateKey)
		}
		d.builder.options.noteSkippedField()
		d.hasUnnamedSkip = true
	}
	for _, member := range slices.DeleteFunc(d.deferredMembers, isShadowed) {
		if _, err := d.decodeMember(member.column, nil, false, member.text); err != nil {
			return err
		}
	}
	return nil
}

// decodeUnpredictedMember consumes the brace or the comma before a member, and the member. At the end of the
// object it stops at the closing brace.
func (d *jsonDecoder) decodeUnpredictedMember(start []byte, position int) (rest []byte, err error) {
	text := textvalue.SkipSpace(start)
	if position == 0 {
		text = text[1:]
	} else if len(text) == 0 || text[0] != '}' {
		if text, err = cutByte(text, ','); err != nil {
			return nil, err
		}
	}
	if text = textvalue.SkipSpace(text); len(text) > 0 && text[0] == '}' {
		return text, nil
	}
	if d.scratch, text, err = cutJSONKey(d.scratch[:0], text); err != nil {
		return nil, err
	}
	c, match, err := d.findColumn(d.scratch, position)
	switch prefix := start[:len(start)-len(text)]; {
	case err != nil:
		return nil, err
	case match == parentKey:
		return d.decodeNestedObject(string(d.scratch)+".", text)
	case position < maxPredictedKeys && len(prefix) <= maxPredictedKeyBytes:
		d.predictions = append(d.predictions, make([]predictedKey, max(position+1-len(d.predictions), 0))...)
		d.predictions[position].update(prefix, d.memberName, c, match == inexactKey)
	}
	return d.decodeMember(c, d.memberName, match == inexactKey, text)
}

// keyMatch says how a key relates to the columns.
type keyMatch uint8

const (
	unknownKey keyMatch = iota
	exactKey
	inexactKey
	parentKey // Columns have names like "key.field".
)

// findColumn returns nil for a key to skip, and for a parent.
func (d *jsonDecoder) findColumn(key []byte, position int) (*jsonColumn, keyMatch, error) {
	index, isExact := d.names.find(key, position)
	d.memberName = append(d.memberName[:0], key...)
	d.builder.options.noteColumnNames()
	d.hasKnownKey = d.hasKnownKey || index != unknownField
	switch {
	case isExact:
		return d.columns[index], exactKey, nil
	case !d.builder.options.SkipNestedObjects && slices.ContainsFunc(d.names.fields, func(field column.Field) bool {
		return len(field.Name) > len(key) && field.Name[len(key)] == '.' && strings.HasPrefix(field.Name, string(key))
	}):
		return nil, parentKey, nil
	case index != unknownField:
		return d.columns[index], inexactKey, nil
	}
	if c := d.findDroppedColumn(key); c != nil {
		d.unknownKey = cmp.Or(d.unknownKey, textvalue.QuoteExcerpt(key))
		return c, exactKey, nil
	}
	return nil, unknownKey, d.skipUnknownKey(key)
}

func (d *jsonDecoder) skipUnknownKey(key []byte) error {
	if !d.builder.options.SkipUnknownFields {
		return fmt.Errorf("unknown column %s", textvalue.QuoteExcerpt(key))
	}
	if d.tupleFields == nil {
		d.tupleFields = new(d.builder.options.newFieldIndex(appendTupleFields(nil, d.names.fields)))
	}
	if err := d.tupleFields.checkSkippedName(key); err != nil {
		return err
	}
	d.builder.options.noteSkippedField()
	if d.unknownKey == "" {
		d.unknownKey = textvalue.QuoteExcerpt(key)
	}
	return nil
}

// decodeNestedObject sets the columns whose names are prefix and a key of the object.
func (d *jsonDecoder) decodeNestedObject(prefix string, text []byte) ([]byte, error) {
	if text[0] != '{' {
		if text[0] != 'n' { // null stands for an object without members.
			if err := d.skipUnknownKey([]byte(strings.TrimSuffix(prefix, "."))); err != nil {
				return nil, err
			}
		}
		return d.skipValueWithoutObjects(prefix, text)
	}
	return visitJSONList(text, '{', func(text []byte) (rest []byte, err error) {
		if d.scratch, text, err = cutJSONKey(append(d.scratch[:0], prefix...), text); err != nil {
			return nil, err
		}
		c, match, err := d.findColumn(d.scratch, 0)
		if err != nil {
			return nil, err
		} else if match == parentKey {
			return d.decodeNestedObject(string(d.scratch)+".", text)
		}
		return d.decodeMember(c, d.memberName, match == inexactKey, text)
	})
}

// skipValueWithoutObjects refuses an array with an object at any depth, which can have values for the columns that start with prefix.
func (d *jsonDecoder) skipValueWithoutObjects(prefix string, text []byte) ([]byte, error) {
	d.hasUnnamedSkip = d.hasUnnamedSkip || !isJSONNull(text)
	rest, err := d.skipValue(text, 0)
	if err == nil && objectStartPattern.Match(text[:len(text)-len(rest)]) {
		return nil, fmt.Errorf("%.64q is an array of objects; send an array for each column whose name starts with %.64q, "+
			"or set input_format_import_nested_json = 0 to skip it", strings.TrimSuffix(prefix, "."), prefix)
	}
	return rest, err
}

// objectStartPattern matches JSON that has an opening brace outside its strings.
var objectStartPattern = regexp.MustCompile(`^([^"{]|"([^"\\]|\\.)*")*\{`)
