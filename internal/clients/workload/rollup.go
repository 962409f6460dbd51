package workload

import (
	"fmt"
	"time"
)

// The rollup of the events has sums, counts and reach for each campaign and minute.
const (
	RollupName     = "campaign_minutes"
	RollupKeys     = "advertiser_id, campaign_id, event_date, toStartOfMinute(event_time)"
	RollupMeasures = "count(), countIf(event_type = 'impression'), countIf(event_type = 'click'), sum(cost_micros), uniq(user_id)"
)

// BuildAddRollup returns the statement that adds the rollup to table.
func BuildAddRollup(table string) string {
	return fmt.Sprintf("ALTER TABLE %s ADD PROJECTION IF NOT EXISTS %s (SELECT %s, %s GROUP BY %[3]s)", table, RollupName, RollupKeys, RollupMeasures)
}

// BuildCampaignPanelQuery returns the measures of one campaign for each minute in [from, to]. random selects the campaign,
// with the distribution of the rows.
func BuildCampaignPanelQuery(table string, random uint32, from, to time.Time) string {
	advertiser, campaign := sampleCampaign(random)
	return fmt.Sprintf("SELECT toStartOfMinute(event_time) AS time, %s FROM %s WHERE advertiser_id = %d AND campaign_id = %d "+
		"AND event_time >= toDateTime(%d) AND event_time <= toDateTime(%d) GROUP BY time ORDER BY time", RollupMeasures, table, advertiser, campaign, from.Unix(), to.Unix())
}
