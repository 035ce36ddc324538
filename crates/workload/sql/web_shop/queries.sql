-- name: best_customers
SELECT customer_id, email, sum(amount) AS spend FROM orders JOIN customers USING (customer_id)
GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 50;

-- name: buyers_by_campaign
SELECT campaign_id, count(DISTINCT customer_id) AS buyer_count, sum(amount) FROM orders
WHERE campaign_id IS NOT NULL GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100;

-- name: reordered_products
SELECT n, count(*) FROM (SELECT count(*) AS n FROM orders GROUP BY customer_id, product_id) t
GROUP BY 1 ORDER BY 1 LIMIT 20;

-- name: heavy_customer_months
SELECT count(*) FROM (SELECT sum(weight_kg) AS weight FROM orders
GROUP BY customer_id, date_trunc('month', ordered_at)) t WHERE weight > 60;

-- name: loyalty_by_maker
SELECT maker, count(*) AS loyal_count FROM (SELECT maker, customer_id FROM orders JOIN products USING (product_id)
GROUP BY 1, 2 HAVING count(*) >= 3) t GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- name: acquisition_channels
SELECT segment, channel, count(*) FROM (SELECT DISTINCT ON (customer_id) customer_id, channel FROM orders
ORDER BY customer_id, ordered_at, order_id) f JOIN customers USING (customer_id) GROUP BY 1, 2 ORDER BY 1, 2;

-- name: largest_orders_of_each_product
SELECT family, sum(amount) FROM (SELECT product_id, amount,
row_number() OVER (PARTITION BY product_id ORDER BY amount DESC, order_id) AS n FROM orders) t
JOIN products USING (product_id) WHERE n <= 2 GROUP BY 1 ORDER BY 1;

-- name: newest_orders_with_coupon
SELECT * FROM orders WHERE coupon IS NOT NULL AND units > 2 ORDER BY ordered_at DESC, order_id LIMIT 25;

-- name: heaviest_shipments
SELECT order_id, channel, coupon, weight_kg * units AS weight FROM orders ORDER BY 4 DESC, amount DESC, 1 LIMIT 100;

-- name: newest_orders_with_email
SELECT order_id, email, city, amount FROM orders JOIN customers USING (customer_id)
ORDER BY ordered_at DESC, order_id LIMIT 20;

-- name: orders_above_twice_the_customer_mean
WITH totals AS (SELECT customer_id, sum(amount) AS spend, count(*) AS n FROM orders GROUP BY 1)
SELECT channel, count(*) FROM orders JOIN totals USING (customer_id) WHERE amount * n > 2 * spend GROUP BY 1 ORDER BY 1;

-- name: shared_coupons
SELECT coupon, count(DISTINCT customer_id) AS user_count FROM orders WHERE coupon IS NOT NULL
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- name: campaign_returns
SELECT medium, count(*) FROM (SELECT campaign_id, sum(amount) AS revenue FROM orders GROUP BY 1) t
JOIN campaigns USING (campaign_id) WHERE revenue > budget GROUP BY 1 ORDER BY 1;

-- name: revenue_by_city_and_family
SELECT city, family, sum(amount) AS revenue FROM orders JOIN customers USING (customer_id) JOIN products USING (product_id)
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 30;

-- name: retention_by_joining_year
SELECT extract(year FROM joined_on)::INT AS joining_year, date_trunc('quarter', ordered_at) AS quarter, count(DISTINCT customer_id)
FROM orders JOIN customers USING (customer_id) GROUP BY 1, 2 ORDER BY 1, 2;

-- name: customers_without_campaigns
SELECT segment, count(*) FROM customers c WHERE NOT EXISTS
(SELECT 1 FROM orders o WHERE o.customer_id = c.customer_id AND o.campaign_id IS NOT NULL) GROUP BY 1 ORDER BY 1;

-- name: repurchases_across_years
SELECT count(*), sum(b.amount) FROM orders a JOIN orders b USING (customer_id, product_id)
WHERE a.ordered_at < '2025-07-01' AND b.ordered_at >= '2026-01-01';

-- name: channel_switches
SELECT previous_channel, channel, count(*) FROM (SELECT channel,
lag(channel) OVER (PARTITION BY customer_id ORDER BY ordered_at, order_id) AS previous_channel FROM orders) t
WHERE previous_channel IS NOT NULL GROUP BY 1, 2 ORDER BY 1, 2;

-- name: variety_histogram
SELECT family_count, count(*) FROM (SELECT count(DISTINCT family) AS family_count FROM orders JOIN products USING (product_id)
GROUP BY customer_id) t GROUP BY 1 ORDER BY 1;

-- name: daily_product_peaks
SELECT product_id, max(units) AS peak FROM (SELECT product_id, ordered_at::DATE AS order_date, sum(units) AS units FROM orders
GROUP BY 1, 2) t GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 40;
