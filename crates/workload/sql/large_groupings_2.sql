-- name: top_customers_by_spend
SELECT s.customer_id, count(*) AS sale_count, sum(s.quantity * i.price - s.discount) AS spend
FROM sales s JOIN items i ON i.item_id = s.item_id WHERE s.customer_id IS NOT NULL
GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 100;

-- name: visit_frequency_histogram
SELECT least(visit_count, 100) AS visit_count, count(*) AS customer_count
FROM (SELECT customer_id, count(DISTINCT sold_at::date) AS visit_count FROM sales WHERE customer_id IS NOT NULL GROUP BY 1) visits
GROUP BY 1 ORDER BY 1;

-- name: items_with_most_distinct_buyers
SELECT item_id, count(DISTINCT customer_id) AS buyer_count, count(DISTINCT store_id) AS store_count, sum(quantity) AS units
FROM sales GROUP BY item_id ORDER BY buyer_count DESC, item_id LIMIT 50;

-- name: monthly_active_customers_and_items
SELECT date_trunc('month', sold_at) AS sale_month, count(DISTINCT customer_id) AS customer_count, count(DISTINCT item_id) AS item_count, count(*) AS sale_count
FROM sales GROUP BY 1 ORDER BY 1;

-- name: top_items_per_category
SELECT category, item_id, revenue, revenue_rank
FROM (SELECT i.category, i.item_id, sum(s.quantity * i.price) AS revenue,
             row_number() OVER (PARTITION BY i.category ORDER BY sum(s.quantity * i.price) DESC, i.item_id) AS revenue_rank
      FROM sales s JOIN items i ON i.item_id = s.item_id GROUP BY i.category, i.item_id) ranked
WHERE revenue_rank <= 5 ORDER BY category, revenue_rank;

-- name: customer_spend_deciles
WITH spend AS (
    SELECT s.customer_id, sum(s.quantity * i.price - s.discount) AS total
    FROM sales s JOIN items i ON i.item_id = s.item_id WHERE s.customer_id IS NOT NULL GROUP BY 1)
SELECT decile, count(*) AS customer_count, min(total) AS lowest, max(total) AS highest, sum(total) AS revenue
FROM (SELECT total, ntile(10) OVER (ORDER BY total DESC, customer_id) AS decile FROM spend) deciles
GROUP BY 1 ORDER BY 1;

-- name: units_per_customer_percentiles
SELECT region, percentile_cont(0.5) WITHIN GROUP (ORDER BY units) AS median_units, percentile_disc(0.75) WITHIN GROUP (ORDER BY units) AS upper_quartile_units
FROM (SELECT st.region, s.customer_id, sum(s.quantity) AS units
      FROM sales s JOIN stores st ON st.store_id = s.store_id WHERE s.customer_id IS NOT NULL GROUP BY 1, 2) customers
GROUP BY 1 ORDER BY 1;

-- name: cohort_retention
WITH first_purchase AS (
    SELECT customer_id, date_trunc('month', min(sold_at)) AS cohort_month FROM sales WHERE customer_id IS NOT NULL GROUP BY 1)
SELECT f.cohort_month, date_trunc('month', s.sold_at) AS active_month, count(DISTINCT s.customer_id) AS customer_count
FROM sales s JOIN first_purchase f ON f.customer_id = s.customer_id GROUP BY 1, 2 ORDER BY 1, 2;

-- name: lapsed_customers_by_region
SELECT st.region, count(DISTINCT s.customer_id) AS lapsed_count
FROM sales s JOIN stores st ON st.store_id = s.store_id
WHERE s.sold_at < TIMESTAMP '2026-04-01' AND s.customer_id IS NOT NULL
  AND NOT EXISTS (SELECT 1 FROM sales later WHERE later.customer_id = s.customer_id AND later.sold_at >= TIMESTAMP '2026-11-01')
GROUP BY 1 ORDER BY 1;

-- name: categories_also_bought
SELECT i.category, count(DISTINCT s.customer_id) AS customer_count, sum(s.quantity * i.price) AS revenue
FROM sales s JOIN items i ON i.item_id = s.item_id
WHERE i.category <> 'category-042'
  AND s.customer_id IN (SELECT b.customer_id FROM sales b JOIN items bi ON bi.item_id = b.item_id WHERE bi.category = 'category-042')
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- name: recency_frequency_monetary_segments
WITH customers AS (
    SELECT s.customer_id, max(s.sold_at) AS last_sale, count(*) AS sale_count, sum(s.quantity * i.price - s.discount) AS spend
    FROM sales s JOIN items i ON i.item_id = s.item_id WHERE s.customer_id IS NOT NULL GROUP BY 1)
SELECT CASE WHEN last_sale >= TIMESTAMP '2026-12-21' THEN 'active' WHEN last_sale >= TIMESTAMP '2026-11-15' THEN 'at risk' ELSE 'lapsed' END AS recency,
       CASE WHEN sale_count >= 50 THEN 'frequent' WHEN sale_count >= 20 THEN 'regular' ELSE 'occasional' END AS frequency,
       CASE WHEN spend >= 2000 THEN 'high' ELSE 'low' END AS monetary, count(*) AS customer_count, sum(spend) AS revenue
