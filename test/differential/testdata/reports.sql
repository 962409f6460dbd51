-- Each statement runs in Lodestone and in ClickHouse, and must have the same result. None depends on when merges run.

CREATE DATABASE r;
CREATE TABLE r.events (t DateTime, user_id UInt32, step UInt8, campaign_id UInt16, country LowCardinality(String), cost Nullable(Int32), doubled UInt64 MATERIALIZED 2 * user_id)
ENGINE = MergeTree PARTITION BY toDate(t) ORDER BY (campaign_id, t);
INSERT INTO r.events SELECT 1803859200 + intHash32(number) % 200, intHash32(number + 1) % 300, intHash32(number + 2) % 5, number % 7, ['DE', 'US', ''][1 + number % 3], nullIf(number % 4, 0) FROM numbers(0, 1000);
INSERT INTO r.events SELECT 1803859200 + intHash32(number) % 200, intHash32(number + 1) % 300, intHash32(number + 2) % 5, number % 8, ['DE', 'US', ''][1 + number % 3], nullIf(number % 5, 0) FROM numbers(1000, 1000);
INSERT INTO r.events SELECT 1803859200 + intHash32(number) % 200, intHash32(number + 1) % 300, intHash32(number + 2) % 5, number % 9, ['DE', 'FR', ''][1 + number % 3], nullIf(number % 4, 0) FROM numbers(2000, 1000);
INSERT INTO r.events SELECT 1803859200 + 3000 * (intHash32(number) % 900), intHash32(number + 1) % 300, intHash32(number + 2) % 5, number % 9, 'DE', 7 FROM numbers(3000, 500);

-- EXCEPT and INTERSECT
SELECT country, cost, count() FROM (SELECT country, cost FROM r.events WHERE step < 3 EXCEPT SELECT country, cost FROM r.events WHERE step = 4 AND cost != 1) GROUP BY ALL ORDER BY ALL;
SELECT country, cost, count() FROM (SELECT country, cost FROM r.events WHERE step < 3 INTERSECT SELECT country, cost FROM r.events WHERE step > 2) GROUP BY ALL ORDER BY ALL;
SELECT * FROM (SELECT campaign_id, country FROM r.events EXCEPT DISTINCT SELECT step, 'DE' FROM r.events) ORDER BY ALL;
SELECT * FROM (SELECT campaign_id, campaign_id AS copy, 1 FROM r.events INTERSECT DISTINCT SELECT step, step, 1 FROM r.events) WHERE copy > 1 ORDER BY ALL;
SELECT count() FROM (SELECT number % 2 FROM numbers(30001) EXCEPT ALL SELECT 1);
SELECT count() FROM (SELECT 1 FROM numbers(8192) INTERSECT ALL SELECT 1 FROM numbers(9000));
SELECT * FROM (SELECT 1 AS x UNION ALL SELECT 2 EXCEPT SELECT 1 UNION ALL SELECT 3 INTERSECT SELECT 3.0 UNION DISTINCT SELECT 2) ORDER BY x;
SELECT 1 EXCEPT SELECT 2 INTERSECT SELECT 3;
SELECT 1 EXCEPT (SELECT 1 EXCEPT SELECT 1);
SELECT * FROM numbers(2) EXCEPT (SELECT 1);
WITH 5 AS y SELECT y EXCEPT SELECT y + 1 EXCEPT SELECT y + 2;
SELECT nan AS x, -0.0 AS y, [NULL, 1] AS z, NULL AS n INTERSECT SELECT nan, -0.0, [NULL, 1], NULL;
SELECT -0.0 AS x INTERSECT SELECT 0.0;
SELECT 1 AS x WHERE 0 EXCEPT SELECT 2;
SELECT count() FROM r.events WHERE user_id IN (SELECT user_id FROM r.events WHERE step = 1 EXCEPT DISTINCT SELECT user_id FROM r.events WHERE step = 2);

-- windowFunnel and sumMap
SELECT user_id, windowFunnel(0)(t, step = 1, step = 2), windowFunnel(40)(t, step = 1, step = 2, step = 3, step = 4), windowFunnel(90)(t, step < 2, step > 0, step % 2 = 0),
    windowFunnel(10)(toDate(t), step = 4, step = 3, step = 2), windowFunnel(60)(toUInt64(t), step = 1, cost > 1), windowFunnelIf(60)(t, step = 1, step = 2, country = 'DE')
