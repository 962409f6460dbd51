-- Tasks of an advertising platform. The comments after a query are its TabSeparated result in ClickHouse 26.7.
-- A statement ends with a semicolon at the end of a line.

-- section: campaigns
-- Campaigns change in another database, and arrive as versions, possibly out of order.
DROP DATABASE IF EXISTS dimensions;
CREATE DATABASE dimensions;
CREATE TABLE dimensions.campaigns (campaign_id UInt64, name String, budget Decimal(12, 2), version UInt32, is_deleted UInt8)
ENGINE = ReplacingMergeTree(version, is_deleted) ORDER BY campaign_id;
INSERT INTO dimensions.campaigns VALUES (7, 'spring', 100, 1, 0), (8, 'trial', 10, 1, 0);
INSERT INTO dimensions.campaigns VALUES (7, 'spring sale', 300, 3, 0), (8, 'trial', 10, 2, 1);
INSERT INTO dimensions.campaigns VALUES (7, 'spring', 200, 2, 0);
SELECT campaign_id, name, budget FROM dimensions.campaigns FINAL ORDER BY campaign_id;
-- expected:
--   7	spring sale	300
CREATE VIEW dimensions.current_campaigns AS SELECT campaign_id, name FROM dimensions.campaigns FINAL;
CREATE DICTIONARY dimensions.campaign_names (campaign_id UInt64, name String DEFAULT 'unknown') PRIMARY KEY campaign_id
SOURCE(CLICKHOUSE(DB 'dimensions' TABLE 'current_campaigns')) LAYOUT(HASHED()) LIFETIME(300);
SELECT number AS campaign_id, dictGet('dimensions.campaign_names', 'name', campaign_id) FROM numbers(7, 2) ORDER BY campaign_id;
-- expected:
--   7	spring sale
--   8	unknown
INSERT INTO dimensions.campaigns VALUES (7, 'summer sale', 300, 4, 0);
SYSTEM RELOAD DICTIONARY dimensions.campaign_names;
SELECT dictGet('dimensions.campaign_names', 'name', toUInt64(7));
-- expected:
--   summer sale
DROP DATABASE dimensions;

-- section: attribution
DROP DATABASE IF EXISTS attribution;
CREATE DATABASE attribution;
CREATE TABLE attribution.events (event_time DateTime('UTC'), user_id UInt64, event_type String, campaign_id UInt32, revenue Decimal(12, 2))
ENGINE = MergeTree ORDER BY (user_id, event_time);
INSERT INTO attribution.events VALUES
    ('2027-03-01 09:00:00', 1, 'impression', 7, 0), ('2027-03-01 09:01:00', 1, 'click', 7, 0), ('2027-03-01 09:20:00', 1, 'click', 8, 0),
    ('2027-03-01 09:30:00', 1, 'purchase', 0, 40), ('2027-03-01 12:00:00', 1, 'click', 9, 0), ('2027-03-01 09:00:00', 2, 'impression', 7, 0),
    ('2027-03-01 09:05:00', 2, 'click', 7, 0), ('2027-03-03 09:00:00', 2, 'purchase', 0, 15.5), ('2027-03-02 09:00:00', 3, 'purchase', 0, 8);
-- The last click before a purchase gets its revenue. Campaign 0 is unattributed.
SELECT clicks.campaign_id, sum(purchases.revenue)
FROM (SELECT * FROM attribution.events WHERE event_type = 'purchase') AS purchases
ASOF LEFT JOIN (SELECT * FROM attribution.events WHERE event_type = 'click') AS clicks
    ON purchases.user_id = clicks.user_id AND purchases.event_time >= clicks.event_time
GROUP BY clicks.campaign_id ORDER BY clicks.campaign_id;
-- expected:
--   0	8
--   7	15.5
--   8	40
SELECT user_id, windowFunnel(3600)(event_time, event_type = 'impression', event_type = 'click', event_type = 'purchase')
FROM attribution.events GROUP BY user_id ORDER BY user_id;
-- expected:
--   1	3
--   2	2
--   3	0
SELECT campaign_id, row_number() OVER clicks, lagInFrame(campaign_id) OVER clicks FROM attribution.events
WHERE event_type = 'click' AND user_id = 1 WINDOW clicks AS (PARTITION BY user_id ORDER BY event_time) ORDER BY event_time;
-- expected:
--   7	1	0
--   8	2	7
--   9	3	8
DROP DATABASE attribution;