FROM customers GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;

-- name: abc_classification
WITH item_revenue AS (
    SELECT s.item_id, sum(s.quantity * i.price) AS revenue FROM sales s JOIN items i ON i.item_id = s.item_id GROUP BY 1),
cumulative AS (
    SELECT revenue, sum(revenue) OVER (ORDER BY revenue DESC, item_id) AS running_revenue, sum(revenue) OVER () AS total_revenue FROM item_revenue)
SELECT CASE WHEN running_revenue * 100 <= total_revenue * 80 THEN 'A' WHEN running_revenue * 100 <= total_revenue * 95 THEN 'B' ELSE 'C' END AS abc_class,
       count(*) AS item_count, sum(revenue) AS revenue
FROM cumulative GROUP BY 1 ORDER BY 1;

-- name: fastest_growing_items
WITH first_half AS (SELECT item_id, sum(quantity) AS units FROM sales WHERE sold_at < TIMESTAMP '2026-07-06' GROUP BY 1),
     second_half AS (SELECT item_id, sum(quantity) AS units FROM sales WHERE sold_at >= TIMESTAMP '2026-07-06' GROUP BY 1)
SELECT coalesce(a.item_id, b.item_id) AS item_id, coalesce(b.units, 0) - coalesce(a.units, 0) AS growth
FROM first_half a FULL JOIN second_half b ON a.item_id = b.item_id ORDER BY 2 DESC, 1 LIMIT 100;

-- name: slow_moving_items
SELECT i.category, count(*) AS item_count, sum(i.unit_cost) AS unit_cost_total
FROM items i LEFT JOIN (SELECT item_id, sum(quantity) AS units, max(sold_at) AS last_sale FROM sales GROUP BY 1) t ON t.item_id = i.item_id
WHERE coalesce(t.units, 0) < 5 OR t.last_sale < TIMESTAMP '2026-09-01' GROUP BY 1 ORDER BY 1;

-- name: days_between_purchases
SELECT least(gap_days, 60) AS gap_days, count(*) AS purchase_count
FROM (SELECT sold_at::date - lag(sold_at::date) OVER (PARTITION BY customer_id ORDER BY sold_at, sale_id) AS gap_days
      FROM sales WHERE customer_id IS NOT NULL AND sold_at >= TIMESTAMP '2026-10-01') gaps
WHERE gap_days IS NOT NULL GROUP BY 1 ORDER BY 1;

-- name: preferred_store_format
SELECT format, count(*) AS customer_count
FROM (SELECT DISTINCT ON (customer_id) customer_id, format
      FROM (SELECT s.customer_id, st.format, count(*) AS sale_count
            FROM sales s JOIN stores st ON st.store_id = s.store_id WHERE s.customer_id IS NOT NULL GROUP BY 1, 2) counts
      ORDER BY customer_id, sale_count DESC, format) preferred
GROUP BY 1 ORDER BY 1;

-- name: unusually_large_quantities
SELECT s.store_id, count(*) AS sale_count
FROM sales s JOIN (SELECT item_id, sum(quantity) AS units, count(*) AS sale_count FROM sales GROUP BY 1 HAVING count(*) >= 10) t ON t.item_id = s.item_id
WHERE s.quantity * t.sale_count > 4 * t.units GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 50;

-- name: customers_above_average_units
WITH totals AS (SELECT customer_id, sum(quantity) AS units, sum(discount) AS discount FROM sales WHERE customer_id IS NOT NULL GROUP BY 1)
SELECT count(*) AS customer_count, sum(units) AS units, sum(discount) AS discount FROM totals WHERE units > (SELECT avg(units) FROM totals);

-- name: customers_in_spring_and_december_but_not_july
SELECT count(*) AS customer_count
FROM (SELECT customer_id FROM sales WHERE customer_id IS NOT NULL AND sold_at >= TIMESTAMP '2026-03-01' AND sold_at < TIMESTAMP '2026-06-01'
      INTERSECT SELECT customer_id FROM sales WHERE sold_at >= TIMESTAMP '2026-12-01'
      EXCEPT SELECT customer_id FROM sales WHERE sold_at >= TIMESTAMP '2026-07-01' AND sold_at < TIMESTAMP '2026-08-01') customers;

-- name: repeat_buyers_by_brand
SELECT brand, count(*) AS buyer_count, count(*) FILTER (WHERE sale_count > 1) AS repeat_buyer_count
FROM (SELECT i.brand, s.customer_id, count(*) AS sale_count
      FROM sales s JOIN items i ON i.item_id = s.item_id
      WHERE s.customer_id IS NOT NULL AND s.sold_at >= TIMESTAMP '2026-10-01' GROUP BY 1, 2) buyers
GROUP BY 1 ORDER BY 3 DESC, 2 DESC, 1 LIMIT 50;
