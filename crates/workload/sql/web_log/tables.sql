-- The rows of the table, in DuckDB's dialect, with the macros of benchmarks/compare_text.py.

-- name: hits
SELECT i AS hit_id, TIMESTAMP '2026-07-01' + to_seconds((i * 0.26)::BIGINT) AS event_time, draw_skewed(i, 1, 5000)::INT AS counter_id,
    (hash(user_rank) >> 1)::BIGINT AS user_id, (hash(user_rank, 7) % 2000000000)::INT AS client_ip, draw_skewed(user_rank, 3, 4000)::INT AS region_id,
    'https://' || CASE WHEN page % 997 = 0 THEN 'google' ELSE build_word(draw_skewed(page, 4, 50000)) END || '.example/' || build_word(page % 311)
        || '/' || build_word(page % 7919) || '/' || build_word(page) || '?id=' || page || '&source=' || build_word(page % 13) AS url,
    CASE WHEN page % 499 = 0 THEN 'Google ' ELSE '' END || build_word(page % 1009) || ' ' || build_word(page % 5003) || ' ' || build_word(page % 20011)
        || ' - ' || build_word(page % 101) || ' ' || build_word(page % 53) AS title,
    CASE WHEN draw_fraction(i, 11) < 0.2 THEN ''
        ELSE 'http://www.' || build_word(draw_skewed(source, 5, 100000)) || '.example/' || build_word(source) || '/' || source END AS referer,
    CASE WHEN draw_fraction(i, 6) < 0.85 THEN ''
        ELSE build_word(phrase % 3001) || ' ' || build_word(phrase % 30011) || ' ' || build_word(phrase) END AS search_phrase,
    CASE WHEN draw_fraction(i, 8) < 0.9 THEN '' ELSE build_word(draw_skewed(i, 9, 150)) END AS phone_model,
    (800 + 16 * (hash(user_rank, 5) % 70))::INT AS width, (hash(i, 12) % 10 = 0)::INT AS is_refresh, (hash(i, 13) % 5000)::INT AS duration_ms
FROM (SELECT i, floor(0.3 * hit_count() * pow(draw_fraction(i, 2), 2))::BIGINT AS user_rank, draw_skewed(i, 10, 50000000) AS page,
    draw_skewed(i, 14, 20000000) AS source, draw_skewed(i, 15, 1000000000) AS phrase FROM range(hit_count()) t(i));
