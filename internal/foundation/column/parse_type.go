package column

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/timezone"
)

// Limits on type names.
const (
	maximumTypeDepth         = 32
	maximumTypeNameBytes     = 1 << 20
	maximumFixedStringLength = 1<<24 - 1
	maximumDecimalPrecision  = 38
	maximumDateTime64Scale   = 9
)

// simpleTypes maps the lowercase names and aliases of the types that take no parameters.
var simpleTypes = func() map[string]*Type {
	types := map[string]*Type{}
	for t, names := range map[*Type]string{
		Nothing: "nothing", Bool: "bool boolean", UInt8: "uint8", UInt16: "uint16", UInt32: "uint32", UInt64: "uint64",
		Int8: "int8 tinyint byte", Int16: "int16 smallint", Int32: "int32 int integer mediumint", Int64: "int64 bigint",
		Float32: "float32 float real", Float64: "float64 double", Date: "date", Date32: "date32",
		String: "string text varchar char nvarchar blob bytea", UUID: "uuid", IPv4: "ipv4 inet4", IPv6: "ipv6 inet6",
	} {
		for name := range strings.FieldsSeq(names) {
			types[name] = t
		}
	}
	return types
}()

// unsupportedTypes lists ClickHouse types that Lodestone does not store.
var unsupportedTypes = strings.Fields(`int128 int256 uint128 uint256 decimal256 bfloat16 json object dynamic variant
	nested point ring polygon multipolygon linestring time time64`)

var decimalPrecisions = map[string]int{"decimal32": 9, "decimal64": 18, "decimal128": 38}

// ParseType parses a ClickHouse type name. It accepts the common SQL aliases, in any letter case.
func ParseType(name string) (*Type, error) { return parseTypeName(name, false) }

// ParseStoredType is ParseType for a name from a file or a log, whose decoding must not depend on the host. It accepts any
// time zone. Before it computes or formats values of the type, the caller checks ListTimeZones.
func ParseStoredType(name string) (*Type, error) { return parseTypeName(name, true) }

// ListTimeZones returns the names of the time zones in t.
func (t *Type) ListTimeZones() (names []string) {
	if t.TimeZone != "" {
		names = []string{t.TimeZone}
	}
	elements := t.Elements
	if t.State != nil {
		elements = t.State.Arguments
	}
	for _, element := range elements {
		names = append(names, element.ListTimeZones()...)
	}
	return names
}

func parseTypeName(name string, acceptsAnyZone bool) (*Type, error) {
	if len(name) > maximumTypeNameBytes {
		return nil, errcode.New(errcode.BadArguments, "type name has %d bytes, the limit is %d", len(name), maximumTypeNameBytes)
	}
	parser := typeParser{text: name, acceptsAnyZone: acceptsAnyZone}
	t := parser.parseType(1)
	if parser.skipSpace(); parser.offset < len(name) {
		parser.failSyntax("the end of the type")
	}
	if parser.err != nil {
		return nil, parser.err
	}
	return t, nil
}

// UnmarshalText decodes the name that MarshalText wrote.
func (t *Type) UnmarshalText(text []byte) error {
	parsed, err := ParseType(string(text))
	if err == nil {
		*t = *parsed
	}
	return err
}

// UnmarshalJSON decodes a type in the stored definition of a table.
func (t *Type) UnmarshalJSON(data []byte) error {
	var name string
	if err := json.Unmarshal(data, &name); err != nil {
		return err
	}
	parsed, err := ParseStoredType(name)
	if err == nil {
		*t = *parsed
	}
	return err
}

// typeParser records its first error and then behaves as if the text had ended.
type typeParser struct {
	acceptsAnyZone bool

	text   string
	offset int
	err    error
}

func (p *typeParser) fail(code errcode.Code, format string, arguments ...any) {
	if p.err == nil {
		p.err = errcode.New(code, "type %.200q: %s", p.text, fmt.Sprintf(format, arguments...))
	}
	p.offset = len(p.text)
}

func (p *typeParser) failSyntax(expected string) {
	p.fail(errcode.SyntaxError, "expected %s at position %d", expected, p.offset+1)
}

func (p *typeParser) skipSpace() {
	p.offset = len(p.text) - len(strings.TrimLeft(p.text[p.offset:], " \t\r\n"))
}

func (p *typeParser) peek() byte {
	if p.skipSpace(); p.offset < len(p.text) {
		return p.text[p.offset]
	}
	return 0
}

