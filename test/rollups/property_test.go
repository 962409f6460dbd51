package rollups

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of the property tests")
	seedCount = flag.Uint64("seed-count", 4, "the seeds of each property test")
)

// generator chooses definitions and queries from a seed.
type generator struct{ *rand.Rand }

func (g generator) pick(choices ...string) string { return choices[g.IntN(len(choices))] }

// These zones have offsets of 30 and 45 minutes and of 30 seconds, changes by 30 minutes, at midnight and at 00:01, and a skipped day.
var zones = []string{
	"UTC", "America/New_York", "Asia/Kathmandu", "Africa/Monrovia", "Asia/Kolkata", "Australia/Lord_Howe", "America/St_Johns", "America/Sao_Paulo", "Pacific/Apia",
}

// pickZoneArgument returns the optional last argument of a function of a time.
func (g generator) pickZoneArgument() string { return g.pick("", "", ", '"+g.pick(zones...)+"'") }

func (g generator) pickTimeType() string {
	return g.pick("DateTime", "DateTime('"+g.pick(zones...)+"')", "DateTime('"+g.pick(zones...)+"')")
}

func runSeeds(t *testing.T, run func(t *testing.T, g generator, database string)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { run(t, generator{rand.New(rand.NewPCG(seed, 0))}, fmt.Sprint("seed", seed)) })
	}
}

// generateMeasure returns an expression of aggregates, the function that should combine its values, and a type for them. Many of the
// combinations depend on the batches.
func (g generator) generateMeasure() (expression, function, typeName string) {
	number := g.pick("micros", "delta", "optional", "price", "ratio")
	numberType := map[string]string{"micros": "UInt32", "delta": "Int32", "optional": "Nullable(Int32)", "price": "Decimal(18, 2)", "ratio": "Float64"}[number]
	sumType := map[string]string{"micros": "UInt64", "delta": "Int64", "optional": "Nullable(Int64)", "price": "Decimal(38, 2)", "ratio": "Float64"}[number]
	call := func(name, argument string) string {
		return fmt.Sprintf(g.pick("%s(%s)", "%sIf(%s, is_click)", "%sArray(if(is_click, [%s], []))"), name, argument)
	}
	switch g.IntN(8) {
	case 0:
		return call(g.pick("sum", "sumWithOverflow"), number), "sum", g.pick(sumType, sumType, "Int64", "Float64")
	case 1:
		formula := g.pick("sumIf(%s, is_click) - sumIf(%[1]s, NOT is_click)", "sum(%s * 2)", "sum(%s) * 3", "sum(%s / 4)", "sum(%s) + 1", "abs(sum(%s))")
		return fmt.Sprintf(formula, number), "sum", g.pick(strings.TrimPrefix(sumType, "U"), "Nullable(Float64)")
	case 2, 3:
		function = g.pick("min", "max")
		return call(function+g.pick("", "", "OrNull"), number), function, g.pick(numberType, numberType, "Nullable(Float64)", "UInt8", "String")
	case 4:
		function = g.pick("min", "max")
		return call(function, "at"), function, g.pick(g.pickTimeType(), "DateTime64(3)")
	case 5:
		function = g.pick("sumMap", "minMap", "maxMap")
		return function + "(map('all', micros))", function, g.pick("Map(String, UInt64)", "Map(String, UInt32)", "Map(String, UInt8)")
	case 6:
		function = g.pick("groupBitAnd", "groupBitOr", "groupBitXor")
		return call(function, "micros"), function, g.pick("UInt32", "UInt64", "UInt8")
	}
	return call("any", "campaign + 1"), "any", g.pick("UInt64", "Nullable(UInt64)") // Each row of a group has the same value.
}