FROM r.events GROUP BY user_id ORDER BY user_id;
SELECT user_id, windowFunnel(90, 'strict_order')(t, step = 1, step = 2, step = 3), windowFunnel(90, 'strict_increase')(t, step < 2, step > 0, step = 2),
    windowFunnel(90, 'strict_deduplication')(t, step = 1, step = 2, step = 3, step = 4), windowFunnel(90, 'strict_order', 'strict_increase')(t, step < 3, step > 1, step > 0),
    windowFunnel(50, 'strict_deduplication', 'strict_order')(t, step < 2, step < 4, step = 4, step > 1), windowFunnel(90, 'strict_deduplication')(t, step = 1, step = 2)
FROM r.events GROUP BY user_id ORDER BY user_id;
SELECT windowFunnel(5)(t, step = 1) FROM r.events WHERE step > 9;
SELECT windowFunnelMerge(3)(s) FROM (SELECT windowFunnelState(3)(t, step = 1, step = 2, user_id = 5) AS s FROM r.events GROUP BY country);
SELECT campaign_id, sumMap(map(toString(country), step)), sumMap([step], [user_id]) FROM r.events GROUP BY campaign_id ORDER BY campaign_id;

-- ReplacingMergeTree
CREATE TABLE r.campaigns (id UInt32, region UInt8, name LowCardinality(String), budget Nullable(Decimal(12, 2)), tags Map(String, Array(UInt8)), changed DateTime64(3, 'Asia/Tokyo'), is_deleted UInt8)
ENGINE = ReplacingMergeTree(changed, is_deleted) PARTITION BY region ORDER BY id;
INSERT INTO r.campaigns SELECT number % 6, number % 4, toString(number), nullIf(number, 10), map('a', [number]), intHash32(number) % 100000, number % 5 = 0 FROM numbers(20);
INSERT INTO r.campaigns SELECT number % 7, number % 4, toString(number), nullIf(number, 30), map('b', []), intHash32(number) % 100000, number % 5 = 0 FROM numbers(20, 20);
INSERT INTO r.campaigns VALUES (9, 1, 'nine', NULL, {}, '2027-01-01 00:00:00', 0), (10, 1, 'ten', 1, {}, '2027-01-01 00:00:00', 0);
INSERT INTO r.campaigns VALUES (10, 1, 'ten', 1, {}, '2027-01-01 00:00:00', 1);
SELECT * FROM r.campaigns FINAL ORDER BY id;
SELECT count(), sum(budget) FROM r.campaigns FINAL WHERE name > '2';
SELECT id FROM r.campaigns FINAL WHERE region = 1 ORDER BY id;
SELECT c.name, count() FROM r.events AS e JOIN r.campaigns AS c FINAL ON e.campaign_id = c.id GROUP BY ALL ORDER BY ALL;
OPTIMIZE TABLE r.campaigns FINAL;
SELECT * FROM r.campaigns ORDER BY id, region;
SELECT count() FROM r.campaigns;
CREATE TABLE r.last_seen (user_id UInt32, t DateTime) ENGINE = ReplacingMergeTree(t) ORDER BY user_id % 10;
CREATE MATERIALIZED VIEW r.last_seen_view TO r.last_seen AS SELECT user_id, t FROM r.events;
INSERT INTO r.events (t, user_id) VALUES (1803859200, 1), (1803859205, 11), (1803859203, 2);
INSERT INTO r.events (t, user_id) VALUES (1803859204, 21), (1803859206, 12);
SELECT * FROM r.last_seen FINAL ORDER BY ALL;
SELECT count(), max(user_id) FROM r.last_seen FINAL;

