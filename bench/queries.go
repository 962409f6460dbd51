package main

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/clients/workload"
)

// The data of the query benchmark covers 1 to 7 March 2027.
var queryDataStart = time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC)

const queryDataDuration = 7 * 24 * time.Hour

// The relative differences that two correct answers can have.
const (
	roundingTolerance = 1e-9
	uniqTolerance     = 0.03
	quantileTolerance = 0.2 // Both systems sample, and the distributions are steep.
)

type benchmarkQuery struct {
	name, text string
	// tolerances holds the tolerance of each leading column. The default is roundingTolerance.
	tolerances []float64
}

// benchmarkQueries has nine scans and lookups, and then the everyday queries of an advertising platform.
// Each has a total order, so that the answers can be compared.
var benchmarkQueries = []benchmarkQuery{
	{name: "spend_by_campaign_hour", text: `SELECT campaign_id, toStartOfHour(event_time) AS hour, sum(cost_micros) FROM ads.events
		WHERE advertiser_id = 7 GROUP BY campaign_id, hour ORDER BY campaign_id, hour`},
	{name: "filtered_spend_full_scan", text: `SELECT campaign_id, toStartOfHour(event_time) AS hour, sum(cost_micros) AS spend
		FROM ads.events WHERE country = 'US' AND device = 'mobile' GROUP BY campaign_id, hour
		ORDER BY spend DESC, campaign_id, hour LIMIT 100`},
	{name: "top_publishers", text: `SELECT publisher_id, sum(cost_micros) AS spend FROM ads.events GROUP BY publisher_id
		ORDER BY spend DESC, publisher_id LIMIT 10`},
	{name: "ctr_by_campaign", text: `SELECT campaign_id, countIf(event_type = 'click') / countIf(event_type = 'impression')
		FROM ads.events GROUP BY campaign_id ORDER BY count() DESC, campaign_id LIMIT 100`},
	{name: "uniq_users", text: `SELECT uniq(user_id) FROM ads.events`, tolerances: []float64{uniqTolerance}},
	{name: "uniq_exact_users", text: `SELECT uniqExact(user_id) FROM ads.events`},
	{name: "bid_quantiles", text: `SELECT device, quantiles(0.5, 0.99)(bid_micros) FROM ads.events GROUP BY device ORDER BY device`,
		tolerances: []float64{0, quantileTolerance}},
	{name: "url_like", text: `SELECT count() FROM ads.events WHERE page_url LIKE '%/sport/article-a%'`},
	// This campaign has rank 500 of 20,000.
	{name: "key_prefix_lookup", text: `SELECT count(), sum(cost_micros) FROM ads.events WHERE advertiser_id = 1165 AND campaign_id = 116502`},

	{name: "Q01_daily_totals", text: `SELECT event_date, count() AS n, sum(cost_micros) AS micros FROM ads.events
		GROUP BY event_date ORDER BY event_date`},
	{name: "Q02_duplicates", text: `SELECT event_id, count() AS copies FROM ads.events WHERE event_date = '2027-03-02'
		GROUP BY event_id HAVING copies > 1 ORDER BY event_id LIMIT 100`},
	{name: "Q03_traffic_panel", text: workload.BuildTrafficQuery("ads.events", queryDataStart.Add(24*time.Hour), queryDataStart.Add(30*time.Hour))},
	{name: "Q04_campaign_report", text: workload.BuildCampaignQuery("ads.events", queryDataStart)},
	{name: "Q05_invoice", text: `SELECT advertiser_id, sumIf(cost_micros, NOT is_invalid) AS billable,
		sumIf(cost_micros, is_invalid = 1) AS credited, intDiv(billable + 5000, 10000) AS cents FROM ads.events
		WHERE toYYYYMM(event_time) = 202703 GROUP BY advertiser_id ORDER BY advertiser_id`},
	{name: "Q06_local_days", text: `SELECT toDate(event_time, 'America/New_York') AS day, sum(cost_micros) / 1e6 AS usd
		FROM ads.events WHERE advertiser_id = 7 GROUP BY day ORDER BY day`},
	{name: "Q07_reach", text: `SELECT campaign_id, uniq(user_id) AS approx_reach, uniqExact(user_id) AS reach,
		round(count() / reach, 2) AS frequency FROM ads.events WHERE advertiser_id IN (3, 7) AND event_type = 'impression'
		GROUP BY campaign_id ORDER BY campaign_id`, tolerances: []float64{0, uniqTolerance}},
	{name: "Q08_latency", text: `SELECT device, quantiles(0.5, 0.95, 0.99)(latency_ms) AS p, avg(latency_ms) AS mean,
		max(latency_ms) AS worst FROM ads.events WHERE event_time BETWEEN '2027-03-02 00:00:00' AND '2027-03-02 23:59:59'
		GROUP BY device ORDER BY device`, tolerances: []float64{0, quantileTolerance}},
	{name: "Q09_raw_events", text: `SELECT * FROM ads.events WHERE advertiser_id = 7 AND campaign_id = 701
		AND page_url LIKE '%/sport/%' ORDER BY event_time DESC, event_id LIMIT 50 OFFSET 50`},
	{name: "Q10_countries", text: `SELECT DISTINCT country FROM ads.events
		WHERE event_time >= toDateTime('2027-03-07 00:00:00', 'UTC') - INTERVAL 1 DAY AND country != '' ORDER BY country`},
	{name: "Q11_exposure_bands", text: `SELECT multiIf(n = 1, '1', n <= 5, '2-5', '6+') AS band, count() AS users FROM
		(SELECT user_id, count() AS n FROM ads.events WHERE event_type = 'impression' AND advertiser_id = 7 GROUP BY user_id)
		GROUP BY band ORDER BY band`},
}

