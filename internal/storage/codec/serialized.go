package codec

import "lodestone.example/lodestone.git/internal/foundation/column"

// DecodeSerialized appends count values of column.AppendSerialized to output, which has the form of NewVector for t.
func DecodeSerialized(cursor *Cursor, output column.Vector, t *column.Type, count int) {
	switch v := output.(type) {
	case *column.Dictionary:
		for range count {
			v.Codes = append(v.Codes, uint32(v.Values.Len()))
			v.Values.Append(cursor.ReadPrefixed())
		}
	case *column.Nullable:
		for range count {
			if cursor.ReadCount(1) == 1 {
				column.AppendDefaults(v, t, 1)
				continue
			}
			v.Nulls = append(v.Nulls, 0)
			DecodeSerialized(cursor, v.Values, t, 1)
		}
	case *column.Array:
		for range count {
			DecodeSerialized(cursor, v.Elements, t.ElementType(), cursor.ReadCount(cursor.Len()))
			v.FinishValue()
		}
	case *column.Tuple:
		for range count {
			for index, field := range v.Fields {
				DecodeSerialized(cursor, field, t.Elements[index], 1)
			}
		}
	case column.FixedWidth:
		values := v.Extend(count)
		copy(values, cursor.ReadBytes(len(values)))
	}
}
