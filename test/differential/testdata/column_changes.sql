-- Each query reads parts from before and after the changes, and then the merged ones.
CREATE DATABASE changes;
CREATE TABLE changes.t (
    id UInt32, tier Enum8('low' = 1), kind Enum8('view' = 1, 'click' = 2), label Enum8('z' = 1, 'a' = 2), small UInt8, signed Int16, count UInt32, ratio Float32,
    whole Int32, price Decimal(9, 2), cents UInt16, day Date, time DateTime('Europe/Berlin'), fine DateTime64(3), name String, country LowCardinality(String),
    optional Nullable(Int8), tags Array(UInt8), pair Tuple(a UInt8, b String), counts Map(String, UInt16), device String DEFAULT 'tv',
    doubled UInt32 MATERIALIZED small * 2, shout String DEFAULT upper(device), expiry Date DEFAULT '2099-01-01'
) ENGINE = MergeTree PARTITION BY id % 2 ORDER BY (tier, id) TTL expiry;
INSERT INTO changes.t (id, tier, kind, label, small, signed, count, ratio, whole, price, cents, day, time, fine, name, country, optional, tags, pair, counts)
SELECT number, 'low', 1 + number % 2, 1 + intDiv(number, 20000), number % 256, number - 15000, 4294967295 - number, toFloat32(number / 7), -number, toDecimal32(number, 2) / 3,
    number, toDate(number * 2), toDateTime(number * 140000), toDateTime64(1700000000 + number, 3), toString(number), toString(number % 5), nullIf(toInt8(number % 100), 7),
    range(number % 4), (toUInt8(number % 9), 'x'), map('k', toUInt16(number)) FROM numbers(30000);
INSERT INTO changes.t (id, tier, kind, label, small) VALUES (30000, 'low', 'click', 'a', 255);
ALTER TABLE changes.t MODIFY COLUMN tier Enum8('low' = 1, 'high' = 2), MODIFY COLUMN kind Enum16('view' = 1, 'click' = 2, 'lead' = 300), MODIFY COLUMN label String;
ALTER TABLE changes.t MODIFY COLUMN small UInt32, MODIFY COLUMN signed Int64, MODIFY COLUMN count Int64, MODIFY COLUMN ratio Float64, MODIFY COLUMN whole Float64;
ALTER TABLE changes.t MODIFY COLUMN price Decimal(20, 4), MODIFY COLUMN cents Decimal(9, 2), MODIFY COLUMN day Date32, MODIFY COLUMN time DateTime64(3, 'Europe/Berlin');
ALTER TABLE changes.t MODIFY COLUMN fine DateTime64(6), MODIFY COLUMN name LowCardinality(Nullable(String)), MODIFY COLUMN country String, MODIFY COLUMN optional Nullable(Int32);
ALTER TABLE changes.t MODIFY COLUMN tags Array(Nullable(UInt64)), MODIFY COLUMN pair Tuple(a Int16, b Nullable(String)), MODIFY COLUMN counts Map(String, UInt64);
ALTER TABLE changes.t RENAME COLUMN device TO device_type, RENAME COLUMN IF EXISTS absent TO other;
ALTER TABLE changes.t RENAME COLUMN expiry TO kept_until;
ALTER TABLE changes.t MODIFY COLUMN device_type DEFAULT 'other', MODIFY COLUMN IF EXISTS absent UInt8, MODIFY COLUMN doubled MATERIALIZED small * 3;
ALTER TABLE changes.t MODIFY COLUMN country COMMENT 'ISO code', MODIFY COLUMN count CODEC(ZSTD(1));
ALTER TABLE changes.t MODIFY SETTING ttl_only_drop_parts = 1, parts_to_throw_insert = 500;
ALTER TABLE changes.t RESET SETTING parts_to_throw_insert;
INSERT INTO changes.t (id, tier, kind, label, small, signed, count, ratio, price, day, time, name, optional, tags)
VALUES (30001, 'high', 'lead', 'm', 70000, -5000000000, -1, 0.1, 1.2345, '1950-01-01', '2200-01-01 00:00:00.125', NULL, 100000, [NULL, 5000000000]);
ALTER TABLE changes.t MODIFY COLUMN shout REMOVE DEFAULT, MODIFY COLUMN small UInt64;
INSERT INTO changes.t (id, tier, kind, small, day) VALUES (30002, 'low', 'view', 5000000000, '2027-03-01');
SELECT name, type, default_kind, default_expression, comment FROM system.columns WHERE database = 'changes' AND table = 't' AND name != 'pair' ORDER BY position;
SELECT *, doubled FROM changes.t WHERE id % 997 = 0 OR id >= 29999 ORDER BY id;
SELECT kind, label, count(), sum(small), min(signed), max(count), sum(price), sum(cents), max(day), min(time), max(fine), uniqExact(name), sum(optional), sum(length(tags))
FROM changes.t GROUP BY ALL ORDER BY ALL;
SELECT count(), min(id), max(id) FROM changes.t WHERE small > 254 OR signed < -14990;
SELECT count() FROM changes.t WHERE label < 'b' AND price BETWEEN 7000 AND 7000.5;
SELECT count() FROM changes.t WHERE label = 'z' AND day > '2060-01-01' AND time > '2050-01-01' AND cents > 100.5;
SELECT id, name FROM changes.t WHERE name = '29000' OR name IS NULL ORDER BY id;
SELECT id, count FROM changes.t ORDER BY count DESC, id LIMIT 3;
SELECT id, label FROM changes.t WHERE label != '' ORDER BY label, id LIMIT 3;
DELETE FROM changes.t WHERE small = 3 OR kind = 'lead';
OPTIMIZE TABLE changes.t FINAL;
SELECT *, doubled FROM changes.t WHERE id % 997 = 0 OR id >= 29999 ORDER BY id;
SELECT tier, kind, label, count(), sum(small), min(signed), sum(price), max(day), min(time), uniqExact(name), sum(optional) FROM changes.t GROUP BY ALL ORDER BY ALL;

-- A view follows the types of its source.
CREATE TABLE changes.events (campaign UInt8, kind Enum8('view' = 1), cost UInt16, note String) ENGINE = MergeTree ORDER BY tuple();
CREATE TABLE changes.sums (campaign UInt8, kind Enum8('view' = 1), cost UInt64, hashes UInt64) ENGINE = SummingMergeTree ORDER BY (campaign, kind);
CREATE MATERIALIZED VIEW changes.sums_view TO changes.sums AS SELECT campaign, kind, sum(cost) AS cost, sum(bitNot(campaign)) AS hashes FROM changes.events GROUP BY campaign, kind;
CREATE VIEW changes.notes AS SELECT campaign FROM changes.events;
INSERT INTO changes.events SELECT number % 3, 'view', number, 'n' FROM numbers(100);
ALTER TABLE changes.sums MODIFY COLUMN kind Enum8('view' = 1, 'click' = 2);
ALTER TABLE changes.events MODIFY COLUMN kind Enum8('view' = 1, 'click' = 2), MODIFY COLUMN cost UInt32;
ALTER TABLE changes.events RENAME COLUMN note TO remark;
INSERT INTO changes.events VALUES (1, 'click', 60000, 'r');
SELECT campaign, kind, sum(cost), sum(hashes) FROM changes.sums GROUP BY ALL ORDER BY ALL;
SELECT campaign, kind, sum(cost) FROM changes.events GROUP BY ALL ORDER BY ALL;
SELECT count() FROM changes.notes