// compareAnswers returns an error for the first difference between two TabSeparated answers.
func compareAnswers(actual, expected string, tolerances []float64) error {
	actualRows, expectedRows := strings.Split(actual, "\n"), strings.Split(expected, "\n")
	if len(actualRows) != len(expectedRows) {
		return fmt.Errorf("%d rows, expected %d", len(actualRows), len(expectedRows))
	}
	for row := range expectedRows {
		actualCells, expectedCells := strings.Split(actualRows[row], "\t"), strings.Split(expectedRows[row], "\t")
		isEqual := len(actualCells) == len(expectedCells)
		for index := 0; isEqual && index < len(expectedCells); index++ {
			tolerance := 0.0
			if index < len(tolerances) {
				tolerance = tolerances[index]
			}
			isEqual = areCellsEqual(actualCells[index], expectedCells[index], tolerance)
		}
		if !isEqual {
			return fmt.Errorf("row %d is %q, expected %q", row+1, actualRows[row], expectedRows[row])
		}
	}
	return nil
}

// areCellsEqual compares text, a number or an array of numbers. Without a tolerance, integers must be equal.
func areCellsEqual(actual, expected string, tolerance float64) bool {
	if actual == expected {
		return true
	}
	if strings.Contains(expected, ".") {
		tolerance = max(tolerance, roundingTolerance)
	}
	actualValues, expectedValues := strings.Split(strings.Trim(actual, "[]"), ","), strings.Split(strings.Trim(expected, "[]"), ",")
	isEqual := tolerance > 0 && len(actualValues) == len(expectedValues)
	for index := 0; isEqual && index < len(expectedValues); index++ {
		actualValue, actualError := strconv.ParseFloat(actualValues[index], 64)
		expectedValue, expectedError := strconv.ParseFloat(expectedValues[index], 64)
		isEqual = actualError == nil && expectedError == nil && math.Abs(actualValue-expectedValue) <= tolerance*math.Abs(expectedValue)
	}
	return isEqual
}
