-- Each statement runs in Lodestone and in ClickHouse, and must have the same result. None depends on when merges run.

-- rollups
-- Dashboards read per-minute sums. Late events and a retried batch must leave them equal to the raw table.
DROP DATABASE IF EXISTS rollups;
CREATE DATABASE rollups;
CREATE TABLE rollups.events (event_time DateTime('UTC'), campaign_id UInt32, event_type LowCardinality(String), cost_micros Int64)
ENGINE = MergeTree PARTITION BY toYYYYMMDD(event_time) ORDER BY (campaign_id, event_time)
SETTINGS non_replicated_deduplication_window = 100;
CREATE TABLE rollups.minutes (minute DateTime('UTC'), campaign_id UInt32, impressions UInt64, clicks UInt64, spend_micros Int64)
ENGINE = SummingMergeTree PARTITION BY toYYYYMM(minute) ORDER BY (campaign_id, minute)
SETTINGS non_replicated_deduplication_window = 100;
CREATE MATERIALIZED VIEW rollups.minutes_view TO rollups.minutes AS
SELECT toStartOfMinute(event_time) AS minute, campaign_id, countIf(event_type = 'impression') AS impressions,
    countIf(event_type = 'click') AS clicks, sum(cost_micros) AS spend_micros
FROM rollups.events GROUP BY minute, campaign_id;
INSERT INTO rollups.events SETTINGS insert_deduplication_token = 'offsets-0-2' VALUES
    ('2027-03-01 10:00:05', 7, 'impression', 900), ('2027-03-01 10:00:40', 7, 'click', 0), ('2027-03-01 10:01:10', 8, 'impression', 400);
INSERT INTO rollups.events SETTINGS insert_deduplication_token = 'offsets-0-2' VALUES
    ('2027-03-01 10:00:05', 7, 'impression', 900), ('2027-03-01 10:00:40', 7, 'click', 0), ('2027-03-01 10:01:10', 8, 'impression', 400);
INSERT INTO rollups.events SETTINGS insert_deduplication_token = 'offsets-3-3' VALUES ('2027-03-01 10:00:59', 7, 'impression', 100);
SELECT campaign_id, minute, sum(impressions), sum(clicks), sum(spend_micros) FROM rollups.minutes GROUP BY ALL ORDER BY ALL;
SELECT campaign_id, impressions, spend_micros FROM rollups.minutes FINAL ORDER BY campaign_id;
-- A new measure is added without stopping the loaders.
ALTER TABLE rollups.minutes ADD COLUMN paid_events UInt64;
ALTER TABLE rollups.minutes_view MODIFY QUERY
SELECT toStartOfMinute(event_time) AS minute, campaign_id, countIf(event_type = 'impression') AS impressions,
    countIf(event_type = 'click') AS clicks, sum(cost_micros) AS spend_micros, countIf(cost_micros > 0) AS paid_events
FROM rollups.events GROUP BY minute, campaign_id;
INSERT INTO rollups.events VALUES ('2027-03-01 10:02:00', 8, 'impression', 50);
SELECT sum(spend_micros), sum(paid_events) FROM rollups.minutes;
DROP DATABASE rollups;

-- reach
-- Distinct users do not add up across days, so reach over any range needs stored states. They outlive the raw rows.
DROP DATABASE IF EXISTS reach;
CREATE DATABASE reach;
CREATE TABLE reach.events (day Date, campaign_id UInt32, user_id UInt64, country String) ENGINE = MergeTree PARTITION BY day ORDER BY campaign_id;
CREATE TABLE reach.days (day Date, campaign_id UInt32, impressions SimpleAggregateFunction(sum, UInt64), users AggregateFunction(uniq, UInt64))
ENGINE = AggregatingMergeTree ORDER BY (campaign_id, day);
CREATE MATERIALIZED VIEW reach.days_view TO reach.days AS
SELECT day, campaign_id, count() AS impressions, uniqState(user_id) AS users FROM reach.events GROUP BY day, campaign_id;
INSERT INTO reach.events SELECT '2027-03-01', 7, number % 60, if(number % 4 = 0, 'DE', 'US') FROM numbers(100);
INSERT INTO reach.events SELECT '2027-03-02', 7, 40 + number, 'US' FROM numbers(50);
SELECT frequency, count() FROM (SELECT campaign_id, user_id, count() AS frequency FROM reach.events GROUP BY campaign_id, user_id)
GROUP BY frequency ORDER BY frequency;
SELECT sumMap(map(country, 1)) FROM reach.events;
ALTER TABLE reach.events DROP PARTITION '2027-03-01';
SELECT day, sum(impressions), uniqMerge(users) FROM reach.days GROUP BY day ORDER BY day;
SELECT sum(impressions), uniqMerge(users) FROM reach.days WHERE campaign_id = 7;
DROP DATABASE reach;

