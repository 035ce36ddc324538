-- name: spend_deciles
SELECT decile, count(*), sum(spend) FROM (SELECT spend, ntile(10) OVER (ORDER BY spend DESC, customer_id) AS decile
FROM (SELECT customer_id, sum(amount) AS spend FROM orders GROUP BY 1) c) t GROUP BY 1 ORDER BY 1;

-- name: new_customers_by_month
SELECT date_trunc('month', first_at) AS first_month, segment, count(*) FROM
(SELECT customer_id, min(ordered_at) AS first_at FROM orders GROUP BY 1) t JOIN customers USING (customer_id) GROUP BY 1, 2 ORDER BY 1, 2;

-- name: active_weeks_histogram
SELECT week_count, count(*) FROM (SELECT count(DISTINCT date_trunc('week', ordered_at)) AS week_count FROM orders GROUP BY customer_id) t
GROUP BY 1 ORDER BY 1;

-- name: best_maker_of_each_city
SELECT city, maker, revenue FROM (SELECT city, maker, sum(amount) AS revenue,
rank() OVER (PARTITION BY city ORDER BY sum(amount) DESC) AS n FROM orders JOIN customers USING (customer_id)
JOIN products USING (product_id) WHERE ordered_at >= '2026-01-01' GROUP BY 1, 2) t WHERE n = 1 ORDER BY 3 DESC, 1, 2 LIMIT 50;

-- name: campaign_reach_by_medium
SELECT medium, channel, count(DISTINCT customer_id), sum(amount) FROM orders JOIN campaigns USING (campaign_id) GROUP BY 1, 2 ORDER BY 1, 2;

-- name: days_to_second_order
SELECT (second_at::DATE - first_at::DATE) / 30 >= 6 AS is_late, count(*) FROM (SELECT min(ordered_at) AS first_at, max(ordered_at) AS second_at
FROM (SELECT customer_id, ordered_at, row_number() OVER (PARTITION BY customer_id ORDER BY ordered_at, order_id) AS n FROM orders) r
WHERE n <= 2 GROUP BY customer_id HAVING count(*) = 2) t GROUP BY 1 ORDER BY 1;

-- name: lapsed_customers_by_city
SELECT city, count(*) AS lapsed_count FROM customers c
WHERE EXISTS (SELECT 1 FROM orders o WHERE o.customer_id = c.customer_id AND ordered_at < '2025-07-01')
AND NOT EXISTS (SELECT 1 FROM orders o WHERE o.customer_id = c.customer_id AND ordered_at >= '2026-07-01')
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 25;

-- name: product_growth
WITH quarters AS (SELECT product_id, date_trunc('quarter', ordered_at) AS quarter, sum(units) AS units FROM orders GROUP BY 1, 2)
SELECT quarter, count(*) FROM (SELECT quarter, units, lag(units) OVER (PARTITION BY product_id ORDER BY quarter) AS previous_units FROM quarters) t
WHERE units > 2 * previous_units GROUP BY 1 ORDER BY 1;

-- name: reused_coupons
SELECT channel, count(*), sum(amount) FROM orders WHERE (customer_id, coupon) IN
(SELECT customer_id, coupon FROM orders WHERE coupon IS NOT NULL GROUP BY 1, 2 HAVING count(*) > 1) GROUP BY 1 ORDER BY 1;

-- name: single_channel_customers
SELECT segment, count(*) FROM (SELECT customer_id FROM orders GROUP BY 1 HAVING count(DISTINCT channel) = 1 AND count(*) >= 3) t
JOIN customers USING (customer_id) GROUP BY 1 ORDER BY 1;

-- name: largest_recent_orders
SELECT order_id, email, maker, medium, amount FROM orders JOIN customers USING (customer_id) JOIN products USING (product_id)
LEFT JOIN campaigns USING (campaign_id) WHERE ordered_at >= '2026-06-01' ORDER BY amount DESC, order_id LIMIT 100;

-- name: discounted_share_by_family
SELECT family, count(*) FILTER (WHERE amount < units * list_price), count(*), sum(weight_kg)
FROM orders JOIN products USING (product_id) GROUP BY 1 ORDER BY 1;

-- name: daily_buyers
SELECT ordered_at::DATE AS order_date, count(DISTINCT customer_id) AS buyer_count FROM orders GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 30;

-- name: family_pairs
WITH bought AS (SELECT DISTINCT customer_id, family FROM orders JOIN products USING (product_id)
WHERE ordered_at >= '2026-10-01' AND customer_id > 20000)
SELECT a.family, b.family, count(*) FROM bought a JOIN bought b ON a.customer_id = b.customer_id AND a.family < b.family
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20;