-- Views
CREATE VIEW r.paid AS SELECT *, cost * 2, cost AS copy FROM r.events WHERE cost > 1 AND user_id IN (SELECT number FROM numbers(100));
CREATE VIEW r.totals AS WITH paid AS (SELECT * FROM r.paid WHERE step > 0) SELECT country, sum(copy) AS total, NULL AS nothing FROM paid GROUP BY country COMMENT 'text';
CREATE VIEW IF NOT EXISTS r.totals AS SELECT 1;
CREATE VIEW r.typed (step String, t Date) AS SELECT t, step, user_id FROM r.events ORDER BY t DESC, step LIMIT 3;
CREATE VIEW r.renamed (x, y) AS SELECT step, count() FROM r.events GROUP BY step UNION ALL SELECT 1000, 1 SETTINGS max_threads = 1;
ALTER TABLE r.events ADD COLUMN later UInt8;
SELECT * FROM r.paid ORDER BY t, user_id, step, campaign_id, country, cost LIMIT 5;
WITH 1 AS step, paid AS (SELECT 1) SELECT * FROM r.totals WHERE country != 'US' ORDER BY country;
SELECT * FROM r.typed ORDER BY ALL;
SELECT a.x, renamed.y FROM r.renamed AS a JOIN r.renamed ON a.x = renamed.x + 1 ORDER BY ALL;
SELECT count() FROM r.paid SETTINGS additional_table_filters = {'r.paid': 'step = 1'};
SELECT * FROM view(SELECT count() AS n FROM r.paid);
DESCRIBE r.totals;
CREATE OR REPLACE VIEW r.paid AS SELECT country, step, 1000000000000 AS copy FROM r.events;
SELECT * FROM r.totals ORDER BY country;
DROP VIEW r.typed;
EXISTS VIEW r.typed;

-- Dictionaries
CREATE VIEW r.current AS SELECT id, name, budget, tags, changed FROM r.campaigns FINAL;
CREATE DICTIONARY r.names (name String DEFAULT 'unknown', id UInt32, budget Nullable(Decimal(12, 2)), changed DateTime DEFAULT '2020-01-01 00:00:00')
PRIMARY KEY id SOURCE(CLICKHOUSE(TABLE 'current' WHERE 'id != 1')) LAYOUT(HASHED()) LIFETIME(MIN 0 MAX 300);
CREATE DICTIONARY r.sums (country String, step UInt8, total Int64 DEFAULT -1, users Array(UInt32), label String) PRIMARY KEY country, step
SOURCE(CLICKHOUSE(QUERY 'SELECT country, step, count() AS total, [max(user_id), 1] AS users, \'x\' AS label FROM r.events WHERE step < 3 GROUP BY ALL'))
LAYOUT(COMPLEX_KEY_HASHED()) LIFETIME(0);
CREATE DICTIONARY r.ids (name String, id UInt32) PRIMARY KEY name SOURCE(CLICKHOUSE(DB 'r' TABLE 'current')) LAYOUT(HASHED()) LIFETIME(300);
SELECT * FROM r.names ORDER BY id;
SELECT number, dictGet('r.names', 'name', number), dictGet(r.names, 'budget', number), dictGet('r.names', 'changed', number), dictHas('r.names', number),
    dictGetOrNull('r.names', 'name', number), dictGetOrDefault('r.names', 'name', number, number), dictGetOrDefault('r.names', 'budget', number, 5),
    dictGetString('r.names', 'name', number), dictGetStringOrDefault('r.names', 'name', number, 'x'), dictGet('r.names', ('name', 'budget'), number)
FROM numbers(11) ORDER BY number;
SELECT DISTINCT cost, dictGet('r.names', 'name', cost) AS a, dictGetOrDefault('r.names', 'name', cost, 'x') AS b, dictHas('r.names', cost) AS c FROM r.events ORDER BY cost;
SELECT dictGet('r.names', 'name', campaign_id) AS name, count() FROM r.events WHERE dictGet('r.names', 'budget', step) > 5 OR step = 1 GROUP BY name ORDER BY name;
SELECT campaign_id, dictGet('r.names', 'name', campaign_id), sum(dictGet('r.sums', 'total', (country, step))) FROM r.events GROUP BY campaign_id ORDER BY campaign_id;
SELECT DISTINCT (toString(country), step) AS key, dictGet('r.sums', 'users', key), dictGet('r.sums', 'label', key) FROM r.events ORDER BY key;
SELECT arrayMap(x -> dictGet('r.ids', 'id', x), ['nine', 'none']) AS ids, dictGet('r.ids', 'id', tuple('nine')), dictGet('r.names', 'name', '9');
SELECT count() FROM r.events JOIN r.names ON campaign_id = id;
INSERT INTO r.campaigns VALUES (9, 2, 'new', NULL, {}, '2027-02-01 00:00:00', 0);
SYSTEM RELOAD DICTIONARY r.names;
SELECT dictGet('r.names', 'name', 9);
SELECT name, key.names, attribute.names, attribute.types FROM system.dictionaries WHERE name = 'names';
DROP DICTIONARY r.ids;