func (p *typeParser) accept(character byte) bool {
	if p.peek() != character {
		return false
	}
	p.offset++
	return true
}

func (p *typeParser) expect(character byte) {
	if !p.accept(character) {
		p.failSyntax(strconv.QuoteRune(rune(character)))
	}
}

func isWordByte(c byte) bool {
	return c == '_' || c >= '0' && c <= '9' || c >= 'a' && c <= 'z' || c >= 'A' && c <= 'Z'
}

func (p *typeParser) readWord() string {
	p.skipSpace()
	start := p.offset
	for p.offset < len(p.text) && isWordByte(p.text[p.offset]) {
		p.offset++
	}
	return p.text[start:p.offset]
}

func (p *typeParser) readInteger(subject string, minimum, maximum int) int {
	sign := ""
	if p.accept('-') {
		sign = "-"
	}
	value, err := strconv.Atoi(sign + p.readWord())
	if err != nil {
		p.failSyntax("an integer " + subject)
	} else if value < minimum || value > maximum {
		p.fail(errcode.ArgumentOutOfBound, "%s %d is outside the range %d to %d", subject, value, minimum, maximum)
	}
	return value
}

var typeEscapes = map[byte]byte{'n': '\n', 't': '\t', 'r': '\r', '0': 0, 'b': '\b', 'f': '\f'}

func (p *typeParser) readQuoted(quote byte) string {
	p.expect(quote)
	var value []byte
	for p.offset < len(p.text) {
		character := p.text[p.offset]
		p.offset++
		switch {
		case character == '\\' && p.offset < len(p.text):
			character = p.text[p.offset]
			p.offset++
			if unescaped, ok := typeEscapes[character]; ok {
				character = unescaped
			}
		case character == quote && strings.HasPrefix(p.text[p.offset:], string(quote)):
			p.offset++
		case character == quote:
			return string(value)
		}
		value = append(value, character)
	}
	p.failSyntax("a closing quote")
	return ""
}

func (p *typeParser) parseType(depth int) *Type {
	if depth > maximumTypeDepth {
		p.fail(errcode.TooDeepAST, "nesting exceeds the limit of %d levels", maximumTypeDepth)
		return Nothing
	}
	name := p.readWord()
	family := strings.ToLower(name)
	if t, ok := simpleTypes[family]; ok {
		if t == String && family != "string" && p.accept('(') {
			p.readInteger("length", 0, math.MaxInt32)
			p.expect(')')
		}
		return t
	}
	switch family {
	case "":
		p.failSyntax("a type name")
	case "datetime", "timestamp", "datetime32", "datetime64":
		return p.parseDateTime(family == "datetime64")
	case "decimal", "numeric", "dec":
		return p.parseDecimal()
	case "decimal32", "decimal64", "decimal128", "fixedstring", "enum", "enum8", "enum16",
		"nullable", "lowcardinality", "array", "map", "tuple", "aggregatefunction", "simpleaggregatefunction":
		p.expect('(')
		t := p.parseParameters(family, depth)
		p.expect(')')
		return t
	default:
		if slices.Contains(unsupportedTypes, family) {
			p.fail(errcode.NotImplemented, "the type %s is not supported", name)
		}
		p.fail(errcode.UnknownType, "unknown type %.100s", name)
	}
	return Nothing
}

// parseParameters parses the text between the parentheses of a type that requires them.
func (p *typeParser) parseParameters(family string, depth int) *Type {
	switch family {
	case "fixedstring":
		return &Type{Kind: KindFixedString, Length: p.readInteger("length", 1, maximumFixedStringLength)}
	case "enum", "enum8", "enum16":
		return p.parseEnum(family)
	case "nullable":
		inner := p.parseType(depth + 1)
		if inner.Nullable || inner.LowCardinality || inner.Elements != nil {
			p.fail(errcode.IllegalTypeOfArgument, "%s cannot be inside Nullable", inner)
		}
		return inner.WithNullable(true)
	case "lowcardinality":
		inner := p.parseType(depth + 1)
		if inner.LowCardinality || inner.Elements != nil || inner.Kind.IsEnum() ||
			inner.Kind == KindDecimal || inner.Kind == KindDateTime64 {
			p.fail(errcode.IllegalTypeOfArgument, "%s cannot be inside LowCardinality", inner)
		}
		return inner.WithLowCardinality(true)
	case "array":
		return ArrayOf(p.parseType(depth + 1))
	case "map":
		key := p.parseType(depth + 1)
		if key.Nullable {
			p.fail(errcode.BadArguments, "the key of a Map cannot be %s", key)
		}
		p.expect(',')
		return MapOf(key, p.parseType(depth+1))
	case "tuple":
		return p.parseTuple(depth)
	case "aggregatefunction":
		return StateOf(p.parseState(depth))
	case "simpleaggregatefunction":
		return p.parseSimpleState(depth)
	}
	precision := decimalPrecisions[family]
	return DecimalOf(precision, p.readInteger("scale", 0, precision))
}

