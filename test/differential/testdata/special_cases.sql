-- Statements for cases that the grammar does not generate. Both engines run each one, and their results must be equal.
CREATE TABLE sites (site_id UInt16, host String) ENGINE = MergeTree ORDER BY site_id;
CREATE TABLE visits (site_id UInt16, page String) ENGINE = MergeTree ORDER BY site_id;
INSERT INTO sites VALUES (10, 'north'), (20, 'south'), (40, 'west');
INSERT INTO visits VALUES (20, '/cart'), (30, '/help');

-- The digits after a sign are an offset or a time of day, by their count.
SELECT text, parseDateTimeBestEffortOrNull(text), parseDateTime64BestEffortOrZero(text, 2) FROM (SELECT arrayJoin([
    '20270708-091011', '20270708+091011.25', '2027-07-08 -091011', '20270708-091011-0200', '20270708-0910', '2027-07-08 09:00 +530', '20270708 09:00-091011'
]) AS text);
SELECT toDateTime('20270708-091011') AS time, time = '20270708-091011';

-- A join keeps the order of its left rows.
SELECT host FROM (SELECT * FROM sites ORDER BY site_id DESC) AS s LEFT JOIN visits USING (site_id) LIMIT 2;
SELECT host, page FROM (SELECT * FROM sites ORDER BY site_id) AS s FULL JOIN visits AS v ON s.site_id = v.site_id LIMIT 3;
SELECT number, page FROM numbers(4) AS n LEFT ANY JOIN visits AS v ON number * 10 = site_id AND length(page) > number;
SELECT cityHash64(groupArray(number)), sum(cityHash64(number, label)) FROM (
    SELECT number, label FROM (SELECT number FROM numbers(100000) ORDER BY number DESC) AS l
    LEFT JOIN (SELECT number % 20000 * 3 AS key, toLowCardinality(toString(number % 4)) AS label FROM numbers(90000)) AS r
    ON number = key AND toString(number % 5) != label);
SELECT cityHash64(groupArray(number)), sum(cityHash64(number, label)) FROM (
    SELECT number, label FROM (SELECT number, nullIf(number % 70000, 6) AS key FROM numbers(100000) ORDER BY number DESC) AS l
    LEFT JOIN (SELECT nullIf(number * 3, 6) AS key, repeat(toString(number), 9) AS label FROM numbers(40000)) AS r USING (key));
SELECT host, page FROM (SELECT * FROM sites ORDER BY site_id) AS s LEFT JOIN (SELECT * FROM visits WHERE site_id = 0) AS v USING (site_id);

-- WITH FILL does not fill toward an infinite key.
SELECT ratio FROM (SELECT arrayJoin([0.5, 2.5, inf, nan]) AS ratio) ORDER BY ratio WITH FILL LIMIT 9;
SELECT ratio FROM (SELECT arrayJoin([toFloat32(4), toFloat32(2), toFloat32(-inf)]) AS ratio) ORDER BY ratio DESC WITH FILL LIMIT 9;

-- Two columns of a subquery with one name.
SELECT host FROM (SELECT *, 'all' AS host FROM (SELECT host FROM sites));
SELECT host FROM (SELECT 'all' AS host, * FROM (SELECT host FROM sites)) ORDER BY host;
SELECT host FROM (SELECT *, upper(host) AS host FROM (SELECT host FROM sites)) ORDER BY host;
SELECT host FROM (SELECT *, upper(host) AS host FROM (SELECT 'east' AS host));
SELECT host FROM (SELECT *, materialize('all') AS host FROM (SELECT host FROM sites)) ORDER BY host;
SELECT host FROM (SELECT * FROM (SELECT *, 'all' AS host, * FROM (SELECT host FROM sites)));

-- The asterisk has a key of USING once.
SELECT * FROM (SELECT [30, 50] AS site_id) AS s ARRAY JOIN site_id AS site_id JOIN visits USING (site_id);
SELECT s.* FROM (SELECT [30, 50] AS site_id) AS s ARRAY JOIN site_id AS site_id JOIN visits USING (site_id);
SELECT * FROM (SELECT site_id, host, site_id FROM sites) AS s JOIN (SELECT site_id, site_id FROM visits) AS v USING (site_id);