-- States and their combinators.
CREATE TABLE facts (id UInt32, kind Enum8('a' = 1, 'b' = 2), label LowCardinality(String), amount Decimal(12, 2), score Nullable(Int32), time DateTime('UTC'),
    tags Array(String), PROJECTION by_label (SELECT label, toStartOfHour(time), sum(amount), count(), uniqExact(id), argMax(kind, id) GROUP BY label, toStartOfHour(time)))
ENGINE = MergeTree PARTITION BY toYYYYMM(time) ORDER BY id;
CREATE TABLE states (label String, users AggregateFunction(uniqExact, UInt32), mean AggregateFunction(avg, Nullable(Int32)),
    levels AggregateFunction(quantilesExact(0.25, 0.5), UInt32), last AggregateFunction(argMax, Enum8('a' = 1, 'b' = 2), UInt32),
    rows AggregateFunction(count), total AggregateFunction(sumIf, Decimal(12, 2), UInt8), first SimpleAggregateFunction(min, DateTime('UTC')),
    labels SimpleAggregateFunction(groupUniqArrayArray, Array(String)), kinds SimpleAggregateFunction(sumMap, Map(String, UInt64)))
ENGINE = AggregatingMergeTree ORDER BY label;
CREATE MATERIALIZED VIEW states_view TO states AS
SELECT label, uniqExactState(id) AS users, avgState(score) AS mean, quantilesExactState(0.25, 0.5)(id) AS levels, argMaxState(kind, id) AS last,
    countState() AS rows, sumIfState(amount, kind = 'a') AS total, min(time) AS first, groupUniqArrayArray(tags) AS labels,
    sumMap(map(toString(kind), toUInt64(1))) AS kinds FROM facts GROUP BY label;
CREATE MATERIALIZED VIEW hours ENGINE = SummingMergeTree PARTITION BY toYYYYMM(hour) ORDER BY (kind, hour) AS
SELECT toStartOfHour(time) AS hour, kind, count() AS events, sum(amount) AS spend, sum(id) / 4 AS quarter, maxSimpleState(id) AS largest
FROM facts WHERE id % 7 != 0 GROUP BY hour, kind ORDER BY hour;
CREATE MATERIALIZED VIEW totals ENGINE = SummingMergeTree ORDER BY tuple() AS SELECT count() AS events FROM facts WHERE label = '1';
CREATE TABLE tagged (tag String, id UInt64, note String DEFAULT concat(tag, '!'), unused Date) ENGINE = MergeTree ORDER BY tag;
CREATE MATERIALIZED VIEW tagged_view TO tagged AS SELECT id, tag FROM facts ARRAY JOIN tags AS tag WHERE id < 20;
SELECT * FROM totals;
INSERT INTO facts SELECT number, 1 + number % 2, toString(number % 3), number / 2, nullIf(number % 10, 3), 1803859000 + number * 7, [toString(number % 4), 'x']
FROM numbers(1000);
ALTER TABLE facts DROP PARTITION 202702;
INSERT INTO facts SELECT number, 1 + number % 2, toString(number % 5), number / 4, NULL, 1803858000 + number * 3, ['y'] FROM numbers(1000, 500);
INSERT INTO facts VALUES (5000, 'a', '1', -3, -1, '2027-02-28 23:59:59', []);
SELECT label, sum(amount), count(), uniqExact(id), argMax(kind, id) FROM facts WHERE time >= '2027-03-01 00:10:00' GROUP BY label ORDER BY label;
SELECT label, uniqExactMerge(users), avgMerge(mean), quantilesExactMerge(0.25, 0.5)(levels), quantileExactMerge(0.9)(levels), argMaxMerge(last),
    countMerge(rows), sumIfMerge(total), toString(min(first)), arraySort(groupUniqArrayArray(labels)), toString(sumMap(kinds))
