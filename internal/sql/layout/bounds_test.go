package layout

import (
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
)

func TestPartitionBoundsContainTheRowsOfEveryTimeZone(t *testing.T) {
	for _, typeName := range []string{"Date", "DateTime('Pacific/Kiritimati')", "DateTime('Etc/GMT+12')", "DateTime64(3, 'Asia/Tokyo')", "DateTime64(9)"} {
		timeType, err := column.ParseType(typeName)
		require.NoError(t, err)
		both := []string{"time", "day"}
		selectIf := func(condition bool, names, otherNames []string) []string {
			if condition {
				return names
			}
			return otherNames
		}
		for key, expectedNames := range map[string][]string{
			"toYYYYMM(time)":                  both,
			"toYYYYMMDD(time)":                both,
			"toDate(time)":                    selectIf(timeType.Kind != column.KindDateTime64, both, nil),
			"time":                            selectIf(timeType.Kind == column.KindDate, both, nil),
			"day":                             selectIf(timeType.Kind == column.KindDateTime, both, []string{"day"}),
			"toYYYYMM(day)":                   selectIf(timeType.Kind == column.KindDateTime, both, []string{"day"}),
			"toStartOfHour(toDateTime(time))": nil,
			"supplied_day":                    {"supplied_day"},
			"later_day":                       {"later_day"},
			"toMonday(time)":                  nil, "toYYYYMMDD(time + INTERVAL 9 DAY)": nil,
		} {
			compiled := mustCompile(t, &schema.Table{PartitionBy: []string{key}, Columns: []schema.Column{
				{ID: 7, Name: "time", Type: timeType},
				{ID: 1, Name: "day", Type: column.Date, DefaultKind: schema.Materialized, Expression: "toDate(time)"},
				{ID: 2, Name: "supplied_day", Type: column.Date, DefaultKind: schema.Default, Expression: "toDate(time)"},
				{ID: 3, Name: "later_day", Type: column.Date, DefaultKind: schema.Materialized, Expression: "toDate(time + INTERVAL 9 DAY)"},
				{ID: 4, Name: "monday", Type: column.Date, DefaultKind: schema.Materialized, Expression: "toMonday(time)"},
			}})
			for unixSeconds := int64(march2 - 4*secondsPerDay); unixSeconds < march2+secondsPerDay; unixSeconds += 1799 {
				if names := listBoundedColumns(t, compiled, createTimeValue(timeType, unixSeconds)); !slices.Equal(names, expectedNames) {
					t.Fatalf("%s of %s bounds the columns %q, expected %q", key, typeName, names, expectedNames)
				}
			}
		}
	}
}

func TestBoundsOfHourlyPartitions(t *testing.T) {
	for _, zone := range []string{"UTC", "Pacific/Kiritimati", "Etc/GMT+12", "Australia/Lord_Howe", "America/Santiago"} {
		timeType, err := column.ParseType("DateTime('" + zone + "')")
		require.NoError(t, err)
		for functionVersion, expectedNames := range map[int][]string{0: {"time"}, schema.CurrentFunctionVersion: {"time", "day"}} {
			for _, key := range []string{"toStartOfHour(time)", "toStartOfDay(time)"} {
				compiled := mustCompile(t, &schema.Table{PartitionBy: []string{key}, PartitionFunctionVersion: functionVersion, Columns: []schema.Column{
					{ID: 7, Name: "time", Type: timeType},
					{ID: 1, Name: "day", Type: column.Date, DefaultKind: schema.Materialized, Expression: "toDate(time)"},
				}})
				for unixSeconds := int64(march2); unixSeconds < march2+40*secondsPerDay; unixSeconds += 1799 { // The last two zones end their summer time.
					if names := listBoundedColumns(t, compiled, createTimeValue(timeType, unixSeconds)); !slices.Equal(names, expectedNames) {
						t.Fatalf("%s in %s bounds the columns %q, expected %q", key, zone, names, expectedNames)
					}
				}
			}
		}
	}
}

// listBoundedColumns completes a row from its first column, and checks each bound of the row's partition.
func listBoundedColumns(t *testing.T, compiled *Layout, value column.Vector) (names []string) {
	t.Helper()
	supplied := make([]column.Vector, len(compiled.table.Columns))
	supplied[0] = value
	block, err := compiled.Complete(supplied, nil, 1, nil)
	require.NoError(t, err)
	partitions, err := compiled.SplitByPartition(block)
	require.NoError(t, err)
	for index, definition := range compiled.table.Columns {
		minimum, maximum, found := compiled.GetPartitionBounds(partitions[0].ID, definition.ID)
		if !found {
			continue
		}
		actual := block.Vectors[index]
		if sortkey.Compare(definition.Type, actual, 0, minimum, 0) < 0 || sortkey.Compare(definition.Type, actual, 0, maximum, 0) > 0 {
			t.Fatalf("partition %s has the bounds %v and %v for column %s, expected %v within them", partitions[0].ID, minimum, maximum, definition.Name, actual)
		}
		names = append(names, definition.Name)
	}
	return names
}
