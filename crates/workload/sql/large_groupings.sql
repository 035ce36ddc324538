-- name: top_customers_by_spend
SELECT s.customer_id, sum(s.quantity * i.price - s.discount) AS spend, count(*) AS sale_count
FROM sales s JOIN items i USING (item_id)
WHERE s.customer_id IS NOT NULL
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100;

-- name: sale_amount_percentiles_by_region
SELECT st.region, percentile_cont(0.5) WITHIN GROUP (ORDER BY CAST(s.quantity * i.price - s.discount AS DOUBLE PRECISION)) AS median_amount,
       percentile_disc(0.95) WITHIN GROUP (ORDER BY s.quantity * i.price - s.discount) AS high_amount, count(*) AS sale_count
FROM sales s JOIN items i USING (item_id) JOIN stores st USING (store_id)
GROUP BY 1 ORDER BY 1;

-- name: typical_quantity_by_category
SELECT i.category, mode() WITHIN GROUP (ORDER BY s.quantity) AS usual_quantity,
       percentile_disc(0.9) WITHIN GROUP (ORDER BY s.quantity) AS high_quantity
FROM sales s JOIN items i USING (item_id)
GROUP BY 1 ORDER BY 1;

-- name: customer_spend_percentiles
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY spend) AS median_spend,
       percentile_disc(0.99) WITHIN GROUP (ORDER BY spend) AS high_spend, count(*) AS customer_count
FROM (
    SELECT sum(s.quantity * i.price) AS spend FROM sales s JOIN items i USING (item_id)
    WHERE s.customer_id IS NOT NULL GROUP BY s.customer_id
) customers;

-- name: customer_deciles
SELECT decile, count(*) AS customer_count, sum(spend) AS spend
FROM (
    SELECT sum(s.quantity * i.price) AS spend, ntile(10) OVER (ORDER BY sum(s.quantity * i.price) DESC, s.customer_id) AS decile
    FROM sales s JOIN items i USING (item_id) WHERE s.customer_id IS NOT NULL GROUP BY s.customer_id
) customers
GROUP BY 1 ORDER BY 1;

-- name: recency_frequency_segments
WITH customers AS (
    SELECT customer_id, max(sold_at) AS last_sale, count(*) AS sale_count FROM sales WHERE customer_id IS NOT NULL GROUP BY 1
)
SELECT recency, frequency, count(*) AS customer_count
FROM (
    SELECT ntile(5) OVER (ORDER BY last_sale, customer_id) AS recency, ntile(5) OVER (ORDER BY sale_count, customer_id) AS frequency
    FROM customers
) scores
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: item_classes_by_cumulative_revenue
WITH revenues AS (SELECT item_id, sum(s.quantity * i.price) AS revenue FROM sales s JOIN items i USING (item_id) GROUP BY 1)
SELECT CASE WHEN running_total <= 0.8 * total THEN 'A' WHEN running_total <= 0.95 * total THEN 'B' ELSE 'C' END AS item_class,
       count(*) AS item_count, sum(revenue) AS revenue
FROM (
    SELECT revenue, sum(revenue) OVER (ORDER BY revenue DESC, item_id) AS running_total, sum(revenue) OVER () AS total FROM revenues
) ranked
GROUP BY 1 ORDER BY 1;

-- name: customers_above_twice_the_mean
WITH customers AS (
    SELECT s.customer_id, sum(s.quantity * i.price) AS spend, count(*) AS sale_count
    FROM sales s JOIN items i USING (item_id) WHERE s.customer_id IS NOT NULL GROUP BY 1
)
SELECT count(*) AS customer_count, sum(spend) AS spend, sum(sale_count) AS sale_count
FROM customers WHERE spend > 2 * (SELECT avg(spend) FROM customers);

-- name: reach_of_top_items
SELECT item_id, count(DISTINCT customer_id) AS customer_count, count(DISTINCT store_id) AS store_count, sum(quantity) AS unit_count
FROM sales GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 50;

-- name: customers_and_items_by_store
SELECT store_id, count(DISTINCT customer_id) AS customer_count, count(DISTINCT item_id) AS item_count, sum(quantity) AS unit_count
FROM sales GROUP BY 1 ORDER BY 1;

-- name: customers_by_brand
SELECT i.brand, count(DISTINCT s.customer_id) AS customer_count, sum(s.quantity * i.price) AS revenue
FROM sales s JOIN items i USING (item_id) GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 50;