FROM states GROUP BY label ORDER BY label;
SELECT label, toString(first), arraySort(labels), finalizeAggregation(users), finalizeAggregation(mean) FROM states FINAL ORDER BY label;
SELECT uniqExactMerge(merged), countMerge(counted) FROM (SELECT uniqExactMergeState(users) AS merged, countMergeState(rows) AS counted FROM states GROUP BY label < '2');
SELECT uniqExactMergeIf(users, label = '1'), avgMerge(mean) FROM states WHERE label IN ('1', '4');
SELECT label, countMerge(rows) FROM states GROUP BY label WITH ROLLUP ORDER BY label;
SELECT countMerge(rows), avgMerge(mean) FROM states WHERE label = 'absent';
SELECT toTypeName(users), toTypeName(mean), toTypeName(levels), toTypeName(rows), toTypeName(total) FROM states LIMIT 1;
SELECT toTypeName(uniqStateIf(label, id > 1)), toTypeName(uniqIfState(label, id > 1)), toTypeName(quantileState(0.9)(id)) FROM facts;
SELECT name, type FROM system.columns WHERE database = currentDatabase() AND table IN ('states', 'hours') ORDER BY table, name;
SELECT hour, kind, events, spend, quarter, toUInt32(largest + 0) FROM hours FINAL ORDER BY ALL;
SELECT kind, sum(events), sumIf(spend, hour >= '2027-03-01 01:00:00'), max(largest) + 0, uniqExact(hour) FROM hours GROUP BY kind WITH TOTALS ORDER BY kind;
SELECT count(), max(events) FROM hours FINAL WHERE events > 100;
SELECT f.label, sum(h.events) FROM facts AS f JOIN hours AS h FINAL ON f.kind = h.kind WHERE f.id = 5000 GROUP BY f.label;
SELECT sum(events) FROM totals FINAL;
SELECT * FROM tagged ORDER BY ALL;
SELECT sumMap([id % 3, 7], [1, toInt8(id % 2) * 2 - 1]), minMap(map(label, id)), maxMap([kind], [amount]) FROM facts WHERE id < 1000;
-- A view keeps its rows, and its target loses only the earlier ones.
TRUNCATE TABLE facts;
ALTER TABLE tagged DROP PARTITION tuple();
INSERT INTO facts VALUES (1, 'b', '1', 1, 1, '2027-03-05 00:00:00', ['z']);
SELECT * FROM tagged ORDER BY ALL;
DROP VIEW states_view;
INSERT INTO facts VALUES (2, 'b', '1', 1, 1, '2027-03-05 00:00:00', []);
SELECT countMerge(rows), (SELECT sum(events) FROM totals) + 0 FROM states;
CREATE MATERIALIZED VIEW populated ENGINE = MergeTree ORDER BY id POPULATE AS SELECT id FROM facts;
INSERT INTO facts (id) VALUES (3);
SELECT id FROM populated ORDER BY id;

-- The rules of SummingMergeTree.
CREATE TABLE sums (day Date, key UInt32, a Int32, b Float64, c Nullable(UInt32), note String) ENGINE = SummingMergeTree PARTITION BY day ORDER BY key;
INSERT INTO sums VALUES ('2027-03-01', 1, 5, 0.5, 1, 'x'), ('2027-03-01', 2, 5, 0, 0, 'y'), ('2027-03-01', 3, 1, 0, NULL, 'z'), ('2027-03-01', 5, 0, 0, 1, '');
INSERT INTO sums VALUES ('2027-03-01', 1, 7, 0.25, 2, 'x'), ('2027-03-01', 2, -5, 0, 0, 'y'), ('2027-03-02', 3, 1, 0, NULL, 'z'), ('2027-03-01', 4, 0, 0, NULL, '');
SELECT key, a, b, c, note FROM sums FINAL ORDER BY key;
OPTIMIZE TABLE sums FINAL;
SELECT * FROM sums ORDER BY day, key;
CREATE TABLE listed (key UInt32, a UInt64, flag UInt8) ENGINE = SummingMergeTree((a)) ORDER BY key;
INSERT INTO listed VALUES (1, 2, 1);
INSERT INTO listed VALUES (1, 3, 1);
SELECT * FROM listed FINAL;