// generateView returns the statement that creates the view name of the table source, and a query of it with a placeholder for a condition.
func (g generator) generateView(name, source string) (statement, query string) {
	expression, function, typeName := g.generateMeasure()
	engine, final, read, extra := g.pick("MergeTree", "SummingMergeTree", "AggregatingMergeTree"), "", function+"(value)", ""
	if engine == "AggregatingMergeTree" || engine == "SummingMergeTree" && function != "sum" {
		typeName, final = fmt.Sprintf("SimpleAggregateFunction(%s, %s)", function, typeName), g.pick("", "FINAL")
	}
	switch g.IntN(8) {
	case 0:
		extra, read = ", billed Float64 DEFAULT length(toString(value))", read+", sum(billed)"
	case 1:
		extra, read = ", day Date DEFAULT toDate(period)", read+", min(day)"
	}
	key := g.pick("toStartOfHour", "toStartOfDay", "toStartOfTenMinutes") + "(at" + g.pickZoneArgument() + ")"
	statement = fmt.Sprintf("CREATE MATERIALIZED VIEW %s (is_split UInt8, campaign UInt8, period %s, row_count UInt64, value %s%s) ENGINE = %s ORDER BY (is_split, campaign, period) "+
		"AS SELECT is_split, campaign, %s AS period, toUInt64(count()) AS row_count, %s AS value FROM %s GROUP BY is_split, campaign, period",
		name, g.pick("DateTime", g.pickTimeType()), typeName, extra, engine, key, expression, source)
	condition := g.pick("1", "period >= '2027-03-02 00:00:00'", "toHour(period) < 12")
	return statement, fmt.Sprintf("SELECT campaign, toDate(period) AS date, toHour(period) < 3 AS is_night, %s FROM %s %s WHERE %s AND %%s "+
		"GROUP BY campaign, date, is_night ORDER BY campaign, date, is_night", read, name, final, condition)
}

// The source has each row twice: in one insert, and in many inserts into both shards, before and after an archive.
func TestAcceptedViewIsIndependentOfBatches(t *testing.T) {
	const viewCount, splitCount = 30, 6
	node := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes[0]
	runSeeds(t, func(t *testing.T, g generator, database string) {
		source := database + ".events"
		runAll(t, node, "CREATE DATABASE "+database, fmt.Sprintf("CREATE TABLE %s (is_split UInt8, campaign UInt8, at DateTime('%s'), is_click Bool, micros UInt32, delta Int32, "+
			"optional Nullable(Int32), price Decimal(18, 2), ratio Float64) ORDER BY campaign", source, g.pick(zones...)))
		statements := map[string]string{} // By query.
		for index := range viewCount {
			statement, query := g.generateView(fmt.Sprint(database, ".view", index), source)
			if _, err := node.ExecuteWithRetries(t, client.Request{Query: statement}); err == nil {
				statements[query] = statement
			} else if code := errcode.Get(err); code != errcode.NotImplemented && code != errcode.BadArguments && code != errcode.IllegalTypeOfArgument {
				t.Errorf("%s: %v", statement, err)
			}
		}
		if len(statements) < viewCount/10 {
			t.Errorf("%d of %d views are accepted", len(statements), viewCount)
		}
		salt := g.Uint32()
		insertRows := func(isSplit, shardID int, condition string) {
			runQuery(t, node, fmt.Sprintf("INSERT INTO %s SETTINGS insert_shard_id = %d WITH cityHash64(number, %d) AS hash, toInt32(hash %% 199) - 99 AS signed "+
				"SELECT %d, number %% 3, 1803859200 + hash %% 12 * 14400 + number, hash %% 5 < 3, 3000000000 + hash %% 1000, signed, if(hash %% 7 < 3, NULL, signed), signed / 4, signed / 8 "+
				"FROM numbers(150) WHERE %s", source, shardID, salt, isSplit, condition))
		}
		for index := range splitCount {
			if index == splitCount/2 {
				runQuery(t, node, "TRUNCATE TABLE "+source)
			}
			insertRows(1, 1+g.IntN(2), fmt.Sprintf("intDiv(hash, 1000) %% %d = %d", splitCount, index))
		}
		insertRows(0, 1, "1")
		expected := map[string]string{}
		for _, isArchived := range []bool{false, true} {
			for query, statement := range statements {
				if !isArchived {
					expected[query] = runQuery(t, node, fmt.Sprintf(query, "is_split = 0"))
				}
				for _, condition := range []string{"is_split = 0", "is_split = 1"} {
					if actual := runQuery(t, node, fmt.Sprintf(query, condition)); actual != expected[query] {
						t.Errorf("%s\n  %s, archived: %t\n  returned %.500q\n  expected %.500q", statement, fmt.Sprintf(query, condition), isArchived, actual, expected[query])
						break
					}
				}
			}
			runQuery(t, node, "TRUNCATE TABLE "+source)
		}
		runQuery(t, node, "DROP DATABASE "+database)
	})
}

// eventSeconds has the epoch, a change of the offset of most zones, and the last days of DateTime.
var eventSeconds = []int{130000, 63593070, 504901800, 1289097060, 1325239200, 1508036400, 1806764400, 4294800000}

