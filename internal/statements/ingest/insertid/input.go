package insertid

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/bufferstack"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
)

// rowFraming says how strictly a format without names fixes the number of values in a row.
type rowFraming uint8

const (
	exactFraming     rowFraming = iota
	separatorFraming            // An empty last value can pass as a trailing separator.
	noFraming                   // Rows have no delimiter.
)

// Input describes an insert as the client has sent it.
type Input struct {
	// Table is the definition under which the insert is read, and then the one under which it is saved.
	Table         *schema.Table
	Kind          identity.Kind
	Fields        []column.Field // The columns that the insert can supply.
	ColumnIndexes map[string]int // Index in Table.Columns of each of Fields.

	// These are the ingest.Options of the same names.
	Columns                         []string
	Token, FallbackToken            string
	AllowsMaterialized, IsUnordered bool
	HasUnorderedStates              bool

	// HasSkippedField and HasDroppedField say that the input has a field which the table never had, or no longer has.
	HasSkippedField, HasDroppedField bool
	// ConvertsDroppedField says that a field has another type than its dropped column. Its hash can then differ from that before the drop.
	ConvertsDroppedField bool

	// GetDigestSeed, if not nil, returns the schema.InsertKeys.DigestSeed, and the same in each call. The first can block.
	GetDigestSeed func() uint64
	digestKey     *[32]byte // From the seed.

	hasher *streamHasher // Of the bytes. Nil if they are not hashed.
	// description has everything else that decides the values, besides the table.
	description string
	framing     rowFraming
	hasNames    bool
	isText      bool
	// hasExpression says that equal bytes can have other values, through a parameter or a call such as now().
	hasExpression bool
	// hasVolatileValue says that an expression can have another value in each attempt, even with equal parameters.
	hasVolatileValue bool
	parameters       map[string]string // Set with hasVolatileValue.
	isStream         bool              // HashStream has the bytes.
}

// GetToken returns the Token, or else the FallbackToken.
func (s *Input) GetToken() string { return cmp.Or(s.Token, s.FallbackToken) }

// hashesInput reports whether the bytes can identify a retry after a change of the columns. Offsets do that for a stream.
func (s *Input) hashesInput() bool { return s.Kind == identity.Token || s.Kind == identity.Content }

// CanSupply reports whether the statement can have a value for c.
func (s *Input) CanSupply(c schema.Column) bool {
	return !c.Hidden && (c.DefaultKind != schema.Materialized || s.AllowsMaterialized)
}

// ListDroppedFields returns the dropped columns whose values identify the retry of an insert from before the drop.
func (s *Input) ListDroppedFields() (fields []column.Field) {
	if !s.hashesInput() || s.Columns != nil {
		return nil
	}
	for _, dropped := range slices.Backward(s.Table.Deduplication.DroppedColumns) {
		_, isColumn := s.ColumnIndexes[dropped.Name]
		if !isColumn && !slices.ContainsFunc(fields, func(field column.Field) bool { return field.Name == dropped.Name }) {
			fields = append(fields, column.Field{Name: dropped.Name, Type: dropped.Type})
		}
	}
	return fields
}

// HashStream returns the reader from which to decode data with options, which it modifies. The hash of the bytes identifies
// a retry whose values a change of the columns has changed.
func (s *Input) HashStream(formatName string, data io.Reader, options *format.ReaderOptions) io.Reader {
	name := strings.ToLower(formatName)
	s.isText = format.IsText(name)
	switch {
	case strings.HasPrefix(name, "rowbinary"):
		s.framing = noFraming
	case name != "values" && !strings.HasPrefix(name, "json"):
		s.framing = separatorFraming
	}
	if !s.hashesInput() {
		return data
	}
	evaluateExpression := options.EvaluateExpression
	options.EvaluateExpression = func(text string, t *column.Type) (column.Vector, error) {
		s.hasExpression = true
		return evaluateExpression(text, t)
	}
	s.hasher, s.isStream = newStreamHasher(s.newSecureHash()), true
	s.description = fmt.Sprintf("%s %q %d %d %d %d %d", name, s.Columns,
		options.CSVDelimiter, options.SkipFirstCSVLines, options.SkipFirstTSVLines, options.CSVHeaderDetection, options.TSVHeaderDetection)
	// These options can change the values of an added column alone.
	_, _ = fmt.Fprintf(s.hasher, "%d %t%s\n", options.DateOrder, options.SkipNestedObjects, s.describeSuppliedKinds()) // A hasher never fails.
	return io.TeeReader(data, s.hasher)
}

const maxKeptBlockBytes = 16 << 20

var blockBuffers = bufferstack.Stack[[]byte]{IdleTimeout: 5 * time.Second}

