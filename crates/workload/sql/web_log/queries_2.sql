-- name: pages_with_a_source
SELECT count(*), count(DISTINCT user_id) FROM hits WHERE url LIKE '%/ab%&source=%';

-- name: slow_pages
SELECT url, count(*) AS hit_count, max(duration_ms) FROM hits WHERE duration_ms > 4000 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- name: referers_of_refreshes
SELECT referer, count(*) FROM hits WHERE is_refresh = 1 AND referer <> '' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 15;

-- name: title_reach
SELECT count(DISTINCT title) FROM hits WHERE width >= 1200;

-- name: rare_titles
SELECT count(*) FROM (SELECT title FROM hits GROUP BY 1 HAVING count(*) = 1) t;

-- name: longest_urls_by_region
SELECT region_id, max(length(url)), sum(length(referer)) FROM hits GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 10;

-- name: own_referers
SELECT phone_model, count(*) FROM hits WHERE referer NOT LIKE '%www.g%' AND url LIKE '%.example/c%' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: page_numbers
SELECT sum(split_part(split_part(url, '?id=', 2), '&', 1)::BIGINT) FROM hits WHERE counter_id BETWEEN 10 AND 200;

-- name: landing_pages
SELECT url, count(*) FROM (SELECT DISTINCT ON (user_id) url FROM hits WHERE region_id < 10 ORDER BY user_id, hit_id) t
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: first_words
SELECT regexp_replace(title, '^([a-z]{1,3})[a-z]* .*$', '\1') AS prefix, count(*) FROM hits WHERE counter_id < 20 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: phrases_by_day
SELECT event_time::DATE, count(DISTINCT search_phrase) FROM hits WHERE search_phrase LIKE '%a%' GROUP BY 1 ORDER BY 1;

-- name: hits_of_repeated_searches
SELECT count(*), sum(duration_ms) FROM hits WHERE (user_id, search_phrase) IN
(SELECT user_id, search_phrase FROM hits WHERE search_phrase <> '' AND is_refresh = 1);

-- name: revisited_pages
SELECT count(*) FROM (SELECT 1 FROM hits WHERE counter_id < 8 GROUP BY user_id, url HAVING count(*) > 1) t;

-- name: urls_of_a_title_prefix
SELECT min(url), max(referer), count(*) FROM hits WHERE title >= 'c' AND title < 'd';

-- name: slowest_hits_of_a_word
SELECT hit_id, url, title FROM hits WHERE lower(url) LIKE '%test%' OR referer LIKE '%host%' ORDER BY duration_ms DESC, hit_id LIMIT 20;