-- CREATE TABLE ... AS SELECT, RENAME and EXCHANGE
CREATE TABLE r.report ENGINE = MergeTree ORDER BY country AS SELECT country, sum(cost) AS total, max(t), 1 + 1 FROM r.events GROUP BY country;
CREATE TABLE IF NOT EXISTS r.report ENGINE = MergeTree ORDER BY tuple() AS SELECT 1;
CREATE TABLE r.declared (a String, b UInt64) ENGINE = SummingMergeTree ORDER BY a AS SELECT step, count() FROM r.events GROUP BY step;
CREATE TABLE r.no_rows ENGINE = MergeTree ORDER BY tuple() EMPTY AS SELECT * FROM r.renamed;
SELECT * FROM r.report ORDER BY ALL;
SELECT * FROM r.declared ORDER BY ALL;
SELECT * FROM r.no_rows;
CREATE OR REPLACE TABLE r.report ENGINE = MergeTree ORDER BY tuple() AS SELECT count() AS n FROM r.report;
EXCHANGE TABLES r.report AND r.declared;
SELECT * FROM r.declared;
CREATE DATABASE other;
RENAME TABLE r.report TO r.sums_by_step, r.renamed TO r.report, r.declared TO other.declared;
INSERT INTO other.declared VALUES (5);
SELECT * FROM other.declared ORDER BY ALL;
SELECT * FROM r.report ORDER BY ALL;
CREATE OR REPLACE TABLE r.no_rows (a Nullable(FixedString(3)), b Decimal(9, 2) DEFAULT 1 COMMENT 'text', c DateTime64(3), d Int16 MATERIALIZED 3, e Float32) ENGINE = MergeTree ORDER BY b;

-- information_schema
SELECT name, engine, as_select != '' FROM system.tables WHERE database = 'r' ORDER BY name;
SELECT * FROM information_schema.schemata WHERE schema_name = 'r';
SELECT * FROM information_schema.columns WHERE table_schema = 'r' AND table_name IN ('no_rows', 'totals') ORDER BY table_name, ordinal_position;
SELECT TABLE_NAME, table_type, table_comment FROM INFORMATION_SCHEMA.TABLES WHERE TABLE_SCHEMA = 'r' ORDER BY TABLE_NAME;
SELECT table_name, is_updatable, is_insertable_into FROM information_schema.views WHERE table_schema = 'r' ORDER BY table_name;
SELECT constraint_name, table_name, column_name FROM information_schema.key_column_usage WHERE table_schema = 'r' AND table_name = 'events' ORDER BY ALL;
SELECT * FROM information_schema.referential_constraints;

-- session_timezone. ClickHouse applies it to only some functions of a stored column without a zone, so those come from expressions.
SELECT t, [t], toDateTime64(1, 3), timezone(), toTypeName(now()), today() = toDate(now(), 'Asia/Tokyo') FROM r.events ORDER BY t LIMIT 2 SETTINGS session_timezone = 'Asia/Tokyo';
SELECT toDate(toDateTime(toUInt32(t))) AS day, count() FROM r.events WHERE toDateTime(toUInt32(t)) >= '2027-03-10 20:00:00' GROUP BY day ORDER BY day SETTINGS session_timezone = 'America/New_York';
SELECT toStartOfDay(toDateTime(1804900000 + number * 200000)) AS day FROM numbers(2) ORDER BY day WITH FILL FROM toDateTime('2027-03-11 00:00:00') STEP INTERVAL 1 DAY SETTINGS session_timezone = 'America/New_York';
SELECT a.number, b.number FROM numbers(20) AS a JOIN numbers(2) AS b ON toDate(toDateTime(a.number * 7200)) = toDate(b.number) AND toHour(toDateTime(a.number * 7200 + b.number)) < 12 ORDER BY ALL SETTINGS session_timezone = 'Asia/Kolkata';
SELECT toDate(n), toDate32(n), CAST(n + 0.5, 'Nullable(Date)'), CAST([n], 'Array(Date)') FROM (SELECT arrayJoin([19000, 65536, 130000, 1700010000, 1700030000]) AS n) SETTINGS session_timezone = 'America/New_York';
SELECT toDate(toUInt32(t)) AS day, count() FROM r.events GROUP BY day ORDER BY day SETTINGS session_timezone = 'Asia/Tokyo';
SELECT toUnixTimestamp(JSONExtract('{"a": "2027-01-01 00:00:00"}', 'a', 'DateTime')) AS a, toDateTime(0) IN ('1970-01-01 09:00:00') AS b, arrayMap(x -> toHour(toDateTime(x)), [0]) AS c SETTINGS session_timezone = 'Asia/Tokyo';
