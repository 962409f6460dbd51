-- The queries of the wide benchmark, one on each line, after a name and a colon. A hash of the name decides whether a query is held out.
-- A name that ends in a tilde has approximate results.
count_errors: SELECT count() FROM ads.views WHERE status_code >= 400
overall_totals: SELECT count(), sum(order_cents), avg(load_ms), max(transfer_bytes), min(viewed_at) FROM ads.views
timing_means: SELECT avg(lookup_ms), avg(handshake_ms), avg(first_byte_ms), avg(first_paint_ms), avg(largest_paint_ms), avg(load_ms), avg(input_delay_ms), avg(layout_shift) FROM ads.views
padded_widths: SELECT sum(viewport_width), sum(viewport_width + 8), sum(viewport_width + 16), sum(viewport_width + 24), sum(viewport_width + 32), sum(viewport_width + 48), sum(viewport_width + 64), sum(viewport_width - 8), sum(viewport_width - 16), sum(viewport_width - 24), sum(viewport_width - 32), sum(viewport_width - 48), sum(viewport_width - 64), sum(viewport_width * 2), sum(viewport_width * 3), sum(4000 - viewport_width) FROM ads.views
price_scenarios: SELECT sum(request_count * 3), sum(request_count * 5), sum(request_count * 7), sum(request_count * 11), sum(request_count + 1), sum(request_count + 2), sum(request_count + 5), sum(request_count + 10), sum(request_count + 20), sum(request_count + 50), sum(request_count - 1), sum(request_count - 2), sum(request_count - 3) FROM ads.views
overhead_by_tier: SELECT plan_tier, sum(transfer_bytes), sum(transfer_bytes + 200), sum(transfer_bytes + 400), sum(transfer_bytes + 800), sum(transfer_bytes + 1600), sum(transfer_bytes * 8), min(transfer_bytes), max(transfer_bytes), avg(transfer_bytes) FROM ads.views GROUP BY plan_tier ORDER BY plan_tier
load_histogram: SELECT countIf(load_ms < 100), countIf(load_ms < 250), countIf(load_ms < 500), countIf(load_ms < 1000), countIf(load_ms < 2500), countIf(load_ms < 5000), countIf(load_ms < 10000), sumIf(load_ms, load_ms >= 10000), min(load_ms), max(load_ms) FROM ads.views
activity_moments: SELECT min(active_seconds), max(active_seconds), sum(active_seconds), avg(active_seconds), round(stddevPop(active_seconds), 3), round(varSamp(active_seconds), 1), countIf(active_seconds = 0) FROM ads.views
url_bytes_by_site: SELECT site_id, sum(length(page_url)) AS bytes, max(length(page_url)) FROM ads.views GROUP BY site_id ORDER BY bytes DESC, site_id LIMIT 20
referrer_length_by_channel: SELECT channel, avg(length(referrer_url)), count() FROM ads.views WHERE referrer_url != '' GROUP BY channel ORDER BY channel
title_length_bands: SELECT intDiv(lengthUTF8(page_title), 10) AS band, count() FROM ads.views GROUP BY band ORDER BY band
text_volume: SELECT sum(length(page_title)), sum(length(user_agent)), sum(length(page_path)), countIf(notEmpty(click_target)) FROM ads.views
filled_fields: SELECT countIf(search_terms != ''), countIf(referrer_url = ''), countIf(empty(campaign_name)), countIf(error_message != '') FROM ads.views
referrer_hosts: SELECT replaceRegexpOne(referrer_url, '^[a-z]+://(?:www\\.|m\\.)?([^/?]+).*', '\\1') AS name, count() AS views FROM ads.views WHERE referrer_url != '' GROUP BY name ORDER BY views DESC, name LIMIT 20
path_templates: SELECT replaceRegexpAll(page_path, '[0-9]+', ':id') AS template, count() AS views, avg(load_ms) FROM ads.views GROUP BY template ORDER BY views DESC, template LIMIT 20
first_directories: SELECT replaceRegexpAll(page_url, '^https?://[^/]+/([^/]*)/.*$', '\\1') AS directory, count() AS views, max(page_url) FROM ads.views GROUP BY directory ORDER BY views DESC, directory LIMIT 20
agent_versions: SELECT extract(user_agent, '([A-Za-z]+/[0-9]+)\\.0\\.[0-9]+$') AS version, count() AS views FROM ads.views GROUP BY version ORDER BY views DESC, version LIMIT 20
matching_articles: SELECT count() FROM ads.views WHERE match(page_url, '/(sport|travel)/[a-z]+-[a-z]+-[0-9]{3}\\.html')
referrer_domains: SELECT domainWithoutWWW(referrer_url) AS name, count() AS views FROM ads.views GROUP BY name ORDER BY views DESC, name LIMIT 20
sort_parameters: SELECT extractURLParameter(page_url, 'sort') AS value, count() AS views FROM ads.views GROUP BY value ORDER BY views DESC, value LIMIT 20
address_prefixes: SELECT address, intDiv(address, 256), intDiv(address, 65536), address % 256, count() AS views FROM ads.views GROUP BY 1, 2, 3, 4 ORDER BY views DESC, address LIMIT 20
address_labels: SELECT address, IPv4NumToString(address) AS label, count() AS views FROM ads.views GROUP BY address, label ORDER BY views DESC, address LIMIT 20
host_spellings: SELECT host, upper(host) AS capitals, length(host) AS size, count() AS views FROM ads.views GROUP BY host, capitals, size ORDER BY views DESC, host LIMIT 20
product_neighbors: SELECT 'product' AS kind, product_id, product_id + 1 AS next, product_id * 10 AS code, sum(active_seconds) AS seconds FROM ads.views GROUP BY kind, product_id, next, code ORDER BY seconds DESC, product_id LIMIT 20
calendar_days: SELECT view_date, toDayOfWeek(view_date) AS weekday, toMonday(view_date) AS week, count(), sum(is_entry) FROM ads.views GROUP BY view_date, weekday, week ORDER BY view_date
top_pages: SELECT page_url, count() AS views FROM ads.views GROUP BY page_url ORDER BY views DESC, page_url LIMIT 20
top_titles: SELECT page_title, count() AS views, avg(scroll_percent) FROM ads.views WHERE NOT is_crawler GROUP BY page_title ORDER BY views DESC, page_title LIMIT 20
top_referrers: SELECT referrer_url, sum(is_entry) AS entries FROM ads.views WHERE referrer_url != '' GROUP BY referrer_url ORDER BY entries DESC, referrer_url LIMIT 20
top_searches: SELECT search_terms, count() AS views, avg(search_rank) FROM ads.views WHERE search_terms != '' GROUP BY search_terms ORDER BY views DESC, search_terms LIMIT 20
search_reach: SELECT search_terms, country, uniqExact(session_id) AS sessions FROM ads.views WHERE search_provider > 0 GROUP BY search_terms, country ORDER BY sessions DESC, search_terms, country LIMIT 20
device_reach: SELECT device_maker, device_name, uniqExact(visitor_id) AS visitors FROM ads.views WHERE is_handheld GROUP BY device_maker, device_name ORDER BY visitors DESC, device_name LIMIT 20
city_report: SELECT country, city_name, count() AS views, sum(order_cents), avg(first_byte_ms) FROM ads.views GROUP BY country, city_name ORDER BY views DESC, city_name LIMIT 20
top_visitors: SELECT visitor_id, sum(active_seconds) AS seconds FROM ads.views GROUP BY visitor_id ORDER BY seconds DESC, visitor_id LIMIT 20
visitor_paths: SELECT visitor_id, page_path, count() AS views FROM ads.views GROUP BY visitor_id, page_path ORDER BY views DESC, visitor_id, page_path LIMIT 20
longest_sessions: SELECT session_id, site_id, count(), sum(active_seconds) AS seconds, max(scroll_percent), avg(load_ms) FROM ads.views GROUP BY session_id, site_id ORDER BY seconds DESC, session_id LIMIT 20
repeated_views: SELECT view_id, address, count() AS copies FROM ads.views GROUP BY view_id, address HAVING copies > 1 ORDER BY view_id LIMIT 20
visitor_hours: SELECT visitor_id, toHour(viewed_at) AS hour, campaign_name, count() AS views FROM ads.views GROUP BY visitor_id, hour, campaign_name ORDER BY views DESC, visitor_id, hour, campaign_name LIMIT 20
session_sizes: SELECT views, count() FROM (SELECT session_id, count() AS views FROM ads.views GROUP BY session_id) GROUP BY views ORDER BY views
distinct_visitors: SELECT uniqExact(visitor_id) FROM ads.views
distinct_paths: SELECT uniqExact(page_path), uniqExact(search_terms) FROM ads.views
province_audience: SELECT province_id, uniqExact(visitor_id) AS visitors, sum(click_count), avg(viewport_height) FROM ads.views GROUP BY province_id ORDER BY visitors DESC, province_id LIMIT 20
daily_audience~: SELECT view_date, uniq(visitor_id), uniq(session_id) FROM ads.views GROUP BY view_date ORDER BY view_date
paint_percentiles~: SELECT platform, connection, quantile(0.75)(largest_paint_ms) FROM ads.views GROUP BY platform, connection ORDER BY platform, connection
one_session: SELECT count(), max(page_url) FROM ads.views WHERE session_id = intHash64(toUInt64(7000004096))
url_substring: SELECT count(), sum(order_cents) FROM ads.views WHERE page_url LIKE '%hotels%'
title_search: SELECT host, min(page_url), min(page_title), count() AS views FROM ads.views WHERE page_title ILIKE '%Tickets%' AND referrer_url NOT LIKE '%/news/%' GROUP BY host ORDER BY views DESC, host LIMIT 20
latest_errors: SELECT * FROM ads.views WHERE error_message LIKE '%garden%' ORDER BY viewed_at DESC, view_id LIMIT 20
slowest_pages: SELECT page_url, load_ms, browser FROM ads.views ORDER BY load_ms DESC, view_id LIMIT 20
first_tokens: SELECT click_token FROM ads.views WHERE click_token != '' ORDER BY click_token LIMIT 20
site_pages: SELECT page_path, count() AS views FROM ads.views WHERE site_id = 1 AND view_date BETWEEN '2027-03-08' AND '2027-03-21' AND NOT is_reload GROUP BY page_path ORDER BY views DESC, page_path LIMIT 20 OFFSET 200
site_timeline: SELECT toStartOfFifteenMinutes(viewed_at) AS time, count(), sum(is_entry) FROM ads.views WHERE site_id = 0 AND has_consent GROUP BY time ORDER BY time LIMIT 100
site_flows: SELECT channel, if(is_entry, referrer_url, '') AS origin, page_path, count() AS views FROM ads.views WHERE site_id IN (2, 3, 5) GROUP BY channel, origin, page_path ORDER BY views DESC, channel, origin, page_path LIMIT 20
campaign_revenue: SELECT campaign_source, campaign_medium, order_currency, sum(order_cents) AS cents, sum(order_tax), count() FROM ads.views WHERE campaign_id != 0 GROUP BY 1, 2, 3 ORDER BY cents DESC, 1, 2, 3 LIMIT 20
segment_sizes: SELECT segment, count() AS views, avg(input_delay_ms) FROM ads.views ARRAY JOIN segment_ids AS segment GROUP BY segment ORDER BY views DESC, segment LIMIT 20
viewport_sizes: SELECT viewport_width, viewport_height, count() AS views FROM ads.views GROUP BY viewport_width, viewport_height ORDER BY views DESC, viewport_width, viewport_height LIMIT 20
