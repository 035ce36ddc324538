-- name: top_customers_by_revenue
SELECT customer_id, sum(quantity * price - discount) AS revenue, count(*) AS sale_count, max(sold_at) AS last_purchase FROM sales JOIN items USING (item_id) WHERE customer_id IS NOT NULL GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100;
-- name: monthly_active_customers_by_region
SELECT region, date_trunc('month', sold_at) AS sale_month, count(DISTINCT customer_id) AS customer_count FROM sales JOIN stores USING (store_id) GROUP BY 1, 2 ORDER BY 1, 2;
-- name: distinct_buyers_and_items_by_category
SELECT category, count(DISTINCT customer_id) AS buyer_count, count(DISTINCT item_id) AS item_count, sum(quantity) AS units FROM sales JOIN items USING (item_id) GROUP BY 1 ORDER BY 1;
-- name: visit_day_histogram
SELECT day_count, count(*) AS customer_count FROM (SELECT customer_id, count(DISTINCT sold_at::date) AS day_count FROM sales WHERE customer_id IS NOT NULL GROUP BY 1) t GROUP BY 1 ORDER BY 1;
-- name: customer_spend_percentiles
SELECT percentile_disc(0.25) WITHIN GROUP (ORDER BY spend) AS p25, percentile_disc(0.5) WITHIN GROUP (ORDER BY spend) AS p50, percentile_disc(0.75) WITHIN GROUP (ORDER BY spend) AS p75
FROM (SELECT customer_id, sum(quantity * price - discount) AS spend FROM sales JOIN items USING (item_id) WHERE customer_id IS NOT NULL GROUP BY 1) t;
-- name: recency_frequency_quintiles
WITH customers AS (SELECT customer_id, max(sold_at) AS last_purchase, count(*) AS sale_count FROM sales WHERE customer_id IS NOT NULL GROUP BY 1),
scores AS (SELECT sale_count, ntile(5) OVER (ORDER BY last_purchase, customer_id) AS recency, ntile(5) OVER (ORDER BY sale_count, customer_id) AS frequency FROM customers)
SELECT recency, frequency, count(*) AS customer_count, sum(sale_count) AS sale_count FROM scores GROUP BY 1, 2 ORDER BY 1, 2;
-- name: monthly_cohort_retention
WITH cohorts AS (SELECT customer_id, date_trunc('month', min(sold_at)) AS cohort FROM sales WHERE customer_id IS NOT NULL GROUP BY 1)
SELECT cohort, date_trunc('month', sold_at) AS sale_month, count(DISTINCT customer_id) AS customer_count FROM sales JOIN cohorts USING (customer_id) GROUP BY 1, 2 ORDER BY 1, 2;
-- name: lapsed_customers_by_region
SELECT region, count(DISTINCT s.customer_id) AS customer_count FROM sales s JOIN stores USING (store_id) WHERE s.sold_at < '2026-04-01' AND s.customer_id IS NOT NULL
AND NOT EXISTS (SELECT 1 FROM sales r WHERE r.customer_id = s.customer_id AND r.sold_at >= '2026-11-01') GROUP BY 1 ORDER BY 1;
-- name: items_unsold_in_last_quarter
SELECT category, count(*) AS item_count, sum(unit_cost) AS total_cost FROM items WHERE item_id NOT IN (SELECT item_id FROM sales WHERE sold_at >= '2026-10-01') GROUP BY 1 ORDER BY 1;
-- name: top_margin_items_per_category
SELECT * FROM (SELECT category, item_id, sum(quantity * (price - unit_cost) - discount) AS margin, row_number() OVER (PARTITION BY category ORDER BY sum(quantity * (price - unit_cost) - discount) DESC, item_id) AS margin_rank
FROM sales JOIN items USING (item_id) GROUP BY category, item_id) t WHERE margin_rank <= 5 ORDER BY category, margin_rank;
-- name: item_abc_classes
WITH totals AS (SELECT item_id, sum(quantity * price - discount) AS revenue FROM sales JOIN items USING (item_id) GROUP BY 1),
ranked AS (SELECT revenue, sum(revenue) OVER (ORDER BY revenue DESC, item_id) AS cumulative, sum(revenue) OVER () AS total FROM totals)
SELECT CASE WHEN cumulative <= 0.8 * total THEN 'A' WHEN cumulative <= 0.95 * total THEN 'B' ELSE 'C' END AS abc_class, count(*) AS item_count, sum(revenue) AS revenue FROM ranked GROUP BY 1 ORDER BY 1;
-- name: items_with_most_distinct_buyers
SELECT item_id, count(DISTINCT customer_id) AS buyer_count, count(DISTINCT store_id) AS store_count FROM sales GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 200;
-- name: cross_category_purchases
SELECT category, sum(quantity) AS units FROM sales JOIN items USING (item_id) WHERE category <> 'category-017'
AND customer_id IN (SELECT b.customer_id FROM sales b JOIN items bi ON bi.item_id = b.item_id WHERE bi.category = 'category-017') GROUP BY 1 ORDER BY 2 DESC, 1;
-- name: days_between_purchases
WITH visits AS (SELECT DISTINCT customer_id, sold_at::date AS visit_date FROM sales WHERE customer_id IS NOT NULL AND sold_at >= '2026-10-01'),
intervals AS (SELECT visit_date - lag(visit_date) OVER (PARTITION BY customer_id ORDER BY visit_date) AS day_count FROM visits)
SELECT day_count, count(*) AS visit_count FROM intervals WHERE day_count IS NOT NULL GROUP BY 1 ORDER BY 1;
-- name: first_purchase_store_format
SELECT region, format, count(*) AS customer_count FROM (SELECT DISTINCT ON (customer_id) customer_id, store_id FROM sales WHERE customer_id IS NOT NULL ORDER BY customer_id, sold_at, sale_id) f JOIN stores USING (store_id) GROUP BY 1, 2 ORDER BY 1, 2;
-- name: item_growth_between_half_years
WITH h1 AS (SELECT item_id, sum(quantity) AS units FROM sales WHERE sold_at < '2026-07-01' GROUP BY 1), h2 AS (SELECT item_id, sum(quantity) AS units FROM sales WHERE sold_at >= '2026-07-01' GROUP BY 1)
SELECT coalesce(h1.item_id, h2.item_id) AS item_id, coalesce(h2.units, 0) - coalesce(h1.units, 0) AS growth FROM h1 FULL JOIN h2 ON h1.item_id = h2.item_id ORDER BY 2 DESC, 1 LIMIT 100;
-- name: discount_dependent_customers
SELECT count(*) AS customer_count, sum(total_discount) AS total_discount FROM (SELECT customer_id, sum(discount) AS total_discount FROM sales WHERE customer_id IS NOT NULL GROUP BY 1 HAVING count(*) >= 5 AND 3 * count(*) FILTER (WHERE discount > 0) > count(*)) t;
-- name: sales_above_three_times_item_average
WITH totals AS (SELECT item_id, sum(quantity) AS units, count(*) AS sale_count FROM sales GROUP BY 1)
SELECT s.store_id, count(*) AS outlier_count FROM sales s JOIN totals t ON t.item_id = s.item_id WHERE s.quantity * t.sale_count > 3 * t.units GROUP BY 1 ORDER BY 1;
-- name: customers_active_in_february_and_december
SELECT count(*) AS customer_count FROM (SELECT customer_id FROM sales WHERE customer_id IS NOT NULL AND sold_at >= '2026-02-01' AND sold_at < '2026-03-01' INTERSECT SELECT customer_id FROM sales WHERE sold_at >= '2026-12-01' AND sold_at < '2027-01-01') t;
-- name: repeat_buyers_by_brand
SELECT brand, count(*) AS buyer_count, sum(CASE WHEN sale_count > 1 THEN 1 ELSE 0 END) AS repeat_buyer_count
FROM (SELECT brand, customer_id, count(*) AS sale_count FROM sales JOIN items USING (item_id) WHERE customer_id IS NOT NULL GROUP BY 1, 2) t GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 100;
