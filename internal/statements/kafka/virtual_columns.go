package kafka

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// buildVirtualColumn computes field for each message, and repeats it for the rows of the message. It reserves those copies first.
func buildVirtualColumn(field column.Field, records []*kgo.Record, results []format.MessageResult, reserve func(sizeBytes int) error) (column.Vector, error) {
	vector, appendValue := column.NewVector(field.Type), virtualColumns[field.Name]
	for index, result := range results {
		appendValue(vector, records[index], result.Err)
	}
	if !slices.ContainsFunc(results, func(result format.MessageResult) bool { return result.RowCount != 1 }) {
		return vector, reserve(vector.SizeBytes())
	}
	var rows []uint32
	for index, result := range results {
		for range result.RowCount {
			rows = append(rows, uint32(index))
		}
	}
	if err := reserve(column.MeasureRows(vector, rows)); err != nil {
		return nil, err
	}
	return vector.Gather(rows), nil
}

// valueAppender appends the value of a virtual column for one message. parseError is nil for a good one.
type valueAppender func(vector column.Vector, record *kgo.Record, parseError error)

var virtualColumns = map[string]valueAppender{
	ddl.KafkaTopicColumn:           func(v column.Vector, r *kgo.Record, _ error) { v.(*column.Strings).AppendString(r.Topic) },
	ddl.KafkaKeyColumn:             func(v column.Vector, r *kgo.Record, _ error) { v.(*column.Strings).Append(r.Key) },
	ddl.KafkaPartitionColumn:       func(v column.Vector, r *kgo.Record, _ error) { appendNumber(v, uint64(r.Partition)) },
	ddl.KafkaOffsetColumn:          func(v column.Vector, r *kgo.Record, _ error) { appendNumber(v, uint64(r.Offset)) },
	ddl.KafkaTimestampColumn:       newTimestampAppender(func(milliseconds int64) uint32 { return uint32(milliseconds / 1000) }),
	ddl.KafkaTimestampMillisColumn: newTimestampAppender(func(milliseconds int64) int64 { return milliseconds }),
	ddl.KafkaHeaderNamesColumn:     newHeaderAppender(func(values *column.Strings, header kgo.RecordHeader) { values.AppendString(header.Key) }),
	ddl.KafkaHeaderValuesColumn:    newHeaderAppender(func(values *column.Strings, header kgo.RecordHeader) { values.Append(header.Value) }),
	ddl.KafkaErrorColumn:           newErrorAppender(func(_ *kgo.Record, parseError error) []byte { return []byte(parseError.Error()) }),
	ddl.KafkaRawMessageColumn:      newErrorAppender(func(r *kgo.Record, _ error) []byte { return r.Value }),
}

func appendNumber[T column.Scalar](vector column.Vector, value T) {
	fixed := vector.(*column.Fixed[T])
	fixed.Values = append(fixed.Values, value)
}

// newTimestampAppender gives NULL for a message without a timestamp, or with one that a DateTime cannot hold.
func newTimestampAppender[T column.Scalar](convert func(milliseconds int64) T) valueAppender {
	return func(vector column.Vector, record *kgo.Record, _ error) {
		nullable, milliseconds := vector.(*column.Nullable), record.Timestamp.UnixMilli()
		if milliseconds < 0 || milliseconds >= 1000<<32 {
			nullable.AppendZeros(1)
			return
		}
		nullable.Nulls = append(nullable.Nulls, 0)
		appendNumber(nullable.Values, convert(milliseconds))
	}
}

func newHeaderAppender(appendElement func(*column.Strings, kgo.RecordHeader)) valueAppender {
	return func(vector column.Vector, record *kgo.Record, _ error) {
		array := vector.(*column.Array)
		for _, header := range record.Headers {
			appendElement(array.Elements.(*column.Strings), header)
		}
		array.FinishValue()
	}
}

func newErrorAppender(getValue func(*kgo.Record, error) []byte) valueAppender {
	return func(vector column.Vector, record *kgo.Record, parseError error) {
		var value []byte
		if parseError != nil {
			value = getValue(record, parseError)
		}
		vector.(*column.Strings).Append(value)
	}
}