-- The alias of a source shadows a table, except in a subquery.
SELECT count() FROM (SELECT * FROM sites WHERE site_id > 10) AS sites, sites AS second;
SELECT count() FROM sites AS first, numbers(5) AS sites;
SELECT count() FROM visits AS sites, sites AS second;
SELECT count() FROM numbers(5) AS sites, (SELECT * FROM sites) AS second;
SELECT count() FROM (SELECT 7 AS week) AS sites WHERE week IN sites;

-- Tuples that are nullable, or not.
SELECT argMinIf((site_id, host), toNullable(site_id), site_id > 30), argMinIf((toNullable(1), host), toNullable(site_id), 0) FROM sites;
SELECT site_id, argMax((1, host), toNullable(site_id)) FILTER (WHERE site_id > 10) AS last FROM sites GROUP BY site_id HAVING last.1 = 0;
SELECT argMax((site_id, host), toNullable(site_id)) IN ((40, 'west'), (1, '')) AS is_member FROM sites;
WITH (SELECT (min(site_id), groupArray(1)) FROM sites) AS bounds SELECT bounds.1 AS first, bounds.2 AS ones, (SELECT 1, 2).1 AS one;

-- An accurate cast does not round to a float.
SELECT accurateCastOrNull(value, 'Float32') FROM (SELECT arrayJoin([0.25, 0.3, 33554433., 1e39, inf, nan]) AS value);
SELECT accurateCastOrNull(value, 'Float32'), accurateCastOrNull(value, 'Float64') FROM (SELECT arrayJoin([7, 33554433, 18014398509481985]) AS value);

-- The two cases of a letter can have different sizes.
SELECT positionCaseInsensitiveUTF8(pair.1, pair.2) AS position
FROM (SELECT arrayJoin([('ẞẞ STRAẞE', 'straße'), ('maße', 'ẞE'), ('xȾy', 'ⱦY'), ('İz', 'iz'), (unhex('E284AA'), 'k')]) AS pair);

-- An added array has the lengths of the others with its prefix.
CREATE TABLE carts (`items.price` Array(UInt32), `owner.id` UInt8) ENGINE = MergeTree ORDER BY tuple();
INSERT INTO carts VALUES ([5, 6, 7], 1);
ALTER TABLE carts ADD COLUMN `items.name` Array(String), ADD COLUMN `items.day` Array(Nullable(Date)), ADD COLUMN `owner.tags` Array(String);
INSERT INTO carts (`items.price`) VALUES ([8]);
SELECT * FROM carts ORDER BY `items.price`;

-- The text of a time stays in the years 0 to 9999.
SELECT fromUnixTimestamp64Milli(ticks, 'Asia/Tokyo') AS time, toString(time), [time], formatDateTime(time, '%Y-%m'), toDate32('2299-01-01') + 4000000
FROM (SELECT arrayJoin([toInt64(1800000000000456), toInt64(253402300799000)]) AS ticks);
SELECT fromUnixTimestamp64Second(toInt64(-1800000000000));

-- Types.
SELECT toLowCardinality(host) NOT IN (SELECT page FROM visits) AS by_subquery, toLowCardinality(host) IN ('west') AS by_list FROM sites ORDER BY site_id;
SELECT arrayMap(n -> toLowCardinality(toString(n)), [3]) AS texts, arrayMap(n -> [toLowCardinality('z')], [3]) AS arrays;
SELECT toTypeName(CAST([(1, (2, 3))] AS Array(Tuple(id UInt8, size Tuple(width UInt8, height Nullable(UInt8)))))) AS name;

-- Column names.
SELECT visits.site_id, visits.page, v.site_id, visits.site_id + 1 FROM sites JOIN visits AS v ON sites.site_id = v.site_id;
SELECT default.visits.site_id FROM sites JOIN visits AS v ON sites.site_id = v.site_id;
SELECT l.box.width, r.box.width FROM (SELECT CAST(tuple(4) AS Tuple(width UInt8)) AS box) AS l, (SELECT CAST(tuple(5) AS Tuple(width UInt8)) AS box) AS r;
SELECT [3, -4, 0.5], [[3], [NULL, 0.5]], array(7, 0.5), [(3, 1), (0.5, 1)], [3 + 1, 0.5], [true, 300];
SELECT sumIf(DISTINCT site_id, site_id > 10), sum(DISTINCT site_id) FILTER (WHERE site_id > 10) FROM sites
