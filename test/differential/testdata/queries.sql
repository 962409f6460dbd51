-- Everyday queries over schema.sql, for data of 1-7 March 2027. The parameters are advertiser=7 and since=2027-03-01.

SELECT event_date, count() AS n, sum(cost_micros) AS micros FROM ads.events_all GROUP BY event_date ORDER BY event_date;

SELECT event_id, count() AS copies FROM ads.events_all WHERE event_date = '2027-03-02' GROUP BY event_id HAVING copies > 1 ORDER BY event_id LIMIT 100;

SELECT toStartOfInterval(toDateTime(event_time), INTERVAL 300 second) AS time, event_type, count() AS events FROM "ads"."events_all" WHERE event_time >= toDateTime(1803945600) AND event_time <= toDateTime(1803967200) GROUP BY time, event_type ORDER BY time, event_type;

SELECT campaign_id, countIf(event_type = 'impression') AS imps, countIf(event_type = 'click') AS clicks, round(100 * clicks / nullIf(imps, 0), 3) AS ctr, round(sum(cost_micros) / 1000 / greatest(imps, 1), 4) AS cpm FROM ads.events_all WHERE advertiser_id = {advertiser:UInt32} AND event_date >= {since:Date} GROUP BY campaign_id ORDER BY imps DESC, campaign_id;

SELECT advertiser_id, sumIf(cost_micros, NOT is_invalid) AS billable, sumIf(cost_micros, is_invalid = 1) AS credited, intDiv(billable + 5000, 10000) AS cents FROM ads.events_all WHERE toYYYYMM(event_time) = 202703 GROUP BY advertiser_id ORDER BY advertiser_id;

SELECT toDate(event_time, 'America/New_York') AS day, sum(cost_micros) / 1e6 AS usd FROM ads.events_all WHERE advertiser_id = 7 GROUP BY day ORDER BY day;

SELECT campaign_id, uniq(user_id) AS approx_reach, uniqExact(user_id) AS reach, round(count() / reach, 2) AS frequency FROM ads.events_all WHERE advertiser_id IN (3, 7) AND event_type = 'impression' GROUP BY campaign_id ORDER BY campaign_id;

SELECT device, quantiles(0.5, 0.95, 0.99)(latency_ms) AS p, avg(latency_ms) AS mean, max(latency_ms) AS worst FROM ads.events_all WHERE event_time BETWEEN '2027-03-02 00:00:00' AND '2027-03-02 23:59:59' GROUP BY device ORDER BY device;

SELECT * FROM ads.events_all WHERE advertiser_id = 7 AND campaign_id = 701 AND page_url LIKE '%/sport/%' ORDER BY event_time DESC, event_id LIMIT 50 OFFSET 50;

SELECT DISTINCT country FROM ads.events_all WHERE event_time >= toDateTime('2027-03-07 00:00:00', 'UTC') - INTERVAL 1 DAY AND country != '' ORDER BY country;

SELECT multiIf(n = 1, '1', n <= 5, '2-5', '6+') AS band, count() AS users FROM (SELECT user_id, count() AS n FROM ads.events_all WHERE event_type = 'impression' AND advertiser_id = 7 GROUP BY user_id) GROUP BY band ORDER BY band;

SELECT currency, sumIf(revenue, kind = 'purchase') - sumIf(revenue, kind = 'refund') AS net, count(impression_id) AS attributed, countIf(clicked_at IS NULL) AS no_click FROM ads.conversions GROUP BY currency ORDER BY currency;

SELECT toStartOfHour(event_time) AS hour, count() AS clicks FROM ads.events_all WHERE campaign_id = 701 AND event_type = 'click' AND event_date = '2027-03-03' GROUP BY hour ORDER BY hour WITH FILL FROM toDateTime('2027-03-03 00:00:00', 'UTC') TO toDateTime('2027-03-04 00:00:00', 'UTC') STEP 3600;

SELECT country, domain(page_url) AS site, sum(cost_micros) AS micros FROM ads.events_all GROUP BY country, site ORDER BY country, micros DESC, site LIMIT 3 BY country;

SELECT publisher_id, toDecimal64(sum(cost_micros), 6) / 1000000 * toDecimal64('0.70', 2) AS payout FROM ads.events_all WHERE is_invalid = 0 GROUP BY publisher_id WITH TOTALS ORDER BY payout DESC, publisher_id LIMIT 20;

SELECT arrayJoin(segment_ids) AS segment, attrs['channel'] AS channel, sum(revenue) AS total FROM ads.conversions WHERE notEmpty(segment_ids) AND kind != 'refund' GROUP BY segment, channel ORDER BY total DESC, segment, channel LIMIT 20;

SELECT campaign_id, count() AS imps FROM ads.events_all WHERE event_type = 'impression' AND advertiser_id = 7 AND user_id GLOBAL IN (SELECT user_id FROM ads.conversions WHERE advertiser_id = 7 AND kind = 'purchase') GROUP BY campaign_id ORDER BY campaign_id;

WITH spend AS (SELECT campaign_id, sum(cost_micros) / 1e6 AS usd FROM ads.events_all GROUP BY campaign_id), sales AS (SELECT campaign_id, sum(revenue) AS total FROM ads.conversions WHERE kind = 'purchase' AND currency = 'USD' GROUP BY campaign_id) SELECT spend.campaign_id AS campaign, round(toFloat64(total) / usd, 2) AS roas FROM spend LEFT JOIN sales ON spend.campaign_id = sales.campaign_id ORDER BY roas DESC, campaign LIMIT 20;
