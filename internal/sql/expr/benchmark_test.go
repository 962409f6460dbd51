package expr

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

func BenchmarkEvaluate(b *testing.B) {
	const rowCount = 8192
	random := rand.New(rand.NewPCG(1, 1))
	times, campaigns, costs := make([]uint32, rowCount), make([]uint32, rowCount), make([]int64, rowCount)
	urls, kinds := column.NewStrings(), &column.Dictionary{Values: column.NewStrings("impression", "click", "conversion")}
	for row := range rowCount {
		times[row], campaigns[row], costs[row] = 1803945600+random.Uint32N(40000), random.Uint32N(20), random.Int64N(9000)
		section := []string{"news", "sports", "finance", "travel", "technology"}[random.IntN(5)]
		urls.AppendString(fmt.Sprintf("https://www.site%d.example/%s/article-%016x", random.IntN(50000), section, random.Uint64()))
		kinds.Codes = append(kinds.Codes, random.Uint32N(3))
	}
	fields := []column.Field{
		{Name: "time", Type: column.DateTime}, {Name: "campaign", Type: column.UInt32}, {Name: "cost", Type: column.Int64},
		{Name: "url", Type: column.String}, {Name: "kind", Type: column.String.WithLowCardinality(true)},
	}
	block := &column.Block{RowCount: rowCount, Vectors: []column.Vector{
		column.NewFixed(times...), column.NewFixed(campaigns...), column.NewFixed(costs...), urls, kinds,
	}}
	for _, text := range []string{
		"campaign = 7", "campaign > 3 AND cost < 100", "campaign IN (3, 7)", "campaign IN (1, 3, 5, 7, 9, 11)", "kind = 'click'",
		"cost * 2 + campaign", "cost / 1e6", "campaign % 7", "if(campaign > 9, cost, 0)", "multiIf(campaign = 1, '1', campaign <= 5, '2-5', '6+')",
		"caseWithExpression(campaign, " + nestTemplate("#, 'name #', @", "NULL", 20) + ")",
		"toDate(time)", "toDate(time, 'America/New_York')", "toYYYYMMDD(time)", "toYYYYMM(time) = 202703", "toStartOfHour(time)", "toHour(time)",
		"url LIKE '%/sports/article-a%'", "url LIKE '%/sport/%'", "url ILIKE '%/SPORTS/%'", "domain(url)", "cityHash64(cost, campaign)",
	} {
		program, err := Compile(parse(b, text), fields, Options{})
		if err != nil {
			b.Fatal(err)
		}
		b.Run(text, func(b *testing.B) {
			b.ReportAllocs()
			evaluator := program.NewEvaluator()
			for b.Loop() {
				if _, err := evaluator.Evaluate(block); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowCount), "ns/row")
		})
	}
}

func BenchmarkSelectRows(b *testing.B) {
	const rowCount = 8192
	for _, percent := range []uint32{1, 50} {
		random, flags := rand.New(rand.NewPCG(1, 1)), make([]uint8, rowCount)
		for row := range flags {
			flags[row] = column.ToByte(random.Uint32N(100) < percent)
		}
		program, err := CompileFilter(parse(b, "flag = 1"), []column.Field{{Name: "flag", Type: column.UInt8}}, Options{})
		if err != nil {
			b.Fatal(err)
		}
		b.Run(fmt.Sprint(percent, "%"), func(b *testing.B) {
			b.ReportAllocs()
			evaluator, block := program.NewEvaluator(), &column.Block{RowCount: rowCount, Vectors: []column.Vector{column.NewFixed(flags...)}}
			var rows []uint32
			for b.Loop() {
				if rows, err = evaluator.SelectRows(block, rows); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowCount), "ns/row")
		})
	}
}
