package contentid

import (
	"slices"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

var errEqualEarlierValues = errcode.New(errcode.IncorrectData, "the deduplication window has an insert with the values that this one would have had before "+
	"MODIFY COLUMN; a retry is saved already, and a new insert needs an insert_deduplication_token")

// maxEarlierTypesCount bounds the further hashes and lookups of one insert.
const maxEarlierTypesCount = 4

// earlierTypes hashes the values that the input would have had before a MODIFY COLUMN: rounded, or with a default for NULL.
// An insert from before that statement with those values can be an earlier attempt or a distinct insert, so a match is refused.
type earlierTypes struct {
	tableVersion uint64 // The last one before that statement.
	hasher       *insertid.Hasher
	isRefused    bool // Those types cannot have saved the input.
}

// prepareEarlierTypes covers the last MODIFY COLUMN statements whose window has not passed.
func (c *Identifier) prepareEarlierTypes() {
	table := c.input.Table
	if !table.Deduplication.HasRedefinedColumns || c.service.config.FormatVersion.Get() < clusterformat.Version5 || c.hasPassedFenceInShards() {
		return
	}
	var passedVersion uint64
	if c.service.config.Catalog != nil {
		passedVersion = c.service.config.Catalog.GetPassedFenceVersion(table.UUID)
	}
	var endVersions []uint64
	for index := range table.Columns {
		for _, earlier := range table.Columns[index].EarlierTypes {
			if earlier.EndVersion > passedVersion && canChangeValues(earlier.Type, table.Columns[index].Type) {
				endVersions = append(endVersions, earlier.EndVersion)
			}
		}
	}
	slices.Sort(endVersions)
	endVersions = slices.Compact(endVersions)
	for _, endVersion := range endVersions[max(len(endVersions)-maxEarlierTypesCount, 0):] {
		c.earlierTypes = append(c.earlierTypes, &earlierTypes{tableVersion: endVersion - 1, hasher: insertid.NewHasher(c.input, c.service.GetDigestKey())})
	}
}

// canChangeValues reports whether an input that both types accept can get another value in each.
func canChangeValues(earlier, current *column.Type) bool {
	return !column.HasSameValues(earlier, current) && (earlier.Nullable != current.Nullable || !earlier.Kind.IsInteger() || !current.Kind.IsInteger())
}

// hashEarlierTypes fails only for a lack of memory.
func (c *Identifier) hashEarlierTypes(earlier *earlierTypes, batch *format.Batch, supplied insertid.SuppliedColumns) error {
	converted := &format.Batch{Fields: batch.Fields, Block: batch.Block, Missing: make([][]uint8, len(batch.Fields))}
	copy(converted.Missing, batch.Missing)
	vectors := slices.Clone(supplied.Vectors)
	for fieldIndex, field := range batch.Fields {
		index, isColumn := c.input.ColumnIndexes[field.Name]
		if !isColumn || earlier.isRefused {
			continue
		}
		target := &c.input.Table.Columns[index]
		earlierType := target.GetTypeAt(earlier.tableVersion)
		if !canChangeValues(earlierType, target.Type) {
			continue
		}
		if err := c.host.Reserve(2 * column.MeasureExpanded(vectors[index])); err != nil {
			return err
		}
		if nullable, isNullable := vectors[index].(*column.Nullable); isNullable && !earlierType.Nullable {
			converted.Missing[fieldIndex] = slices.Clone(nullable.Nulls)
			for row, isMissing := range insertid.GetMissing(batch, fieldIndex) {
				converted.Missing[fieldIndex][row] |= isMissing
			}
		}
		vectors[index] = convertThroughType(vectors[index], target.Type, earlierType)
		earlier.isRefused = vectors[index] == nil
	}
	if !earlier.isRefused {
		earlier.hasher.AddBatch(converted, insertid.SuppliedColumns{Vectors: vectors})
	}
	return nil
}

// convertThroughType returns, in the type current, the values that the type earlier stores for vector, or nil if it refuses one.
func convertThroughType(vector column.Vector, current, earlier *column.Type) column.Vector {
	vector = adjustTimes(vector, current, earlier)
	narrowed, err := cast.ConvertInsertedWithDefaults(vector, current, earlier)
	if err != nil && hasFraction(earlier) {
		narrowed, err = cast.ConvertTruncatedWithDefaults(vector, current, earlier)
	}
	if err != nil {
		return nil
	}
	if widened, isExact := column.Widen(narrowed, earlier, current); isExact {
		return widened
	}
	return nil
}

// adjustTimes returns vector with the times that the readers of text give the type earlier, where a cast differs from them:
// they round a fraction down, also before 1970, and read the unset time as the least value of a Date or a DateTime.
func adjustTimes(vector column.Vector, current, earlier *column.Type) column.Vector {
	switch v := vector.(type) {
	case *column.Nullable:
		return &column.Nullable{Nulls: v.Nulls, Values: adjustTimes(v.Values, current.Base(), earlier.Base())}
	case *column.Array:
		return &column.Array{Offsets: v.Offsets, Elements: adjustTimes(v.Elements, current.ElementType(), earlier.ElementType())}
	case *column.Tuple:
		fields := slices.Clone(v.Fields)
		for index := range fields {
			fields[index] = adjustTimes(fields[index], current.Elements[index], earlier.Elements[index])
		}
		return &column.Tuple{Fields: fields}
	case *column.Fixed[int32]:
		if earlier.Kind == column.KindDate {
			return column.NewFixed(column.MapSlice(v.Values, func(days int32) int32 {
				if days == textvalue.MinDate32 {
					return 0
				}
				return days
			})...)
		}
	case *column.Fixed[int64]:
		if current.Kind == column.KindDateTime64 {
			step := cast.PowerOfTen(current.Scale - earlier.Scale)
			return column.NewFixed(column.MapSlice(v.Values, func(ticks int64) int64 {
				earlierTicks := cast.FloorDivide(ticks, step)
				if earlier.Kind == column.KindDateTime && textvalue.CanBeUnsetTime(earlierTicks) {
					return 0
				}
				return earlierTicks * step
			})...)
		}
	}
	return vector
}

// hasFraction reports whether t contains a type whose text can have more fractional digits than it stores.
func hasFraction(t *column.Type) bool {
	return t.Kind == column.KindDateTime || t.Kind == column.KindDateTime64 || t.Kind == column.KindDecimal || slices.ContainsFunc(t.Elements, hasFraction)
}

// addEarlierTypeLookup follows the computation of c.identity in scope.
func (c *Identifier) addEarlierTypeLookup(earlier *earlierTypes, scope insertScope) {
	if earlier.isRefused {
		return
	}
	content := scope.apply(c.makeContentIdentity(earlier.hasher, &c.defaults, c.getSkippedValues()))
	if content.BlockID != c.identity.BlockID {
		content.Keys.InputDigest, content.AliasID = earlier.hasher.ComputeKeyedDigest(content.Keys.ValueDigest), schema.BlockID{}
		content.Refusal, content.BeforeFenceVersion = errEqualEarlierValues, earlier.tableVersion+1
		c.candidates = append(c.candidates, newLookup(ambiguousLookup, content))
	}
}
