-- Rows of ads.conversions for ClickHouse to generate.
WITH (index, limit) -> cityHash64({seed:UInt64}, number, index) % limit AS draw
SELECT
    reinterpretAsUUID(MD5(toString(number))) AS conversion_id,
    fromUnixTimestamp64Milli(toInt64(1803600000000 + draw(1, 864000000)), 'UTC') AS converted_at,
    if(draw(2, 3) = 0, NULL, converted_at - INTERVAL 1 HOUR) AS clicked_at,
    if(draw(3, 4) = 0, NULL, intHash64(number)) AS impression_id,
    toUInt32([1, 3, 7][1 + draw(4, 3)]) AS advertiser_id,
    toUInt32(advertiser_id * 100 + draw(5, 3)) AS campaign_id,
    intHash64(draw(6, 5000)) AS user_id,
    CAST(1 + draw(7, 4), 'Enum8(\'purchase\' = 1, \'signup\' = 2, \'install\' = 3, \'refund\' = 4)') AS kind,
    toDecimal64(draw(8, 100000000), 6) / 1000000 AS revenue,
    toFixedString(['USD', 'EUR', 'JPY'][1 + draw(9, 3)], 3) AS currency,
    toLowCardinality([NULL, 'SPRING', 'VIP'][1 + draw(10, 3)]) AS coupon,
    toIPv4(toUInt32(draw(11, 4294967296))) AS client_ip,
    toBool(draw(12, 2)) AS consented,
    arrayMap(index -> toUInt32(cityHash64(number, index) % 15), range(draw(13, 4))) AS segment_ids,
    arrayMap(index -> concat('sku-', toString(index)), range(draw(14, 3))) AS skus,
    map(['channel', 'source'][1 + draw(15, 2)], ['search', 'social'][1 + draw(16, 2)]) AS attrs
FROM numbers({start:UInt64}, 300)
