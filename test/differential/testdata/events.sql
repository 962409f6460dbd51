-- Rows of ads.events for ClickHouse to generate. A few event IDs occur twice, so that the search for duplicates has a result.
WITH (index, limit) -> cityHash64({seed:UInt64}, number, index) % limit AS draw
SELECT
    toDateTime('2027-03-01 00:00:00', 'UTC') + draw(1, 7 * 86400) AS event_time,
    if(draw(2, 50) = 0, draw(3, 200), intHash64(number)) AS event_id,
    intHash64(intDiv(number, 2)) AS impression_id,
    if(draw(4, 10) = 0, 'click', 'impression') AS event_type,
    toUInt32([1, 3, 7, 7, 7, 20][1 + draw(5, 6)]) AS advertiser_id,
    toUInt32(advertiser_id * 100 + draw(6, 4)) AS campaign_id,
    toUInt32(draw(7, 500)) AS creative_id,
    toUInt32(draw(8, 40)) AS publisher_id,
    intHash64(draw(9, 1 + draw(10, 5000))) AS user_id,
    ['US', 'DE', 'JP', 'BR', ''][1 + draw(11, 5)] AS country,
    ['mobile', 'desktop', 'tv'][1 + draw(12, 3)] AS device,
    concat('https://site', toString(draw(13, 12)), '.example/', ['sport', 'news', 'sports'][1 + draw(14, 3)], '/', toString(draw(15, 99))) AS page_url,
    toInt64(draw(16, 9000)) AS bid_micros,
    toInt64(draw(17, 5000)) AS cost_micros,
    toFloat32(draw(18, 1000) / 1000) AS viewability,
    toUInt16(draw(19, 1 + draw(20, 2000))) AS latency_ms,
    toUInt8(draw(21, 30) = 0) AS is_invalid
FROM numbers({start:UInt64}, 5000)
