-- name: top_customers_of_a_segment
SELECT email, city, sum(amount) AS spend, count(*) FROM orders JOIN customers USING (customer_id) WHERE segment = 'segment 2'
GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 25;

-- name: last_orders_of_products
SELECT channel, count(*) FROM orders WHERE (product_id, ordered_at) IN (SELECT product_id, max(ordered_at) FROM orders GROUP BY 1) GROUP BY 1 ORDER BY 1;

-- name: coupons_of_several_cities
SELECT count(*) FROM (SELECT coupon FROM orders JOIN customers USING (customer_id) WHERE coupon IS NOT NULL GROUP BY 1 HAVING count(DISTINCT city) > 5) t;

-- name: mail_domains
SELECT split_part(email, '@', 2), channel, sum(units) FROM orders JOIN customers USING (customer_id) GROUP BY 1, 2 ORDER BY 1, 2;

-- name: unit_price_bands
SELECT floor(amount / units / 50) AS band, count(*) FROM orders WHERE units IN (1, 2, 4) GROUP BY 1 ORDER BY 1;

-- name: monthly_retention
WITH active AS (SELECT DISTINCT customer_id, date_trunc('month', ordered_at) AS first_day FROM orders)
SELECT a.first_day, count(*) FROM active a JOIN active b ON a.customer_id = b.customer_id AND b.first_day = a.first_day + INTERVAL '1 month' GROUP BY 1 ORDER BY 1;

-- name: channel_switches
SELECT previous_channel, channel, count(*) FROM (SELECT channel, lag(channel) OVER (PARTITION BY customer_id ORDER BY order_id) AS previous_channel
FROM orders WHERE ordered_at >= '2026-07-01') t WHERE channel <> previous_channel GROUP BY 1, 2 ORDER BY 1, 2;

-- name: coupon_only_customers
SELECT segment, count(*) FROM customers c WHERE EXISTS (SELECT 1 FROM orders o WHERE o.customer_id = c.customer_id AND coupon LIKE '%A%')
AND NOT EXISTS (SELECT 1 FROM orders o WHERE o.customer_id = c.customer_id AND coupon IS NULL) GROUP BY 1 ORDER BY 1;

-- name: top_campaigns_of_families
SELECT family, campaign_id, revenue FROM (SELECT family, campaign_id, sum(amount) AS revenue,
row_number() OVER (PARTITION BY family ORDER BY sum(amount) DESC, campaign_id) AS n FROM orders JOIN products USING (product_id)
WHERE campaign_id IS NOT NULL GROUP BY 1, 2) t WHERE n <= 2 ORDER BY 1, 2;

-- name: orders_above_the_customer_mean
SELECT count(*), sum(amount) FROM orders JOIN (SELECT customer_id, sum(amount) AS spend, count(*) AS order_count FROM orders GROUP BY 1) t
USING (customer_id) WHERE amount * order_count > 3 * spend;

-- name: products_bought_in_both_years
SELECT count(*) FROM (SELECT customer_id, product_id FROM orders WHERE ordered_at < '2026-01-01'
INTERSECT SELECT customer_id, product_id FROM orders WHERE ordered_at >= '2026-01-01') t;

-- name: city_days_without_coupons
SELECT count(*) FROM (SELECT 1 FROM orders JOIN customers USING (customer_id) WHERE units > 2 GROUP BY city, ordered_at::DATE HAVING count(coupon) = 0) t;

-- name: spend_of_matching_emails
SELECT city, sum(amount) AS spend FROM customers JOIN orders USING (customer_id) WHERE email LIKE '%ab%@mail3%' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: maker_rollup
SELECT family, maker, sum(units * list_price) AS value FROM orders JOIN products USING (product_id) WHERE channel = 'channel 1'
GROUP BY ROLLUP (family, maker) ORDER BY 3 DESC, 1, 2 LIMIT 40;

-- name: order_gaps
SELECT gap_days / 30 > 3 AS is_long, count(*) FROM (SELECT (ordered_at::DATE - lag(ordered_at::DATE) OVER (PARTITION BY product_id ORDER BY order_id)) * 30 AS gap_days
FROM orders WHERE units >= 3) t WHERE gap_days IS NOT NULL GROUP BY 1 ORDER BY 1;