-- name: median_amount_by_city
SELECT city, percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) AS median_amount FROM orders JOIN customers USING (customer_id)
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- name: revenue_until_threshold
SELECT channel, count(*) FROM (SELECT channel, sum(amount) OVER (PARTITION BY customer_id ORDER BY order_id) AS spend FROM orders) t
WHERE spend <= 1000 GROUP BY 1 ORDER BY 1;

-- name: concentrated_products
SELECT count(*) FROM (SELECT max(units) AS top_units, sum(units) AS all_units FROM
(SELECT product_id, customer_id, sum(units) AS units FROM orders GROUP BY 1, 2) p GROUP BY product_id) t WHERE 10 * top_units > all_units;

-- name: campaign_weeks
SELECT medium, count(*), max(revenue) FROM (SELECT campaign_id, date_trunc('week', ordered_at) AS week, sum(amount) AS revenue
FROM orders WHERE campaign_id IS NOT NULL GROUP BY 1, 2) t JOIN campaigns USING (campaign_id) WHERE revenue > budget / 20 GROUP BY 1 ORDER BY 1;

-- name: latest_campaign_of_customers
SELECT medium, count(*) FROM (SELECT DISTINCT ON (customer_id) campaign_id FROM orders WHERE campaign_id IS NOT NULL
ORDER BY customer_id, order_id DESC) t JOIN campaigns USING (campaign_id) GROUP BY 1 ORDER BY 1;

-- name: duplicate_orders
SELECT count(*), sum(n) FROM (SELECT count(*) AS n FROM orders GROUP BY customer_id, product_id, ordered_at::DATE, units HAVING count(*) > 1) t;

-- name: orders_below_the_city_mean
WITH means AS (SELECT city, avg(amount) AS mean_amount FROM orders JOIN customers USING (customer_id) GROUP BY 1)
SELECT segment, count(*) FROM orders JOIN customers USING (customer_id) JOIN means USING (city)
WHERE amount + 0.000001 < mean_amount GROUP BY 1 ORDER BY 1;

-- name: unsold_products_by_segment
SELECT family, count(*) FROM products p WHERE NOT EXISTS (SELECT 1 FROM orders o JOIN customers USING (customer_id)
WHERE o.product_id = p.product_id AND segment = 'segment 3' AND units > 4) GROUP BY 1 ORDER BY 1;

-- name: tenure_and_spend
SELECT (ordered_at::DATE - joined_on) / 365 >= 3 AS is_old, channel, count(*), sum(amount) FROM orders JOIN customers USING (customer_id)
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: maker_cube
SELECT maker, channel, sum(amount) AS revenue, count(*) FROM orders JOIN products USING (product_id)
GROUP BY CUBE (maker, channel) ORDER BY 3 DESC, 1, 2 LIMIT 60;

-- name: customers_of_both_years
SELECT count(*) FILTER (WHERE b.spend IS NULL), count(*) FILTER (WHERE a.spend IS NULL), count(*) FILTER (WHERE b.spend > a.spend)
FROM (SELECT customer_id, sum(amount) AS spend FROM orders WHERE ordered_at < '2026-01-01' GROUP BY 1) a
FULL JOIN (SELECT customer_id, sum(amount) AS spend FROM orders WHERE ordered_at >= '2026-01-01' GROUP BY 1) b USING (customer_id);

-- name: coupon_lifetimes
SELECT coupon, max(ordered_at)::DATE - min(ordered_at)::DATE AS day_count, count(*), sum(amount) AS revenue FROM orders
WHERE coupon IS NOT NULL GROUP BY 1 ORDER BY 4 DESC, 1 LIMIT 40;

-- name: price_jumps
SELECT family, count(*) FROM (SELECT product_id, amount, lag(amount) OVER (PARTITION BY product_id ORDER BY order_id) AS previous_amount
FROM orders WHERE units = 1) t JOIN products USING (product_id) WHERE amount > 5 * previous_amount GROUP BY 1 ORDER BY 1;

-- name: makers_for_each_customer
SELECT maker_count, count(*) FROM (SELECT count(DISTINCT maker) AS maker_count FROM orders JOIN products USING (product_id)
WHERE channel <> 'channel 0' GROUP BY customer_id) t GROUP BY 1 ORDER BY 1 LIMIT 30;

-- name: heavy_shipping_days
SELECT city, ordered_at::DATE AS order_date, sum(weight_kg) AS weight FROM orders JOIN customers USING (customer_id)
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20;

-- name: orders_of_best_sellers
SELECT segment, count(DISTINCT customer_id), sum(amount) FROM orders JOIN customers USING (customer_id)
WHERE product_id IN (SELECT product_id FROM orders GROUP BY 1 ORDER BY sum(units) DESC, 1 LIMIT 500) GROUP BY 1 ORDER BY 1;
