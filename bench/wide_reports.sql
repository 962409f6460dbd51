-- The set "reports" of the wide benchmark. A line without a name is a statement that prepares both systems.
CREATE OR REPLACE TABLE ads.sites ENGINE = ReplacingMergeTree(version) ORDER BY site_id AS SELECT site_id, max(host) AS host, max(plan_tier) AS tier, count() AS version FROM ads.views GROUP BY site_id
CREATE OR REPLACE TABLE ads.visitors (visitor_id UInt64, city_name String, user_agent String, age_band UInt8, version UInt64) ENGINE = ReplacingMergeTree(version) ORDER BY visitor_id
INSERT INTO ads.visitors SELECT visitor_id, city_name, user_agent, age_band, view_id FROM ads.views WHERE session_depth = 1
INSERT INTO ads.visitors SELECT visitor_id, city_name, user_agent, age_band, view_id FROM ads.views WHERE session_depth = 3
CREATE OR REPLACE VIEW ads.current_sites AS SELECT site_id, host, tier FROM ads.sites FINAL
CREATE OR REPLACE VIEW ads.current_visitors AS SELECT visitor_id, city_name, age_band FROM ads.visitors FINAL
CREATE OR REPLACE VIEW ads.human_views AS SELECT * FROM ads.views WHERE NOT is_crawler
CREATE OR REPLACE DICTIONARY ads.site_hosts (site_id UInt64, host String, tier UInt8) PRIMARY KEY site_id SOURCE(CLICKHOUSE(TABLE 'current_sites')) LAYOUT(HASHED()) LIFETIME(3000)
CREATE OR REPLACE DICTIONARY ads.visitor_cities (visitor_id UInt64, city_name String, age_band UInt8) PRIMARY KEY visitor_id SOURCE(CLICKHOUSE(TABLE 'current_visitors')) LAYOUT(HASHED()) LIFETIME(3000)
view_small: SELECT count(), sum(load_ms) FROM ads.human_views WHERE site_id = 900
view_large: SELECT country, count() AS views, sum(load_ms) FROM ads.human_views GROUP BY country ORDER BY views DESC, country LIMIT 10
final_small: SELECT tier, count(), max(host) FROM ads.sites FINAL GROUP BY tier ORDER BY tier
final_key: SELECT count(), max(city_name) FROM ads.visitors FINAL WHERE visitor_id < 10000000000000000
final_large: SELECT age_band, count() FROM ads.visitors FINAL GROUP BY age_band ORDER BY age_band
dictionary_small: SELECT dictGet('ads.site_hosts', 'host', site_id) AS name, count() FROM ads.views WHERE site_id = 900 GROUP BY site_id
dictionary_rows: SELECT dictGet('ads.site_hosts', 'tier', site_id) AS tier, count() FROM ads.views GROUP BY tier ORDER BY tier
dictionary_large_key: SELECT dictGet('ads.visitor_cities', 'city_name', intHash64(9000000001))
dictionary_large: SELECT dictGet('ads.visitor_cities', 'city_name', visitor_id) AS city, count() AS views FROM ads.views GROUP BY city ORDER BY views DESC, city LIMIT 10
except_small: SELECT count() FROM (SELECT author_id FROM ads.views WHERE site_id = 900 EXCEPT SELECT author_id FROM ads.views WHERE site_id = 901)
except_large: SELECT count() FROM (SELECT visitor_id FROM ads.views WHERE is_cached EXCEPT SELECT visitor_id FROM ads.views WHERE is_reload)
intersect_large: SELECT count() FROM (SELECT page_path FROM ads.views WHERE is_handheld INTERSECT DISTINCT SELECT page_path FROM ads.views WHERE NOT is_handheld)
funnel_small: SELECT level, count() FROM (SELECT windowFunnel(3600)(viewed_at, action = 'view', action = 'scroll', action = 'click') AS level FROM ads.views WHERE site_id = 900 GROUP BY visitor_id) GROUP BY level ORDER BY level
funnel_large: SELECT level, count() FROM (SELECT windowFunnel(3600)(viewed_at, action = 'view', action = 'scroll', action = 'click') AS level FROM ads.views GROUP BY visitor_id) GROUP BY level ORDER BY level
sum_map: SELECT plan_tier, sumMap(map(status_code, load_ms)) FROM ads.views GROUP BY plan_tier ORDER BY plan_tier
session_zone: SELECT toStartOfDay(toDateTime(toUInt32(client_time))) AS day, count() FROM ads.views GROUP BY day ORDER BY day SETTINGS session_timezone = 'America/New_York'
information_schema: SELECT column_name, data_type FROM information_schema.columns WHERE table_schema = 'ads' AND table_name = 'sites' ORDER BY ordinal_position
create_as_select: CREATE OR REPLACE TABLE ads.report ENGINE = MergeTree ORDER BY page_key AS SELECT page_key, count() AS views, max(load_ms) AS slowest FROM ads.views GROUP BY page_key
