CREATE TABLE events ENGINE = MergeTree PARTITION BY toYYYYMMDD(event_time) ORDER BY (advertiser_id, campaign_id, event_time) AS SELECT
    toDateTime(1803859200 + number * 10, 'UTC') AS event_time,
    toDate(event_time) AS event_date,
    cityHash64(number) AS event_id,
    toLowCardinality(if(cityHash64(number, 1) % 10 = 0, 'click', 'impression')) AS event_type,
    toUInt32(3 + cityHash64(number, 2) % 5) AS advertiser_id,
    toUInt32(advertiser_id * 100 + cityHash64(number, 3) % 4) AS campaign_id,
    toUInt32(cityHash64(number, 4) % 300) AS publisher_id,
    cityHash64(cityHash64(number, 5) % 4000) AS user_id,
    toLowCardinality(['US', 'GB', 'DE', ''][1 + cityHash64(number, 6) % 4]) AS country,
    toLowCardinality(['mobile', 'desktop', 'tv'][1 + cityHash64(number, 7) % 3]) AS device,
    concat('https://site', toString(publisher_id % 7), '.example/', ['sport', 'news'][1 + number % 2], '/', toString(number % 1000)) AS page_url,
    toInt64(cityHash64(number, 8) % 5000) - 100 AS cost_micros,
    toFloat32(number % 8) / 8 AS viewability,
    toUInt16(cityHash64(number, 9) % 900) AS latency_ms,
    toUInt8(number % 37 = 0) AS is_invalid
FROM numbers(60000);

CREATE TABLE conversions ENGINE = MergeTree PARTITION BY toYYYYMM(converted_at) ORDER BY (advertiser_id) AS SELECT
    toUUID(concat('00000000-0000-4000-8000-', toString(100000000000 + number % 150))) AS conversion_id,
    toDateTime64(1803859200 + number * 20000, 3, 'UTC') AS converted_at,
    if(number % 3 = 0, NULL, converted_at) AS clicked_at,
    if(number % 4 = 0, NULL, number % 50) AS impression_id,
    toUInt32(3 + number % 5) AS advertiser_id,
    toUInt32(advertiser_id * 100 + number % 3) AS campaign_id,
    cityHash64(number * 7 % 4000) AS user_id,
    CAST(1 + cityHash64(number) % 4, 'Enum8(\'purchase\' = 1, \'signup\' = 2, \'install\' = 3, \'refund\' = 4)') AS kind,
    CAST(toDecimal64(cityHash64(number, 1) % 100000, 6) / 1000, 'Decimal(18, 6)') AS revenue,
    toFixedString(['USD', 'EUR', 'GBP'][1 + number % 3], 3) AS currency,
    CAST(if(number % 5 = 0, NULL, ['spring', 'vip'][1 + number % 2]), 'LowCardinality(Nullable(String))') AS coupon,
    toIPv4(toUInt32(167772160 + number % 9)) AS client_ip,
    CAST(number % 2, 'Bool') AS consented,
    CAST(range(number % 4), 'Array(UInt32)') AS segment_ids,
    CAST(map('channel', ['web', 'app'][1 + number % 2]), 'Map(LowCardinality(String), String)') AS attrs,
    multiIf(number % 11 = 0, nan, number % 13 = 0, NULL, number / 4) AS score
FROM numbers(400);
