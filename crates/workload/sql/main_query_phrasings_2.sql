-- name: tableau_quoted_aliases
SELECT CAST("stores"."region" AS TEXT) AS "region", SUM((("sales"."quantity" * "items"."price") - "sales"."discount")) AS "sum:Revenue:ok", DATE_TRUNC('WEEK', CAST("sales"."sold_at" AS TIMESTAMP)) AS "twk:sold_at:ok"
FROM "sales" "sales" INNER JOIN "items" "items" ON ("sales"."item_id" = "items"."item_id") INNER JOIN "stores" "stores" ON ("sales"."store_id" = "stores"."store_id")
GROUP BY 1, 3 ORDER BY 1, 3;
-- name: looker_left_joins_with_limit
SELECT stores.region, CAST(CAST(date_trunc('week', sales.sold_at) AS DATE) AS TEXT) AS sold_week, COALESCE(SUM(sales.quantity * items.price - sales.discount), 0) AS revenue
FROM sales LEFT JOIN items ON sales.item_id = items.item_id LEFT JOIN stores ON sales.store_id = stores.store_id
GROUP BY 1, date_trunc('week', sales.sold_at) ORDER BY 2 DESC, 1 FETCH NEXT 500 ROWS ONLY;
-- name: metabase_custom_column
SELECT source.region, CAST(date_trunc('week', source.sold_at) AS DATE) AS week, sum(source.revenue) AS total
FROM (SELECT s.sale_id, s.customer_id, s.sold_at, st.region, s.quantity * i.price - s.discount AS revenue FROM sales s LEFT JOIN items i ON s.item_id = i.item_id LEFT JOIN stores st ON s.store_id = st.store_id) AS source
GROUP BY source.region, CAST(date_trunc('week', source.sold_at) AS DATE) ORDER BY 1, 2;
-- name: power_bi_nested_selects
SELECT * FROM (SELECT r.region, r.week, sum(r.amount) AS a0 FROM (SELECT d.region, date_trunc('week', o.sold_at) AS week, o.quantity * o.price - o.discount AS amount
FROM (SELECT s.store_id, s.sold_at, s.quantity, s.discount, i.price FROM sales s JOIN items i ON s.item_id = i.item_id) o LEFT OUTER JOIN stores d ON o.store_id = d.store_id) r GROUP BY r.region, r.week) t
WHERE NOT t.a0 IS NULL ORDER BY 1, 2 LIMIT 1000001;
-- name: superset_time_range
SELECT date_trunc('week', sold_at) AS week, region, sum(quantity * price - discount) AS revenue
FROM (SELECT s.*, i.price, i.category, st.region FROM sales s JOIN items i USING (item_id) JOIN stores st USING (store_id)) AS virtual_table
WHERE sold_at >= '2026-01-01' AND sold_at < '2027-02-01' GROUP BY date_trunc('week', sold_at), region ORDER BY revenue DESC, week, region LIMIT 10000;
-- name: dbt_staging_ctes
WITH stg_sales AS (SELECT sale_id, store_id AS location_id, item_id AS product_id, sold_at::date AS order_date, quantity, coalesce(discount, 0) AS discount FROM sales),
stg_products AS (SELECT item_id AS product_id, price::numeric(16, 2) AS unit_price FROM items),
stg_locations AS (SELECT store_id AS location_id, region FROM stores),
joined AS (SELECT * FROM stg_sales JOIN stg_products USING (product_id) JOIN stg_locations USING (location_id))
SELECT region, date_trunc('week', order_date)::date AS week, sum(quantity * unit_price - discount) AS revenue FROM joined GROUP BY 1, 2 ORDER BY 1, 2;
-- name: gross_discount_and_net
SELECT region, date_trunc('week', sold_at) AS week, sum(price * quantity) AS gross, sum(discount) AS discounts, sum(price * quantity) - sum(discount) AS net
FROM stores st, items i, sales s WHERE st.store_id = s.store_id AND i.item_id = s.item_id GROUP BY 1, 2 ORDER BY 2, 1;
-- name: iso_year_week_key
SELECT region, (extract(isoyear FROM sold_at) * 100 + extract(week FROM sold_at))::int AS year_week, round(sum(quantity * price - discount), 2) AS revenue
FROM sales JOIN stores USING (store_id) JOIN items USING (item_id) GROUP BY 1, 2 ORDER BY 1, 2;
-- name: sunday_week_start
SELECT region, date_trunc('week', sold_at + INTERVAL '1 day') - INTERVAL '1 day' AS week, sum(quantity * price - discount) AS revenue
FROM sales JOIN items USING (item_id) JOIN stores USING (store_id) GROUP BY 1, 2 ORDER BY 1, 2;
-- name: week_ending_by_date_arithmetic
SELECT region, sold_at::date + (7 - extract(isodow FROM sold_at)::int) AS week_ending, sum(quantity * price - discount) AS revenue
FROM sales JOIN items USING (item_id) JOIN stores USING (store_id) GROUP BY 1, 2 ORDER BY 1, 2;
-- name: regions_pivoted_with_case
WITH lines AS (SELECT region, sold_at, quantity * price - discount AS amount FROM sales JOIN items USING (item_id) JOIN stores USING (store_id))
SELECT date_trunc('week', sold_at) AS week, sum(CASE WHEN region = 'north' THEN amount ELSE 0 END) AS north, sum(CASE WHEN region = 'south' THEN amount ELSE 0 END) AS south, sum(CASE WHEN region = 'east' THEN amount ELSE 0 END) AS east, sum(CASE WHEN region = 'west' THEN amount ELSE 0 END) AS west, sum(CASE WHEN region IN ('central', 'coast') THEN amount ELSE 0 END) AS other_regions
FROM lines GROUP BY 1 ORDER BY 1;
-- name: subtotals_with_rollup
SELECT coalesce(st.region, 'total') AS region_label, date_trunc('week', sold_at) AS week, sum(quantity * price - discount) AS revenue
FROM sales JOIN items USING (item_id) JOIN stores st USING (store_id) GROUP BY ROLLUP (st.region, date_trunc('week', sold_at)) ORDER BY 1, 2 NULLS LAST;
-- name: daily_store_totals_first
WITH daily AS (SELECT store_id, date_trunc('day', sold_at) AS sale_day, sum(quantity * price - discount) AS revenue FROM sales JOIN items USING (item_id) GROUP BY 1, 2)
SELECT region, date_trunc('week', sale_day) AS week, sum(revenue) AS revenue FROM daily JOIN stores USING (store_id) GROUP BY 1, 2 ORDER BY 1, 2;
-- name: previous_week_and_running_total
SELECT region, date_trunc('week', sold_at) AS week, sum(quantity * price - discount) AS revenue, lag(sum(quantity * price - discount)) OVER w AS previous_revenue, sum(sum(quantity * price - discount)) OVER w AS running_revenue
FROM sales JOIN items USING (item_id) JOIN stores USING (store_id) GROUP BY region, date_trunc('week', sold_at)
WINDOW w AS (PARTITION BY region ORDER BY date_trunc('week', sold_at)) ORDER BY 1, 2;
-- name: calendar_dimension_join
WITH calendar AS (SELECT d::date AS calendar_date, date_trunc('week', d)::date AS week_start FROM generate_series(TIMESTAMP '2026-01-01', TIMESTAMP '2027-01-31', INTERVAL '1 day') AS g(d))
SELECT st.region, c.week_start, sum(s.quantity * i.price - s.discount) AS revenue
FROM sales s JOIN calendar c ON c.calendar_date = s.sold_at::date JOIN items i ON i.item_id = s.item_id JOIN stores st ON st.store_id = s.store_id GROUP BY 1, 2 ORDER BY 1, 2;
-- name: null_safe_expressions
SELECT upper(coalesce(st.region, 'unknown')) AS region, date_trunc('week', s.sold_at) AS week, sum(coalesce(s.quantity, 0) * coalesce(i.price, 0) - coalesce(s.discount, 0)) AS revenue
FROM sales s LEFT JOIN stores st ON st.store_id = s.store_id LEFT JOIN items i ON i.item_id = s.item_id WHERE 1 = 1 AND s.sold_at IS NOT NULL GROUP BY 1, 2 HAVING count(1) > 0 ORDER BY 1, 2;
-- name: stores_left_join_sales
SELECT st.region, date_trunc('week', s.sold_at) AS week, sum(s.quantity * i.price - s.discount) AS revenue
FROM stores st LEFT JOIN sales s ON s.store_id = st.store_id LEFT JOIN items i ON i.item_id = s.item_id GROUP BY 1, 2 ORDER BY 1, 2 NULLS LAST;
-- name: region_by_scalar_subquery
SELECT region, week, sum(amount) AS revenue FROM (SELECT (SELECT st.region FROM stores st WHERE st.store_id = s.store_id) AS region, date_trunc('week', s.sold_at) AS week, s.quantity * i.price - s.discount AS amount
FROM sales s JOIN items i ON i.item_id = s.item_id) t GROUP BY region, week ORDER BY region, week;
-- name: dashboard_filters_all_selected
SELECT st.region, date_trunc('week', s.sold_at) AS week, sum(round(s.quantity * i.price - s.discount, 2)) AS revenue
FROM items i JOIN sales s ON i.item_id = s.item_id JOIN stores st ON st.store_id = s.store_id
WHERE st.format IN ('express', 'market', 'hyper', 'outlet') AND ('All' = 'All' OR i.brand = 'All') AND i.category LIKE '%' AND s.sold_at::date BETWEEN DATE '2026-01-01' AND DATE '2026-12-31' GROUP BY 1, 2 ORDER BY 1, 2;
-- name: revenue_with_store_count
SELECT region, date_trunc('week', sold_at) AS week, sum(quantity * price - discount) AS revenue, count(sale_id) AS sale_count, count(DISTINCT store_id) AS store_count
FROM sales JOIN items USING (item_id) JOIN stores USING (store_id) GROUP BY 1, 2 ORDER BY 1, 2;
