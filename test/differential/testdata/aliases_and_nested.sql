CREATE DATABASE declared;
CREATE TABLE declared.t (
    label String ALIAS concat(name, '-', toString(doubled)), id UInt32, doubled ALIAS id * 2, name String, narrow UInt8 ALIAS id + 250 COMMENT 'wraps',
    time DateTime('UTC'), day Date ALIAS toDate(time), steps Array(UInt64) ALIAS arrayMap(x -> x + id, range(id % 3)), ratio Float64 ALIAS intDiv(100, id),
    items Nested(sku String, price UInt32, tags Array(LowCardinality(String))) CODEC(ZSTD(1)), total UInt64 ALIAS arraySum(items.price),
    INDEX by_name name TYPE bloom_filter(0.01) GRANULARITY 2, INDEX date toDate(time) TYPE minmax, INDEX pair (id, name) TYPE set(10)
) ENGINE = MergeTree ORDER BY (name, intHash32(id)) SAMPLE BY intHash32(id);
INSERT INTO declared.t SELECT number, toString(number % 3), 1700000000 + number * 40000, arrayMap(x -> toString(x), range(number % 3)), range(number % 3),
    arrayMap(x -> ['a'], range(number % 3)) FROM numbers(12);
INSERT INTO declared.t (id, name, time, items.sku) VALUES (20, 'x', 0, ['p', 'q']);
SELECT * FROM declared.t ORDER BY id;
SELECT id, label, doubled, narrow, day, steps, total, t.label, declared.t.day FROM declared.t ORDER BY id;
SELECT name, type, position, default_kind, is_in_sampling_key, comment FROM system.columns WHERE database = 'declared' AND table = 't' ORDER BY position;
SELECT name, type, type_full, expr, granularity FROM system.data_skipping_indices WHERE database = 'declared' ORDER BY name;
SELECT sampling_key FROM system.tables WHERE database = 'declared' AND name = 't';
SELECT day, count(), sum(total), max(label) FROM declared.t WHERE doubled > 4 GROUP BY day ORDER BY day;
SELECT toDate(time) AS other, uniqExact(day) FROM declared.t GROUP BY other ORDER BY other;
SELECT 7 AS id, doubled FROM declared.t ORDER BY doubled;
SELECT doubled + 1 AS doubled, label FROM declared.t ORDER BY doubled;
SELECT id, arrayMap(x -> x + arraySum(steps), [1, 2]) FROM declared.t ORDER BY id;
SELECT sum(ratio) FROM declared.t WHERE id > 0;
SELECT id, doubled, sum(doubled) OVER (PARTITION BY name ORDER BY doubled) FROM declared.t ORDER BY id;
SELECT id, step FROM declared.t ARRAY JOIN steps AS step ORDER BY id, step;
SELECT id, steps FROM declared.t LEFT ARRAY JOIN steps ORDER BY id, steps;
SELECT n.number, t.narrow, t.label FROM numbers(15) AS n LEFT JOIN declared.t AS t ON n.number = t.doubled ORDER BY n.number;
SELECT a.id, b.id FROM declared.t AS a JOIN declared.t AS b USING (day) ORDER BY a.id, b.id;
SELECT id, items.sku, items.price, items.tags, total FROM declared.t ARRAY JOIN items ORDER BY id, items.sku;
SELECT id, items.sku FROM declared.t LEFT ARRAY JOIN items ORDER BY id, items.sku;
SELECT id, item.sku, item.price, items.sku FROM declared.t ARRAY JOIN items AS item ORDER BY id, item.sku;
SELECT id, items.sku, items.price FROM declared.t ARRAY JOIN items.sku ORDER BY id, items.sku;
SELECT id, items.sku, position FROM declared.t ARRAY JOIN items, arrayEnumerate(items.price) AS position ORDER BY id, position;
SELECT id, toString(items) AS text FROM declared.t ORDER BY id;
ALTER TABLE declared.t ADD COLUMN first UInt8 AFTER label, ADD COLUMN tripled UInt64 ALIAS id * 3 AFTER doubled, ADD COLUMN notes Nested(text String, level Int8) AFTER day;
ALTER TABLE declared.t ADD COLUMN items.weight Array(Float32) AFTER items.tags;
ALTER TABLE declared.t MODIFY COLUMN doubled UInt64 ALIAS id * 20;
ALTER TABLE declared.t DROP INDEX date, DROP INDEX IF EXISTS absent, ADD INDEX IF NOT EXISTS by_time time TYPE minmax GRANULARITY 3 FIRST;
ALTER TABLE declared.t MATERIALIZE INDEX by_time SETTINGS mutations_sync = 2;
ALTER TABLE declared.t RENAME COLUMN tripled TO thrice;
ALTER TABLE declared.t DROP COLUMN narrow, DROP COLUMN ratio;
INSERT INTO declared.t (id, name, time, notes.level) VALUES (21, 'y', 0, [1, 2, 3]);
SELECT *, label, thrice FROM declared.t ORDER BY id;
DELETE FROM declared.t WHERE thrice = 9;
ALTER TABLE declared.t DROP COLUMN notes;
ALTER TABLE declared.t REMOVE SAMPLE BY;
CREATE TABLE declared.copy AS declared.t;
INSERT INTO declared.copy SELECT * FROM declared.t;
SELECT *, label, thrice FROM declared.copy ORDER BY id;
SELECT table, name, type, position, is_in_sampling_key FROM system.columns WHERE database = 'declared' ORDER BY table, position;
SELECT table, name, type_full, expr, granularity FROM system.data_skipping_indices WHERE database = 'declared' ORDER BY table, name;
CREATE TABLE declared.latest (id UInt8, value UInt8, version UInt8, is_large ALIAS value > 5) ENGINE = ReplacingMergeTree(version) ORDER BY id;
INSERT INTO declared.latest VALUES (1, 9, 1), (2, 1, 1);
INSERT INTO declared.latest VALUES (1, 1, 2), (2, 9, 2);
SELECT id FROM declared.latest FINAL WHERE is_large;
CREATE VIEW declared.large AS SELECT id, is_large FROM declared.latest FINAL;
SELECT * FROM declared.large ORDER BY id;