func (g generator) generatePeriod(isKey bool) string {
	periods := []string{
		"toStartOfMinute(at%s)", "toStartOfFiveMinutes(at%s)", "toStartOfTenMinutes(at%s)", "toStartOfFifteenMinutes(at%s)", "toStartOfHour(at%s)", "toStartOfDay(at%s)",
		"toDate(at%s)", "toYYYYMMDD(at%s)", "toStartOfInterval(at, INTERVAL " + g.pick("20 second", "30 minute", "60 minute", "1 hour", "1 day", "7 second") + "%s)",
	}
	if !isKey {
		periods = append(periods, "toDate(at%s)", "toHour(at%s)", "toMinute(at%s)", "toYYYYMM(at%s)", "toMonday(at%s)", "toStartOfMonth(at%s)", "toDayOfMonth(at%s)",
			"toStartOfInterval(at, INTERVAL "+g.pick("100 second", "1440 minute", "5 hour", "3 day", "1 week")+"%s)")
	}
	return fmt.Sprintf(g.pick(periods...), g.pickZoneArgument())
}

// Each projection has its own aggregate, so a query can choose it.
func TestProjectionsAndCachesChangeNoResult(t *testing.T) {
	const projectionCount, queryCount = 12, 120
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runSeeds(t, func(t *testing.T, g generator, table string) {
		var definitions, commands []string
		for index := range projectionCount {
			definitions = append(definitions, fmt.Sprintf("PROJECTION p%d (SELECT count(), sum(bitXor(id, %[1]d)) GROUP BY %s)", index, g.generatePeriod(true)))
			commands = append(commands, fmt.Sprint("MATERIALIZE PROJECTION p", index))
		}
		create := fmt.Sprintf("CREATE TABLE %s (id UInt32, at %s, %s) ORDER BY id", table, g.pickTimeType(), strings.Join(definitions, ", "))
		materialize := fmt.Sprintf("ALTER TABLE %s %s SETTINGS mutations_sync = 1", table, strings.Join(commands, ", "))
		// Each remainder has equally many rows.
		deleteRows := func(remainder int) string {
			return fmt.Sprintf("DELETE FROM %s WHERE id %% 10 = %d SETTINGS mutations_sync = 1", table, remainder)
		}
		runAll(t, node, create, fmt.Sprintf("INSERT INTO %s SELECT number, %s[1 + number %% %d] - 130000 + intDiv(number, %[3]d) * 173 FROM numbers(12000)",
			table, strings.ReplaceAll(fmt.Sprint(eventSeconds), " ", ", "), len(eventSeconds)), "ALTER TABLE "+table+" FREEZE WITH NAME '"+table+"'", deleteRows(0), materialize)
		projectedCount := 0
		compareQueries := func(count int) {
			for range count {
				bound := fmt.Sprintf("at %s toDateTime(%d)", g.pick("<", "<=", ">", ">="), eventSeconds[g.IntN(len(eventSeconds))]+(g.IntN(9)-4)*[]int{1, 450, 3600}[g.IntN(3)])
				query := fmt.Sprintf("SELECT %s AS key, count(), sum(bitXor(id, %d)) FROM %s WHERE %s GROUP BY key ORDER BY key SETTINGS session_timezone = '%s'",
					g.pick(g.generatePeriod(false), g.generatePeriod(false), "0"), g.IntN(projectionCount), table, g.pick("1", bound), g.pick("UTC", "UTC", "UTC", g.pick(zones...)))
				if strings.Contains(runQuery(t, node, "EXPLAIN "+query), "Projection") {
					projectedCount++
				}
				expected := runQuery(t, node, query+", optimize_use_projections = 0, use_query_condition_cache = 0")
				for range 3 { // The second run fills the cache of states, and the third reads it.
					if runQuery(t, node, query) != expected {
						t.Errorf("%s\n  has another result without projections and caches, in\n  %s", query, create)
						break
					}
				}
			}
		}
		compareQueries(queryCount)
		runAll(t, node, "TRUNCATE TABLE "+table, "ALTER TABLE "+table+" ATTACH BACKUP '"+table+"' SETTINGS allow_deleted_rows = 1", deleteRows(1))
		compareQueries(queryCount / 6)
		if projectedCount < queryCount/10 {
			t.Errorf("only %d queries have used a projection", projectedCount)
		}
		runQuery(t, node, "DROP TABLE "+table)
	})
}
