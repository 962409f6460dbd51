-- The reference schema of an advertising platform, as it would be written for a ClickHouse cluster.

CREATE DATABASE IF NOT EXISTS ads ON CLUSTER main;

CREATE TABLE IF NOT EXISTS ads.events ON CLUSTER main
(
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
)
ENGINE = ReplicatedMergeTree('/clickhouse/tables/{shard}/ads/events', '{replica}')
PARTITION BY toYYYYMMDD(event_time)
ORDER BY (advertiser_id, campaign_id, event_time)
TTL event_time + INTERVAL 90 DAY
SETTINGS index_granularity = 8192, ttl_only_drop_parts = 1;

CREATE TABLE IF NOT EXISTS ads.conversions ON CLUSTER main
(
    conversion_id UUID,
    converted_at  DateTime64(3, 'UTC'),
    clicked_at    Nullable(DateTime64(3, 'UTC')),
    impression_id Nullable(UInt64),
    advertiser_id UInt32,
    campaign_id   UInt32,
    user_id       UInt64,
    kind          Enum8('purchase' = 1, 'signup' = 2, 'install' = 3, 'refund' = 4),
    revenue       Decimal(18, 6),
    currency      FixedString(3),
    coupon        LowCardinality(Nullable(String)),
    client_ip     IPv4,
    consented     Bool DEFAULT false,
    segment_ids   Array(UInt32),
    skus          Array(String),
    attrs         Map(LowCardinality(String), String)
)
ENGINE = ReplicatedMergeTree('/clickhouse/tables/{shard}/ads/conversions', '{replica}')
PARTITION BY toYYYYMM(converted_at)
ORDER BY (advertiser_id, toDate(converted_at), conversion_id);

CREATE TABLE IF NOT EXISTS ads.events_all ON CLUSTER main AS ads.events
ENGINE = Distributed(main, ads, events, cityHash64(user_id));