-- name: customers_by_active_months
SELECT month_count, count(*) AS customer_count, sum(unit_count) AS unit_count, max(store_count) AS highest_store_count
FROM (
    SELECT count(DISTINCT date_trunc('month', sold_at)) AS month_count, count(DISTINCT store_id) AS store_count,
           sum(quantity) AS unit_count
    FROM sales WHERE customer_id IS NOT NULL GROUP BY customer_id
) customers
GROUP BY 1 ORDER BY 1;

-- name: cohort_retention
WITH cohorts AS (
    SELECT customer_id, date_trunc('month', min(sold_at)) AS cohort FROM sales WHERE customer_id IS NOT NULL GROUP BY 1
)
SELECT c.cohort, date_trunc('month', s.sold_at) AS sale_month, count(DISTINCT s.customer_id) AS customer_count
FROM sales s JOIN cohorts c USING (customer_id)
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: revenue_by_category_with_unsold_items
SELECT i.category, count(s.sale_id) AS sale_count, sum(s.quantity * i.price - s.discount) AS revenue
FROM items i LEFT JOIN sales s ON s.item_id = i.item_id AND s.sold_at >= TIMESTAMP '2026-04-01'
GROUP BY 1 ORDER BY 1;

-- name: lapsed_customers
SELECT count(DISTINCT s.customer_id) AS customer_count
FROM sales s
WHERE s.sold_at < TIMESTAMP '2026-10-01' AND s.customer_id IS NOT NULL
  AND NOT EXISTS (SELECT 1 FROM sales r WHERE r.customer_id = s.customer_id AND r.sold_at >= TIMESTAMP '2026-10-01');

-- name: items_with_largest_growth
WITH halves AS (
    SELECT item_id, sold_at >= TIMESTAMP '2026-07-06' AS is_second, sum(quantity) AS unit_count FROM sales GROUP BY 1, 2
)
SELECT i.item_id, i.brand, i.category, b.unit_count - a.unit_count AS growth
FROM halves a JOIN halves b ON b.item_id = a.item_id AND b.is_second > a.is_second JOIN items i ON i.item_id = a.item_id
ORDER BY 4 DESC, 1 LIMIT 50;

-- name: top_items_of_each_region
SELECT region, item_id, revenue
FROM (
    SELECT st.region, item_id, sum(s.quantity * i.price) AS revenue,
           row_number() OVER (PARTITION BY st.region ORDER BY sum(s.quantity * i.price) DESC, item_id) AS item_rank
    FROM sales s JOIN items i USING (item_id) JOIN stores st USING (store_id) GROUP BY 1, 2
) ranked
WHERE item_rank <= 5 ORDER BY 1, 3 DESC, 2;

-- name: favorite_categories
SELECT category, count(*) AS customer_count
FROM (
    SELECT i.category, row_number() OVER (PARTITION BY s.customer_id ORDER BY sum(s.quantity) DESC, i.category) AS category_rank
    FROM sales s JOIN items i USING (item_id) WHERE s.customer_id IS NOT NULL GROUP BY s.customer_id, i.category
) ranked
WHERE category_rank = 1 GROUP BY 1 ORDER BY 1;

-- name: first_purchases_by_format
SELECT format, count(*) AS customer_count, sum(quantity) AS unit_count
FROM (
    SELECT st.format, s.quantity, row_number() OVER (PARTITION BY s.customer_id ORDER BY s.sold_at, s.sale_id) AS sale_rank
    FROM sales s JOIN stores st USING (store_id) WHERE s.customer_id IS NOT NULL
) ranked
WHERE sale_rank = 1 GROUP BY 1 ORDER BY 1;

-- name: categories_of_frequent_customers
SELECT i.category, st.format, sum(s.quantity * i.price) AS revenue
FROM sales s JOIN items i USING (item_id) JOIN stores st USING (store_id)
WHERE s.customer_id IN (SELECT customer_id FROM sales GROUP BY 1 HAVING count(*) >= 100)
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: customers_of_two_regions
SELECT count(*) AS customer_count
FROM (
    SELECT customer_id FROM sales JOIN stores USING (store_id) WHERE region = 'north' AND customer_id IS NOT NULL
    INTERSECT
    SELECT customer_id FROM sales JOIN stores USING (store_id) WHERE region = 'south'
) customers;

-- name: unusually_large_sales_by_region
SELECT st.region, count(*) AS sale_count
FROM sales s JOIN stores st USING (store_id)
JOIN (SELECT item_id, sum(quantity) AS unit_count, count(*) AS sale_count FROM sales GROUP BY 1) t USING (item_id)
WHERE s.quantity * t.sale_count > 3 * t.unit_count
GROUP BY 1 ORDER BY 1;
