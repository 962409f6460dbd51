package workload

import (
	"fmt"
	"time"
)

// The rollup of the events has sums, counts and reach for each campaign and minute. A state of uniq would have up to 512 KiB in each shard.
const (
	RollupName     = "campaign_minutes"
	RollupKeys     = "advertiser_id, campaign_id, event_date, toStartOfMinute(event_time)"
	RollupMeasures = "count(), countIf(event_type = 'impression'), countIf(event_type = 'click'), sum(cost_micros), uniqHLL12(user_id)"
)

// BuildAddRollup returns the statement that adds the rollup to table.
func BuildAddRollup(table string) string {
	return fmt.Sprintf("ALTER TABLE %s ADD PROJECTION IF NOT EXISTS %s (SELECT %s, %s GROUP BY %[3]s)", table, RollupName, RollupKeys, RollupMeasures)
}

// Panel is a time range of a dashboard that ends now.
type Panel struct {
	Duration time.Duration
	// PeriodFunction returns the start of the period of one point of the chart.
	PeriodFunction string
	// StartUnit divides the start of the range.
	StartUnit time.Duration
}

// The panels of a campaign.
var (
	LivePanel  = Panel{20 * time.Minute, "toStartOfMinute", time.Second}
	DayPanel   = Panel{24 * time.Hour, "toStartOfHour", time.Hour}
	MonthPanel = Panel{30 * 24 * time.Hour, "toStartOfDay", 24 * time.Hour}
)

// BuildCampaignPanelQuery returns the measures of one campaign for each period of panel.
// random selects the campaign, with the distribution of the rows.
func BuildCampaignPanelQuery(table string, random uint32, panel Panel, now time.Time) string {
	advertiser, campaign := sampleCampaign(random)
	return fmt.Sprintf("SELECT %s(event_time) AS time, %s FROM %s WHERE advertiser_id = %d AND campaign_id = %d "+
		"AND event_time >= toDateTime(%d) AND event_time <= toDateTime(%d) GROUP BY time ORDER BY time",
		panel.PeriodFunction, RollupMeasures, table, advertiser, campaign, now.Add(-panel.Duration).Truncate(panel.StartUnit).Unix(), now.Unix())
}
