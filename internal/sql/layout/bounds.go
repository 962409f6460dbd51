package layout

import (
	"math"
	"slices"
	"strconv"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
)

const (
	dayFormat, monthFormat = "20060102", "200601"
	// secondsFormat marks an ID that is a Unix time, less than a day before the rows.
	secondsFormat = "seconds"
	// Outside these years a calendar function can saturate, and a bound may not fit its type.
	minBoundedYear, maxBoundedYear = 1971, 2099
	secondsPerDay                  = 24 * 60 * 60
)

// calendarKey is a partition key whose ID is the hour, the day or the month of one column.
type calendarKey struct {
	idFormat string
	// columns holds the indexes of that column and of the others that have the same day in every row.
	// It is empty if the key has another form.
	columns []int
}

// matchColumnCall returns the name of f if e is f(column), or the empty string if e is a column.
func matchColumnCall(e sql.Expression) (functionName string, found bool) {
	if call, isCall := e.(*sql.Function); isCall && len(call.Arguments) == 1 {
		e, functionName = call.Arguments[0], call.Name
	}
	_, found = e.(*sql.Identifier)
	return functionName, found
}

func (l *Layout) findCalendarKey(key sql.Expression) calendarKey {
	functionName, found := matchColumnCall(key)
	if !found || len(l.partitionKey.UsedInputs()) != 1 {
		return calendarKey{}
	}
	input := l.partitionKey.UsedInputs()[0]
	switch kind := l.fields[input].Type.Kind; {
	case kind != column.KindDate && kind != column.KindDateTime && kind != column.KindDateTime64:
	case functionName == "toYYYYMM":
		return calendarKey{monthFormat, l.listSameDayColumns(input)}
	case functionName == "toYYYYMMDD",
		functionName == "toDate" && kind != column.KindDateTime64, // A DateTime64 can overflow a Date.
		functionName == "" && kind == column.KindDate:
		return calendarKey{dayFormat, l.listSameDayColumns(input)}
	case kind != column.KindDateTime || functionName != "toStartOfHour" && functionName != "toStartOfDay":
	case l.table.GetPartitionFunctionVersion() < schema.FunctionVersion4: // Older releases did not check the other columns for this key.
		return calendarKey{secondsFormat, []int{input}}
	default:
		return calendarKey{secondsFormat, l.listSameDayColumns(input)}
	}
	return calendarKey{}
}

// listSameDayColumns returns keyInput and the columns that `date Date MATERIALIZED toDate(time)` relates to it.
// Every stored row obeys that expression: checkSameDayColumns refuses any other value, and no statement alters its expression.
func (l *Layout) listSameDayColumns(keyInput int) []int {
	columns := []int{keyInput}
	for index, definition := range l.table.Columns {
		if definition.DefaultKind != schema.Materialized || !definition.Type.Equal(column.Date) || len(l.listInputs(index)) != 1 {
			continue
		}
		expression, _ := sql.ParseFormattedExpression(definition.Expression) // Compile has parsed it.
		functionName, found := matchColumnCall(expression)
		switch input := l.listInputs(index)[0]; {
		case !found || functionName != "toDate":
		case input == keyInput:
			columns = append(columns, index)
		case index == keyInput && l.fields[input].Type.Kind == column.KindDateTime && !l.fields[input].Type.Nullable:
			columns = append(columns, input)
		}
	}
	return columns
}

// checkSameDayColumns fails if a supplied MATERIALIZED column of the calendar key differs from its expression in block.
func (l *Layout) checkSameDayColumns(supplied []column.Vector, block *column.Block, resources *expr.Resources) error {
	for _, index := range l.calendarKey.columns {
		definition := l.table.Columns[index]
		if supplied[index] == nil || definition.DefaultKind != schema.Materialized || !slices.ContainsFunc(l.listInputs(index), func(input int) bool {
			return slices.Contains(l.calendarKey.columns, input)
		}) {
			continue
		}
		expected, err := l.computeColumn(l.defaults, index, block, resources)
		if err != nil {
			return err
		}
		for row := range block.RowCount {
			if sortkey.Compare(definition.Type, expected, row, block.Vectors[index], row) != 0 {
				return errcode.New(errcode.IncorrectData, "column %q has a value other than %s, which reads rely on to skip partitions", definition.Name, definition.Expression)
			}
		}
	}
	return nil
}

// GetPartitionBounds returns one range that contains the values of column id in a partition, derived from
// partitionID alone. It has a margin of one day, which covers every time zone. found is false unless the key is
// the hour, the day or the month of that column.
func (l *Layout) GetPartitionBounds(partitionID string, id schema.ColumnID) (minimum, maximum column.Vector, found bool) {
	key, index := l.calendarKey, l.findColumn(id)
	if !slices.Contains(key.columns, index) {
		return nil, nil, false
	}
	start, err := key.parseID(partitionID)
	if err != nil || start.Year() < minBoundedYear || start.Year() > maxBoundedYear {
		return nil, nil, false
	}
	end := start.AddDate(0, 0, 1)
	if key.idFormat == monthFormat {
		end = start.AddDate(0, 1, 0)
	}
	valueType := l.fields[index].Type
	return createTimeValue(valueType, start.Unix()-secondsPerDay), createTimeValue(valueType, end.Unix()+secondsPerDay), true
}

func (k calendarKey) parseID(partitionID string) (time.Time, error) {
	if k.idFormat != secondsFormat {
		return time.Parse(k.idFormat, partitionID)
	}
	seconds, err := strconv.ParseInt(partitionID, 10, 64)
	return time.Unix(seconds, 0).UTC(), err
}

func createTimeValue(t *column.Type, unixSeconds int64) column.Vector {
	switch t.Kind {
	case column.KindDate:
		return column.NewFixed(uint16(unixSeconds / secondsPerDay))
	case column.KindDateTime:
		return column.NewFixed(uint32(unixSeconds))
	default:
		return column.NewFixed(unixSeconds * int64(math.Pow10(t.Scale)))
	}
}