func (p *typeParser) parseDecimal() *Type {
	precision, scale := 10, 0
	if p.accept('(') {
		precision = p.readInteger("precision", 1, maximumDecimalPrecision)
		if p.accept(',') {
			scale = p.readInteger("scale", 0, precision)
		}
		p.expect(')')
	}
	return DecimalOf(precision, scale)
}

func (p *typeParser) parseDateTime(hasScale bool) *Type {
	t := &Type{Kind: KindDateTime}
	if hasScale {
		t.Kind, t.Scale = KindDateTime64, 3
	}
	if !p.accept('(') || p.accept(')') {
		return t
	}
	if hasScale || p.peek() != '\'' {
		if t.Scale = p.readInteger("scale", 0, maximumDateTime64Scale); t.Scale > 0 {
			t.Kind = KindDateTime64
		}
		if p.accept(')') {
			return t
		}
		p.expect(',')
	}
	if t.TimeZone = p.readQuoted('\''); !p.acceptsAnyZone && !isKnownTimeZone(t.TimeZone) {
		p.fail(errcode.BadArguments, "unknown time zone %.100q", t.TimeZone)
	}
	p.expect(')')
	return t
}

// knownTimeZones caches successful lookups, because every Native block repeats its type names.
var knownTimeZones sync.Map

func isKnownTimeZone(name string) bool {
	if _, ok := knownTimeZones.Load(name); ok {
		return true
	}
	if name == "Local" || strings.ContainsAny(name, `.'\`) || strings.Contains(name, "//") {
		return false
	}
	if _, err := timezone.Load(name); err != nil {
		return false
	}
	knownTimeZones.Store(name, struct{}{})
	return true
}

func (p *typeParser) parseEnum(family string) *Type {
	t := &Type{Kind: KindEnum8}
	minimum, maximum := math.MinInt16, math.MaxInt16
	switch family {
	case "enum8":
		minimum, maximum = math.MinInt8, math.MaxInt8
	case "enum16":
		t.Kind = KindEnum16
	}
	names, values := map[string]bool{}, map[int]bool{}
	for value := 1; ; value++ {
		name := p.readQuoted('\'')
		if p.accept('=') {
			value = p.readInteger("enum value", minimum, maximum)
		}
		if value > maximum {
			p.fail(errcode.ArgumentOutOfBound, "enum value %d is greater than %d", value, maximum)
		}
		if names[name] || values[value] {
			p.fail(errcode.BadArguments, "enum member %.100q = %d repeats a name or a value", name, value)
		}
		names[name], values[value] = true, true
		if value < math.MinInt8 || value > math.MaxInt8 {
			t.Kind = KindEnum16
		}
		t.EnumValues = append(t.EnumValues, EnumValue{Name: name, Value: int16(value)})
		if !p.accept(',') {
			break
		}
	}
	slices.SortFunc(t.EnumValues, func(a, b EnumValue) int { return cmp.Compare(a.Value, b.Value) })
	return t
}

func (p *typeParser) parseTuple(depth int) *Type {
	t := &Type{Kind: KindTuple}
	names := map[string]bool{}
	for {
		start := p.offset
		name := p.readWord()
		if quote := p.peek(); name == "" && (quote == '`' || quote == '"') {
			name = p.readQuoted(quote)
		}
		if name != "" && isWordByte(p.peek()) {
			if names[name] {
				p.fail(errcode.DuplicateColumn, "tuple field %.100s is declared twice", name)
			}
			names[name] = true
			t.FieldNames = append(t.FieldNames, name)
		} else {
			p.offset = start
		}
		t.Elements = append(t.Elements, p.parseType(depth+1))
		if !p.accept(',') {
			break
		}
	}
	if t.FieldNames != nil && len(t.FieldNames) != len(t.Elements) {
		p.fail(errcode.BadArguments, "either all or none of the tuple fields must have names")
		return Nothing
	}
	return t
}