-- A result of a view saturates at the range of its column. A default of the target wraps.
CREATE TABLE spans (id UInt8, time DateTime64(9), optional Nullable(DateTime64(3, 'Asia/Tokyo')), wide_day Date32, day Date) ENGINE = MergeTree ORDER BY id;
CREATE TABLE span_bounds (parity UInt8, first DateTime, last Nullable(DateTime('Asia/Tokyo'))) ENGINE = MergeTree PARTITION BY toDate(first) ORDER BY parity;
CREATE MATERIALIZED VIEW span_bounds_view TO span_bounds AS SELECT id % 2 AS parity, min(time) AS first, max(optional) AS last FROM spans GROUP BY parity;
CREATE TABLE narrow_spans (id UInt8, time DateTime64(9), a DateTime, b Nullable(DateTime('Asia/Tokyo')), c Array(DateTime), d Date, e Nullable(Date), f Date, g DateTime, h DateTime, i DateTime('America/New_York'), j DateTime('Asia/Tokyo'), k DateTime DEFAULT time, l DateTime) ENGINE = MergeTree ORDER BY id;
CREATE MATERIALIZED VIEW narrow_spans_view TO narrow_spans AS SELECT id, time, time AS a, optional AS b, [time] AS c, time AS d, optional AS e, wide_day AS f, wide_day AS g, day AS h, wide_day AS i, wide_day AS j, toDateTime64('1960-01-01 00:00:00', 3) AS l FROM spans;
INSERT INTO spans VALUES (0, '2020-01-01 00:00:00.9', '2020-01-01 00:00:00.9', '2020-01-01', '2020-01-01'), (1, '2106-02-07 06:28:15.9', NULL, '2106-02-07', '2106-02-07');
INSERT INTO spans VALUES (2, '1960-01-01 00:00:00', '2200-01-01 00:00:00', '1960-01-01', '1970-01-01'), (3, '2200-01-01 00:00:00', '1960-01-01 00:00:00', '2200-01-01', '2149-06-06');
INSERT INTO spans VALUES (4, '1969-12-31 23:59:59.5', '1970-01-01 08:59:59.5', '1969-12-31', '1970-01-02'), (5, '2106-02-07 06:28:16', '2106-02-07 15:28:16', '1970-01-02', '2106-02-06');
SELECT parity, min(first), max(last) FROM span_bounds GROUP BY parity ORDER BY parity;
SELECT * FROM narrow_spans ORDER BY id;
SELECT id FROM narrow_spans WHERE a < '2000-01-01 00:00:00' AND f < '2000-01-01' ORDER BY id;
SELECT id FROM narrow_spans WHERE a > '2100-01-01 00:00:00' AND d > '2100-01-01' ORDER BY id;
ALTER TABLE spans DROP PARTITION tuple();
SELECT parity, min(first), max(last) FROM span_bounds GROUP BY parity ORDER BY parity;
SELECT * FROM narrow_spans ORDER BY id;

-- merged_states
-- WRONG-990. The state of -MergeState has the function and the levels of the call, and a column keeps its own through the combining of rows.
DROP DATABASE IF EXISTS merged_states;
CREATE DATABASE merged_states;
CREATE TABLE merged_states.latencies (campaign UInt8, level AggregateFunction(quantileExact(0.25), UInt64), levels AggregateFunction(quantilesExact(0.1, 0.5), UInt64),
    filtered AggregateFunction(quantileExactIf(0.25), UInt64, UInt8), timing AggregateFunction(quantileTiming(0.25), UInt64), total AggregateFunction(sumIf, UInt64, UInt8))
ENGINE = AggregatingMergeTree ORDER BY campaign;
INSERT INTO merged_states.latencies SELECT number % 2 AS campaign, quantileExactState(0.25)(number), quantilesExactState(0.1, 0.5)(number),
    quantileExactIfState(0.25)(number, toUInt8(number > 9)), quantileTimingState(0.25)(number), sumIfState(number, toUInt8(number > 9)) FROM numbers(100) GROUP BY campaign;