-- section: invoices
DROP DATABASE IF EXISTS billing;
CREATE DATABASE billing;
CREATE TABLE billing.spend (day Date, advertiser_id UInt32, campaign_id UInt32, amount Decimal(12, 2)) ENGINE = MergeTree ORDER BY (advertiser_id, day);
INSERT INTO billing.spend VALUES ('2027-03-01', 1, 7, 60.25), ('2027-03-02', 1, 7, 50), ('2027-03-02', 1, 8, 9.75), ('2027-03-01', 2, 9, 5);
-- Lines, subtotals and the total.
SELECT advertiser_id, campaign_id, grouping(advertiser_id, campaign_id) AS level, sum(amount) FROM billing.spend
GROUP BY ROLLUP(advertiser_id, campaign_id) ORDER BY level, advertiser_id, campaign_id;
-- expected:
--   1	7	0	110.25
--   1	8	0	9.75
--   2	9	0	5
--   1	0	1	120
--   2	0	1	5
--   0	0	3	125
-- The days on which a campaign is above a budget of 100.
SELECT campaign_id, day, sum(amount) OVER (PARTITION BY campaign_id ORDER BY day) AS running_total FROM billing.spend
QUALIFY running_total > 100 ORDER BY campaign_id, day;
-- expected:
--   7	2027-03-02	110.25
-- Campaigns that have stopped spending.
SELECT campaign_id FROM billing.spend WHERE day = '2027-03-01' EXCEPT SELECT campaign_id FROM billing.spend WHERE day = '2027-03-02';
-- expected:
--   9
DROP DATABASE billing;

-- section: transformation_tools
-- The kinds of statement that dbt's view, table and incremental models need, and Metabase's report time zone.
DROP DATABASE IF EXISTS models;
CREATE DATABASE models;
CREATE TABLE models.spend ENGINE = MergeTree ORDER BY campaign_id AS SELECT number % 2 AS campaign_id, number AS cost FROM numbers(10);
CREATE OR REPLACE VIEW models.totals AS SELECT campaign_id, sum(cost) AS total FROM models.spend GROUP BY campaign_id;
DESCRIBE TABLE view(SELECT * FROM models.totals) SETTINGS describe_compact_output = 1;
-- expected:
--   campaign_id	UInt8
--   total	UInt64
CREATE TABLE models.report ENGINE = MergeTree ORDER BY campaign_id EMPTY AS SELECT * FROM models.totals;
INSERT INTO models.report SELECT * FROM models.totals;
INSERT INTO models.spend VALUES (1, 100);
CREATE OR REPLACE TABLE models.changes ENGINE = MergeTree ORDER BY tuple() AS SELECT * FROM models.totals WHERE campaign_id = 1;
DELETE FROM models.report WHERE campaign_id IN (SELECT campaign_id FROM models.changes);
INSERT INTO models.report SELECT * FROM models.changes;
SELECT * FROM models.report ORDER BY campaign_id;
-- expected:
--   0	20
--   1	125
SELECT name, engine, as_select != '' FROM system.tables WHERE database = 'models' ORDER BY name;
-- expected:
--   changes	MergeTree	0
--   report	MergeTree	0
--   spend	MergeTree	0
--   totals	View	1
SELECT column_name FROM information_schema.columns WHERE table_schema = 'models' AND table_name = 'report' ORDER BY ordinal_position;
-- expected:
--   campaign_id
--   total
SELECT toString(toDateTime(1803859200)) SETTINGS session_timezone = 'America/New_York';
-- expected:
--   2027-02-28 19:00:00
DROP DATABASE models;

-- section: erasure
-- An erasure request removes one person from every partition. A late retry must not bring the rows back.
DROP DATABASE IF EXISTS erasure;
CREATE DATABASE erasure;
CREATE TABLE erasure.events (day Date, user_id UInt64, email String) ENGINE = MergeTree PARTITION BY day ORDER BY user_id
SETTINGS non_replicated_deduplication_window = 100;
INSERT INTO erasure.events SETTINGS insert_deduplication_token = 'first' VALUES
    ('2027-03-01', 1, 'one@mail.example'), ('2027-03-01', 2, 'two@mail.example'), ('2027-03-02', 1, 'one@mail.example'), ('2027-03-02', 3, '');
DELETE FROM erasure.events WHERE user_id = 1;
INSERT INTO erasure.events SETTINGS insert_deduplication_token = 'first' VALUES
    ('2027-03-01', 1, 'one@mail.example'), ('2027-03-01', 2, 'two@mail.example'), ('2027-03-02', 1, 'one@mail.example'), ('2027-03-02', 3, '');
