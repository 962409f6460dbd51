-- Each statement runs in Lodestone and in ClickHouse, and must have the same result.

-- The target of a view has its own time zones, also before an archive.
DROP DATABASE IF EXISTS exact;
CREATE DATABASE exact;
CREATE TABLE exact.events (at DateTime('America/New_York'), price Decimal(18, 2), slots Array(UInt8), is_click Bool) ENGINE = MergeTree ORDER BY at;
CREATE TABLE exact.hours (hour DateTime, doubled Decimal(38, 2), last_click SimpleAggregateFunction(max, DateTime),
    first_click SimpleAggregateFunction(min, Nullable(DateTime))) ENGINE = SummingMergeTree ORDER BY hour;
CREATE MATERIALIZED VIEW exact.hours_view TO exact.hours AS
SELECT toStartOfHour(at) AS hour, sum(price * 2) AS doubled, maxIf(at, is_click) AS last_click, minOrNullIf(at, is_click) AS first_click FROM exact.events GROUP BY hour;
CREATE TABLE exact.nested (at DateTime, n Nested(slot UInt8, label LowCardinality(String), weight Nullable(Float64), seen DateTime, pair Tuple(UInt8, String), tags Map(String, String), path Array(UInt8))) ENGINE = MergeTree ORDER BY at;
CREATE MATERIALIZED VIEW exact.nested_view TO exact.nested AS SELECT at, slots AS `n.slot` FROM exact.events;
INSERT INTO exact.events VALUES ('2027-03-01 10:30:00', 1.25, [1, 2], true), ('2027-03-01 22:30:00', 10, [], false);
INSERT INTO exact.events VALUES ('2027-03-01 22:40:00', 100, [3], true);
SELECT toDate(hour) AS date, sum(doubled), toDate(max(last_click)), min(first_click) FROM exact.hours GROUP BY date ORDER BY date;
SELECT sum(doubled) FROM exact.hours WHERE hour >= '2027-03-02 00:00:00';
SELECT hour, doubled, toString(last_click), toString(first_click) FROM exact.hours FINAL WHERE hour = '2027-03-02 03:00:00';
SELECT * FROM exact.nested ORDER BY at;
TRUNCATE TABLE exact.events;
SELECT hour, doubled, toString(last_click), toString(first_click) FROM exact.hours FINAL ORDER BY hour;
SELECT * FROM exact.nested ARRAY JOIN n ORDER BY at, n.slot;

-- An ALIAS is a column for every rule.
CREATE TABLE exact.lines (campaign UInt8, gross Decimal(18, 2), at DateTime('America/New_York'), slots Array(UInt8),
    net Decimal(18, 2) ALIAS gross / 3, half_net Decimal(18, 2) ALIAS net / 2, currency String ALIAS 'EUR', owner UInt8 ALIAS campaign, server_time DateTime ALIAS at,
    server_day Date ALIAS toDate(server_time), pair Tuple(UInt8, UInt8) ALIAS (campaign, toUInt8(campaign + 1)), other_slots Array(UInt8) ALIAS slots)
ENGINE = MergeTree ORDER BY campaign;
INSERT INTO exact.lines VALUES (1, 1, '2027-03-01 22:30:00', [1, 2]), (3, 1, '2027-03-01 22:30:00', []), (3, 1, '2027-03-01 22:30:00', []);
SELECT sum(net), avg(net), sum(net * 2), sum(half_net) FROM exact.lines;
SELECT currency, campaign, sum(gross) FROM exact.lines GROUP BY ROLLUP(currency, campaign) ORDER BY ALL;
SELECT currency, grouping(currency), count() FROM exact.lines GROUP BY GROUPING SETS ((currency), (campaign)) ORDER BY ALL;
SELECT currency, campaign, count() FROM exact.lines GROUP BY currency, campaign WITH TOTALS ORDER BY ALL;
SELECT currency, count() FROM exact.lines WHERE campaign = 9 GROUP BY ALL;
SELECT campaign, owner, grouping(owner), count() FROM exact.lines GROUP BY GROUPING SETS ((campaign), (owner)) ORDER BY ALL;
SELECT pair, count() FROM exact.lines GROUP BY ROLLUP(pair) ORDER BY 1;
SELECT arrayJoin(slots), arrayJoin(other_slots) FROM exact.lines ORDER BY 1, 2;
SELECT DISTINCT server_time, toDate(server_time), server_day FROM exact.lines WHERE server_time >= '2027-03-02 00:00:00';
SELECT DISTINCT server_time, server_day FROM exact.lines ARRAY JOIN slots;
SELECT campaign, owner FROM exact.lines ORDER BY owner WITH FILL;
SELECT owner, sum(net) OVER (PARTITION BY owner), arrayMap(x -> x + owner, other_slots), pair.2 FROM exact.lines ORDER BY owner;
SELECT owner + 1 AS next, count() FROM exact.lines WHERE owner IN (1, 3) GROUP BY owner HAVING owner > 1;

-- A constant key has subtotals only without an aggregate function.
SELECT 'EUR' AS currency FROM numbers(3) GROUP BY currency WITH ROLLUP;
SELECT 'EUR' AS currency, number % 2 AS n FROM numbers(3) GROUP BY n, currency WITH CUBE ORDER BY n;
SELECT 'EUR' AS currency, count() FROM numbers(3) GROUP BY currency WITH ROLLUP;

-- The -Merge of a quantile has its own level.
SELECT quantileExactMerge(state), quantileExactMerge(0.9)(state), finalizeAggregation(any(state)) FROM (SELECT quantileExactState(0.9)(number) AS state FROM numbers(100));
SELECT quantileExactMerge(state) FROM (SELECT quantilesExactState(0.1, 0.9)(number) AS state FROM numbers(100));

-- The default of a lookup has the zone of the attribute.
CREATE TABLE exact.rate_rows (id UInt64, since DateTime) ENGINE = MergeTree ORDER BY id;
INSERT INTO exact.rate_rows VALUES (1, '2027-03-02 03:30:00');
CREATE DICTIONARY exact.rates (id UInt64, since DateTime) PRIMARY KEY id SOURCE(CLICKHOUSE(DB 'exact' TABLE 'rate_rows')) LAYOUT(HASHED()) LIFETIME(0);
SELECT toDate(dictGetOrDefault('exact.rates', 'since', number + 1, toDateTime(90000, 'America/New_York'))) FROM numbers(2);
DROP DATABASE exact;

-- A JSON float is in seconds, also without a fraction.
SELECT JSONExtract('[90.0, 90.5, 90, -5.0, 2e7, 20270301.0, 1700000000.0]', 'Array(DateTime64(3))'), JSONExtractKeysAndValues('{"at": 90.0}', 'DateTime64(6)');