SELECT toTypeName(a), toTypeName(b), toTypeName(c), toTypeName(d), finalizeAggregation(a), finalizeAggregation(b), finalizeAggregation(c), finalizeAggregation(d)
FROM (SELECT quantileExactMergeState(0.99)(level) AS a, quantileExactMergeState(level) AS b, quantilesExactMergeState(0.1, 0.99)(level) AS c, quantileExactMergeState(0.9)(levels) AS d
    FROM merged_states.latencies);
SELECT toTypeName(a), toTypeName(b), toTypeName(c), toTypeName(d), finalizeAggregation(a), finalizeAggregation(b), finalizeAggregation(c), finalizeAggregation(d)
FROM (SELECT quantileExactIfMergeState(0.99)(filtered) AS a, quantileExactIfMergeState(filtered) AS b, quantileTimingMergeState(0.9)(timing) AS c, sumIfMergeState(total) AS d
    FROM merged_states.latencies);
SELECT finalizeAggregation(quantileExactMergeStateIf(0.99)(level, campaign = 0)), finalizeAggregation(quantileExactMergeIfState(0.99)(level, campaign = 0)) FROM merged_states.latencies;
SELECT campaign, toTypeName(level), finalizeAggregation(level), finalizeAggregation(levels), finalizeAggregation(filtered) FROM merged_states.latencies FINAL ORDER BY campaign;
SELECT campaign, finalizeAggregation(level), finalizeAggregation(quantileExactMergeState(0.9)(level) OVER ()) FROM merged_states.latencies ORDER BY campaign;
CREATE TABLE merged_states.report ENGINE = MergeTree ORDER BY tuple() AS SELECT quantileExactMergeState(0.99)(level) AS state FROM merged_states.latencies;
SELECT toTypeName(state), finalizeAggregation(state) FROM merged_states.report;
INSERT INTO merged_states.report SELECT quantileExactMergeState(level) FROM merged_states.latencies;
SELECT finalizeAggregation(state) FROM merged_states.report;
-- States of one encoding have a common type.
SELECT quantileExactMerge(0.9)(s) FROM (SELECT quantileExactMergeState(level) AS s FROM merged_states.latencies UNION ALL SELECT quantileExactState(0.9)(number) FROM numbers(100));
SELECT quantileExactMerge(0.9)(s) FROM (SELECT level AS s FROM merged_states.latencies UNION ALL SELECT quantileExactMergeState(level) FROM merged_states.latencies);
SELECT quantilesExactMerge(0.1, 0.9)(s), quantileExactMerge(s) FROM (SELECT level AS s FROM merged_states.latencies UNION ALL SELECT levels FROM merged_states.latencies);
SELECT quantileExactMerge(0.9)(if(campaign = 0, level, levels)) FROM merged_states.latencies;
INSERT INTO merged_states.report SELECT quantileExactMergeState(level) FROM merged_states.latencies UNION ALL SELECT quantileExactState(0.9)(number) FROM numbers(100);
SELECT finalizeAggregation(state) FROM merged_states.report;
SELECT sumMerge(s) FROM (SELECT sumState(number) AS s FROM numbers(10) UNION ALL SELECT sumIfMergeState(total) FROM merged_states.latencies);
-- A view converts the state to the level of its target.
CREATE TABLE merged_states.source (campaign UInt8, level AggregateFunction(quantileExact(0.25), UInt64)) ENGINE = MergeTree ORDER BY campaign;
CREATE TABLE merged_states.target (campaign UInt8, level AggregateFunction(quantileExact(0.25), UInt64)) ENGINE = AggregatingMergeTree ORDER BY campaign;
CREATE MATERIALIZED VIEW merged_states.view TO merged_states.target AS SELECT campaign, quantileExactMergeState(level) AS level FROM merged_states.source GROUP BY campaign;
INSERT INTO merged_states.source SELECT campaign, level FROM merged_states.latencies;
SELECT campaign, finalizeAggregation(level) FROM merged_states.target FINAL ORDER BY campaign;
TRUNCATE TABLE merged_states.source;
SELECT campaign, finalizeAggregation(level) FROM merged_states.target FINAL ORDER BY campaign;