SELECT day, user_id FROM erasure.events ORDER BY ALL;
-- expected:
--   2027-03-01	2
--   2027-03-02	3
ALTER TABLE erasure.events DELETE WHERE user_id IN (3, 99) SETTINGS mutations_sync = 2;
SELECT day, user_id FROM erasure.events ORDER BY ALL;
-- expected:
--   2027-03-01	2
-- The auditor asks whether it has finished.
SELECT count() > 0, countIf(NOT is_done) FROM system.mutations WHERE database = 'erasure';
-- expected:
--   1	0
DROP DATABASE erasure;

-- section: retention
-- Rows without consent expire first.
DROP DATABASE IF EXISTS lifecycle;
CREATE DATABASE lifecycle;
CREATE TABLE lifecycle.events (event_time DateTime, event_id UInt64, retention_days UInt16) ENGINE = MergeTree
PARTITION BY toDate(event_time) ORDER BY event_id TTL event_time + toIntervalDay(retention_days);
INSERT INTO lifecycle.events VALUES (now() - INTERVAL 40 DAY, 1, 30), (now() - INTERVAL 40 DAY, 2, 400);
OPTIMIZE TABLE lifecycle.events FINAL;
SELECT event_id FROM lifecycle.events ORDER BY event_id;
-- expected:
--   2
DROP DATABASE lifecycle;

-- section: fraud_correction
-- Traffic is flagged days later. A recomputed day replaces the old one.
CREATE DATABASE fraud;
CREATE TABLE fraud.events (day Date, publisher_id UInt32, cost_micros Int64) ENGINE = MergeTree PARTITION BY day ORDER BY publisher_id;
INSERT INTO fraud.events SELECT toDate('2027-03-01') + number % 2, number % 5, 1000 FROM numbers(100);
CREATE TABLE fraud.corrected AS fraud.events;
INSERT INTO fraud.corrected SELECT day, publisher_id, if(publisher_id = 4, 250, cost_micros) FROM fraud.events WHERE day = '2027-03-02';
ALTER TABLE fraud.events REPLACE PARTITION '2027-03-02' FROM fraud.corrected;
SELECT toYYYYMMDD(day) AS id, count(), sum(cost_micros) FROM fraud.events GROUP BY id ORDER BY id;
-- expected:
--   20270301	50	50000
--   20270302	50	42500
DROP DATABASE fraud;

-- section: schema_migration
DROP DATABASE IF EXISTS migration;
CREATE DATABASE migration;
CREATE TABLE migration.conversions (day Date, campaign_id UInt32, kind Enum8('purchase' = 1), quantity UInt8, device String)
ENGINE = MergeTree PARTITION BY toYYYYMM(day) ORDER BY day;
INSERT INTO migration.conversions VALUES ('2027-03-01', 7, 'purchase', 200, 'tv');
ALTER TABLE migration.conversions MODIFY COLUMN kind Enum8('purchase' = 1, 'lead' = 2);
ALTER TABLE migration.conversions MODIFY COLUMN quantity UInt32;
ALTER TABLE migration.conversions RENAME COLUMN device TO device_type;
ALTER TABLE migration.conversions MODIFY COLUMN device_type DEFAULT 'other';
ALTER TABLE migration.conversions ADD INDEX campaign_index campaign_id TYPE bloom_filter GRANULARITY 4;
ALTER TABLE migration.conversions MODIFY SETTING non_replicated_deduplication_window = 50;
INSERT INTO migration.conversions (day, campaign_id, kind, quantity) VALUES ('2027-03-02', 8, 'lead', 70000);
SELECT kind, quantity, device_type FROM migration.conversions ORDER BY day;
-- expected:
--   purchase	200	tv
--   lead	70000	other
-- Another sort key, or more shards, needs a new table under the old name.
CREATE TABLE migration.conversions_new AS migration.conversions ENGINE = MergeTree PARTITION BY toYYYYMM(day) ORDER BY (campaign_id, day);
INSERT INTO migration.conversions_new SELECT * FROM migration.conversions;
EXCHANGE TABLES migration.conversions AND migration.conversions_new;
RENAME TABLE migration.conversions_new TO migration.conversions_old;
SELECT name, sorting_key FROM system.tables WHERE database = 'migration' ORDER BY name;
-- expected:
--   conversions	campaign_id, day
--   conversions_old	day
DROP DATABASE migration;
