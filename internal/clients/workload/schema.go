// Package workload generates the data of an advertising platform for the drill, tests and benchmarks.
//
// A batch of ads.events is a pure function of a seed and a Batch, so a client records only which batches
// were acknowledged and computes their expected content again later. event_id is an invertible permutation
// of (batch number, row index): the IDs look random to an encoder, never collide, and let a query group the
// stored rows by the batch that they came from (see BuildChecksumQuery).
package workload

import (
	"fmt"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// Database is the database of the tables in this package.
const Database = "ads"

// CreateDatabase creates Database.
const CreateDatabase = "CREATE DATABASE IF NOT EXISTS ads ON CLUSTER '{cluster}'"

// EventColumns declares the columns of an events table.
const EventColumns = `(
    event_time    DateTime('UTC') CODEC(Delta, ZSTD(1)),
    event_date    Date MATERIALIZED toDate(event_time),
    event_id      UInt64 COMMENT 'unique per event',
    impression_id UInt64 COMMENT 'shared by an impression and its clicks',
    event_type    LowCardinality(String),
    advertiser_id UInt32,
    campaign_id   UInt32,
    creative_id   UInt32,
    publisher_id  UInt32,
    user_id       UInt64,
    country       LowCardinality(String),
    device        LowCardinality(String) DEFAULT 'unknown',
    page_url      String CODEC(ZSTD(3)),
    bid_micros    Int64,
    cost_micros   Int64,
    viewability   Float32,
    latency_ms    UInt16,
    is_invalid    UInt8 DEFAULT 0
)`

// EventKeys declares the partition key and the sort key of an events table.
const EventKeys = "PARTITION BY toYYYYMMDD(event_time) ORDER BY (advertiser_id, campaign_id, event_time)"

// EventTTLDays is the age at which the rows of BuildCreateEvents expire.
const EventTTLDays = 90

// BuildCreateEvents returns the statement that creates the events table ads.<name>.
func BuildCreateEvents(name string) string { return buildCreateEvents(name, EventKeys, EventTTLDays) }

// BuildCreateHourlyEvents is BuildCreateEvents with a partition for each hour.
func BuildCreateHourlyEvents(name string, ttlDays int) string {
	return buildCreateEvents(name, strings.Replace(EventKeys, "toYYYYMMDD", "toStartOfHour", 1), ttlDays)
}

func buildCreateEvents(name, keys string, ttlDays int) string {
	return fmt.Sprintf(`CREATE TABLE IF NOT EXISTS ads.%[1]s ON CLUSTER '{cluster}'
%[2]s
ENGINE = ReplicatedMergeTree('/clickhouse/tables/{shard}/ads/%[1]s', '{replica}')
%[3]s
TTL event_time + INTERVAL %[4]d DAY
SETTINGS index_granularity = 8192, ttl_only_drop_parts = 1`, name, EventColumns, keys, ttlDays)
}

// BuildCreateDistributed returns the statement that creates ads.<name>_all as another name of ads.<name>.
func BuildCreateDistributed(name string) string {
	return fmt.Sprintf(`CREATE TABLE IF NOT EXISTS ads.%[1]s_all ON CLUSTER '{cluster}' AS ads.%[1]s
ENGINE = Distributed('{cluster}', ads, %[1]s, cityHash64(user_id))`, name)
}

// ListSchemaStatements returns the statements that create ads.<name> and ads.<name>_all, in order.
func ListSchemaStatements(name string) []string {
	return []string{CreateDatabase, BuildCreateEvents(name), BuildCreateDistributed(name)}
}

// BuildInsert returns the statement that inserts EventFields into table, for data in the named format.
func BuildInsert(table, formatName string) string {
	return fmt.Sprintf("INSERT INTO %s (%s) FORMAT %s", table, joinFieldNames(), formatName)
}

func joinFieldNames() string {
	names := make([]string, len(EventFields))
	for index, field := range EventFields {
		names[index] = field.Name
	}
	return strings.Join(names, ", ")
}

// The indexes of the columns in EventFields and in generated blocks.
const (
	EventTime = iota
	EventID
	ImpressionID
	EventType
	AdvertiserID
	CampaignID
	CreativeID
	PublisherID
	UserID
	Country
	Device
	PageURL
	BidMicros
	CostMicros
	Viewability
	LatencyMilliseconds
	IsInvalid
)

var lowCardinalityString = column.String.WithLowCardinality(true)

// EventFields lists the columns that an insert supplies: all except the materialized event_date.
var EventFields = []column.Field{
	EventTime:           {Name: "event_time", Type: &column.Type{Kind: column.KindDateTime, TimeZone: "UTC"}},
	EventID:             {Name: "event_id", Type: column.UInt64},
	ImpressionID:        {Name: "impression_id", Type: column.UInt64},
	EventType:           {Name: "event_type", Type: lowCardinalityString},
	AdvertiserID:        {Name: "advertiser_id", Type: column.UInt32},
	CampaignID:          {Name: "campaign_id", Type: column.UInt32},
	CreativeID:          {Name: "creative_id", Type: column.UInt32},
	PublisherID:         {Name: "publisher_id", Type: column.UInt32},
	UserID:              {Name: "user_id", Type: column.UInt64},
	Country:             {Name: "country", Type: lowCardinalityString},
	Device:              {Name: "device", Type: lowCardinalityString},
	PageURL:             {Name: "page_url", Type: column.String},
	BidMicros:           {Name: "bid_micros", Type: column.Int64},
	CostMicros:          {Name: "cost_micros", Type: column.Int64},
	Viewability:         {Name: "viewability", Type: column.Float32},
	LatencyMilliseconds: {Name: "latency_ms", Type: column.UInt16},
	IsInvalid:           {Name: "is_invalid", Type: column.UInt8},
}