// HashBlock is HashStream for a block of the native protocol.
func (s *Input) HashBlock(fields []column.Field, block *column.Block) {
	if !s.hashesInput() || s.Columns != nil {
		return
	}
	if s.hasher == nil {
		s.hasher, s.description = newStreamHasher(s.newSecureHash()), s.describeSuppliedKinds()
	}
	buffer := blockBuffers.Get()
	*buffer = nativeblock.Stream(*buffer, fields, block, func(piece []byte) { _, _ = s.hasher.Write(piece) }) // A hasher never fails.
	if cap(*buffer) <= maxKeptBlockBytes {
		blockBuffers.Put(buffer)
	}
}

// describeSuppliedKinds returns the part of the hashed text that says whether the field of a MATERIALIZED column is stored.
func (s *Input) describeSuppliedKinds() string {
	if s.AllowsMaterialized {
		return " materialized"
	}
	return ""
}

// RecordSkippedField records that the input has a field that the table lacks. It can be a column whose DDL has
// succeeded without reaching this node.
func (s *Input) RecordSkippedField() { s.HasSkippedField = true }

// RecordColumnNames records that the input names its columns.
func (s *Input) RecordColumnNames() { s.hasNames = true }

// RecordVolatileValue records that the input calls a function such as now(). parameters are those of the statement.
func (s *Input) RecordVolatileValue(parameters map[string]string) {
	s.hasVolatileValue, s.parameters = true, parameters
}

// IsText reports whether the input has a text format.
func (s *Input) IsText() bool { return s.isText }

// IsHashed reports whether the bytes of the input are hashed.
func (s *Input) IsHashed() bool { return s.hasher != nil }

// IsIdentifiedByText reports whether the attempts of the insert can differ in their values. A FallbackToken names the attempts of one request.
func (s *Input) IsIdentifiedByText() bool {
	return s.Token == "" && s.FallbackToken != "" && s.hasVolatileValue
}

// isPositional reports whether only the order of the table's columns assigns the values to them.
func (s *Input) isPositional() bool { return s.Columns == nil && !s.hasNames }

// IsUnframed reports whether a table with more or fewer columns can accept the same rows.
func (s *Input) IsUnframed() bool { return s.isPositional() && s.framing != exactFraming }

// HasFixedWidths reports whether the types of the columns decide where a value of the input ends.
func (s *Input) HasFixedWidths() bool { return s.framing == noFraming }

// CanMisalignRetry reports whether an earlier definition can have assigned a value of the input to another column. With
// delimited rows it cannot if columns were only appended, or only dropped from the end.
func (s *Input) CanMisalignRetry() bool {
	deduplication := &s.Table.Deduplication
	if s.HasFixedWidths() && deduplication.HasRedefinedColumns {
		return true
	}
	if !s.isPositional() || s.framing == noFraming || deduplication.FirstAddedColumnID != 0 && len(deduplication.DroppedColumns) > 0 {
		return s.isPositional()
	}
	var lastID schema.ColumnID
	for _, c := range s.Table.Columns {
		if !s.CanSupply(c) {
			continue
		}
		if c.ID < lastID {
			return true
		}
		lastID = c.ID
	}
	return slices.ContainsFunc(deduplication.DroppedColumns, func(c schema.Column) bool { return c.ID < lastID })
}

// ComputeHash returns zero unless equal hashes mean equal values under one definition. The result is stored.
func (s *Input) ComputeHash() schema.ContentHash {
	if s.hasher == nil || s.hasExpression {
		return schema.ContentHash{}
	}
	return CombineHashes(xxh3.HashString128("input:"+s.description).Bytes(), s.hasher.fast.Sum128().Bytes())
}

// computeTextHash identifies input with hasVolatileValue by its text and parameters. The result is stored.
func (s *Input) computeTextHash() schema.ContentHash {
	return CombineHashes(xxh3.HashString128(fmt.Sprintf("text:%s %q", s.description, s.parameters)).Bytes(), s.hasher.fast.Sum128().Bytes())
}

func (s *Input) computeDigest(token string) schema.Digest {
	return ComputeDigest(token, s.hasher.secure.Sum(fmt.Appendf(nil, "%q", s.Columns)))
}

// ComputeInputKeys returns digests that match an attempt only by its input. It requires a ComputeHash that is not zero.
func (s *Input) ComputeInputKeys(token string) schema.InsertKeys {
	return schema.InsertKeys{ValueDigest: ComputeDigest(token, nil), InputDigest: s.computeDigest(token), DigestSeed: s.getDigestSeed()}
}

// CoverSkippedBytes returns valueHash and valueDigest combined with those of the bytes, if those have a skipped field and are a stream
// without a column list.
func (s *Input) CoverSkippedBytes(valueHash schema.ContentHash, valueDigest schema.Digest) (hash schema.ContentHash, digest schema.Digest, isCovered bool) {
	if !s.HasSkippedField || !s.isStream || s.Columns != nil || !s.hasNames {
		return hash, digest, false
	}
	return CombineHashes(valueHash, s.hasher.fast.Sum128().Bytes()), ComputeDigest("", s.hasher.secure.Sum(valueDigest[:])), true
}
