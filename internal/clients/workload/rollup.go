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

// Panel is a time range of a dashboard that ends now.
type Panel struct {
	Duration time.Duration
	// PeriodFunction returns the start of the period of one point of the chart.
	PeriodFunction string
}

// The panels of a campaign.
var (
	LivePanel  = Panel{20 * time.Minute, "toStartOfMinute"}
	DayPanel   = Panel{24 * time.Hour, "toStartOfHour"}
	MonthPanel = Panel{30 * 24 * time.Hour, "toStartOfDay"}
)

// BuildCampaignPanelQuery returns the measures of one campaign for each period of panel. The bounds are not rounded to periods.
// random selects the campaign, with the distribution of the rows.
func BuildCampaignPanelQuery(table string, random uint32, panel Panel, now time.Time) string {
	advertiser, campaign := sampleCampaign(random)
	return fmt.Sprintf("SELECT %s(event_time) AS time, %s FROM %s WHERE advertiser_id = %d AND campaign_id = %d "+
		"AND event_time >= toDateTime(%d) AND event_time <= toDateTime(%d) GROUP BY time ORDER BY time",
		panel.PeriodFunction, RollupMeasures, table, advertiser, campaign, now.Add(-panel.Duration).Unix(), now.Unix())
}
