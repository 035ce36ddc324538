-- The rows of each table, in DuckDB's dialect, with the macros of benchmarks/compare_adhoc.py.

-- name: customers
SELECT i * 7 + 1000 AS customer_id, substr(md5(i::TEXT), 1, 10) || '@mail' || i % 9 || '.example' AS email,
    'city ' || draw_skewed(i, 1, 3000) AS city, 'segment ' || hash(i) % 6 AS segment,
    DATE '2020-01-01' + (hash(i, 2) % 1800)::INT AS joined_on
FROM range(order_count() // 12) t(i);

-- name: products
SELECT i::INT AS product_id, substr(md5(draw_skewed(i, 3, 8000)::TEXT), 1, 8) AS maker,
    'family ' || hash(i, 4) % 120 AS family, ((100 + hash(i, 5) % 30000) / 100)::DECIMAL(9, 2) AS list_price
FROM range(order_count() // 100) t(i);

-- name: campaigns
SELECT i::INT AS campaign_id, 'medium ' || i % 7 AS medium, (1000 + hash(i, 6) % 90000)::DECIMAL(11, 2) AS budget
FROM range(20000) t(i);

-- name: orders
SELECT i AS order_id, draw_skewed(i, 7, order_count() // 12) * 7 + 1000 AS customer_id,
    draw_skewed(i, 8, order_count() // 100)::INT AS product_id,
    CASE WHEN draw_fraction(i, 9) < 0.55 THEN draw_skewed(i, 10, 20000)::INT END AS campaign_id,
    TIMESTAMP '2025-01-01' + to_seconds(i * 63000000 // order_count()) AS ordered_at,
    1 + draw_skewed(i, 11, 9)::INT AS units, ((99 + draw_skewed(i, 12, 80000)) / 100)::DECIMAL(11, 2) AS amount,
    (1 + hash(i, 13) % 400) / 16 AS weight_kg, 'channel ' || draw_skewed(i, 14, 5) AS channel,
    CASE WHEN draw_fraction(i, 15) < 0.2 THEN upper(substr(md5(draw_skewed(i, 16, 300000)::TEXT), 1, 12)) END AS coupon
FROM range(order_count()) t(i);
