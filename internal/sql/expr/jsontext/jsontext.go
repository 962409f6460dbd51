// Package jsontext reads parts of JSON documents, with the rules of ClickHouse's JSON functions.
//
// Parse validates a document once. Everything else scans that valid text for delimiters, and builds no tree.
package jsontext

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

// Value is the valid text of one value, without surrounding white space. It is empty for an absent value.
type Value []byte

// Kind is the type of a value. The numbers are those of the result of the function JSONType.
type Kind int8

// The kinds. An absent value is Null.
const (
	Null   Kind = 0
	String Kind = '"'
	Array  Kind = '['
	Bool   Kind = 'b'
	Double Kind = 'd'
	Int64  Kind = 'i'
	UInt64 Kind = 'u'
	Object Kind = '{'
)

// maximumSafeDigits is the length up to which every integer is an Int64.
const maximumSafeDigits = 18

// GetKind returns the type of v.
func (v Value) GetKind() Kind {
	switch {
	case len(v) == 0 || v[0] == 'n':
		return Null
	case v[0] == '"' || v[0] == '[' || v[0] == '{':
		return Kind(v[0])
	case v[0] == 't' || v[0] == 'f':
		return Bool
	case slices.ContainsFunc(v, func(character byte) bool { return character == '.' || character > '9' }):
		return Double
	case len(v) > maximumSafeDigits:
		if _, err := strconv.ParseInt(string(v), 10, 64); err != nil {
			return UInt64
		}
	}
	return Int64
}

// measureValue returns the length of the valid value that starts text.
func measureValue(text []byte) int {
	depth := 0
	for index := 0; index < len(text); index++ {
		switch text[index] {
		case '"':
			index += measureString(text[index:]) - 1
		case '[', '{':
			depth++
		case ']', '}':
			if depth == 0 {
				return index
			}
			depth--
		case ',', ':', ' ', '\t', '\r', '\n':
			if depth == 0 {
				return index
			}
		}
	}
	return len(text)
}

// Members yields the keys and values of an object, or the elements of an array with absent keys. Other values have none.
func (v Value) Members(yield func(key, value Value) bool) {
	if len(v) == 0 || v[0] != '[' && v[0] != '{' {
		return
	}
	rest := v[1 : len(v)-1]
	readValue := func() (value Value) {
		for len(rest) > 0 && (rest[0] <= ' ' || rest[0] == ',' || rest[0] == ':') {
			rest = rest[1:]
		}
		length := measureValue(rest)
		value, rest = rest[:length], rest[length:]
		return value
	}
	for {
		var key Value
		if v[0] == '{' {
			key = readValue()
		}
		if value := readValue(); len(value) == 0 || !yield(key, value) {
			return
		}
	}
}

// CountMembers returns the length of an array or an object, and 0 for any other value.
func (v Value) CountMembers() (count uint64) {
	for range v.Members {
		count++
	}
	return count
}

// FindByKey returns the first member of an object with the key name.
func (v Value) FindByKey(name []byte) (key, value Value) {
	if v.GetKind() == Object {
		for key, value := range v.Members {
			if bytes.Equal(key.Unquote(), name) {
				return key, value
			}
		}
	}
	return nil, nil
}

// FindByPosition returns a member by its position from 1. A negative position counts from the end.
func (v Value) FindByPosition(position int64) (key, value Value) {
	if position < 0 {
		position += int64(v.CountMembers()) + 1
	}
	for key, value := range v.Members {
		if position == 1 {
			return key, value
		}
		position--
	}
	return nil, nil
}

// AppendNormalized appends v without white space, and with the shortest spelling of its strings and numbers.
func (v Value) AppendNormalized(buffer []byte) []byte {
	for len(v) > 0 {
		if v[0] <= ' ' {
			v = v[1:]
			continue
		}
		if strings.IndexByte("[]{},:", v[0]) >= 0 {
			buffer, v = append(buffer, v[0]), v[1:]
			continue
		}
		token := v[:measureValue(v)]
		switch kind := token.GetKind(); {
		case kind == String:
			buffer = appendQuoted(buffer, token.Unquote())
		case kind == Double:
			number, _ := parseFloat(token)
			buffer = textvalue.AppendFloat(buffer, number, 64)
		case string(token) == "-0":
			buffer = append(buffer, '0')
		default:
			buffer = append(buffer, token...)
		}
		v = v[len(token):]
	}
	return buffer
}
