package workload

import (
	"fmt"
	"time"
)

// BuildTrafficQuery returns a dashboard's traffic panel over table for event times in [from, to].
func BuildTrafficQuery(table string, from, to time.Time) string {
	return fmt.Sprintf("SELECT toStartOfInterval(toDateTime(event_time), INTERVAL 300 second) AS time, event_type, "+
		"count() AS events FROM %s WHERE event_time >= toDateTime(%d) AND event_time <= toDateTime(%d) "+
		"GROUP BY time, event_type ORDER BY time, event_type", table, from.Unix(), to.Unix())
}

// BuildCampaignQuery returns the campaign report of LargestAdvertiser over table, from the UTC day of since.
func BuildCampaignQuery(table string, since time.Time) string {
	return fmt.Sprintf("SELECT campaign_id, countIf(event_type = 'impression') AS imps, "+
		"countIf(event_type = 'click') AS clicks, round(100 * clicks / nullIf(imps, 0), 3) AS ctr, "+
		"round(sum(cost_micros) / 1000 / greatest(imps, 1), 4) AS cpm FROM %s "+
		"WHERE advertiser_id = %d AND event_date >= '%s' GROUP BY campaign_id ORDER BY imps DESC, campaign_id",
		table, LargestAdvertiser, since.UTC().Format(time.DateOnly))
}
