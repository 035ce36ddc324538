-- name: comma_join
SELECT stores.region, date_trunc('week', sales.sold_at) AS week, SUM(items.price * sales.quantity - sales.discount) AS revenue
FROM stores, items, sales
WHERE sales.store_id = stores.store_id AND sales.item_id = items.item_id
GROUP BY stores.region, date_trunc('week', sales.sold_at) ORDER BY stores.region, week;

-- name: using_and_date_cast
SELECT region, date_trunc('week', sold_at)::date AS week_start, round(sum(quantity * price) - sum(discount), 2) AS revenue
FROM sales JOIN items USING (item_id) JOIN stores USING (store_id)
GROUP BY region, week_start ORDER BY week_start, region;

-- name: metabase_left_joins
SELECT "stores__via__store_id"."region" AS "stores__via__store_id__region",
       CAST(date_trunc('week', "sales"."sold_at" + INTERVAL '1 day') AS date) + INTERVAL '-1 day' AS "sold_at",
       SUM(("sales"."quantity" * "items__via__item_id"."price") - "sales"."discount") AS "sum"
FROM "sales"
LEFT JOIN "items" AS "items__via__item_id" ON "sales"."item_id" = "items__via__item_id"."item_id"
LEFT JOIN "stores" AS "stores__via__store_id" ON "sales"."store_id" = "stores__via__store_id"."store_id"
GROUP BY "stores__via__store_id"."region", CAST(date_trunc('week', "sales"."sold_at" + INTERVAL '1 day') AS date) + INTERVAL '-1 day'
ORDER BY 1 ASC, 2 ASC;

-- name: looker_coalesce_and_limit
SELECT stores."region" AS "stores.region", (CAST(DATE_TRUNC('week', sales."sold_at") AS DATE)) AS "sales.sold_week",
       COALESCE(SUM((sales."quantity") * (items."price") - COALESCE(sales."discount", 0)), 0) AS "sales.total_revenue"
FROM sales AS sales
LEFT JOIN items AS items ON (sales."item_id") = (items."item_id")
LEFT JOIN stores AS stores ON (sales."store_id") = (stores."store_id")
WHERE ((sales."sold_at") >= (TIMESTAMP '2026-01-01') AND (sales."sold_at") < (TIMESTAMP '2026-01-01' + INTERVAL '1 year'))
GROUP BY 1, 2 ORDER BY 2 DESC, 1 FETCH NEXT 500 ROWS ONLY;

-- name: tableau_sunday_week
SELECT CAST("stores"."region" AS TEXT) AS "region",
       SUM((("sales"."quantity" * "items"."price") - "sales"."discount")) AS "sum:Calculation_1:ok",
       (DATE_TRUNC('DAY', CAST("sales"."sold_at" AS TIMESTAMP)) + (-CAST(EXTRACT(DOW FROM "sales"."sold_at") AS INTEGER) * INTERVAL '1 DAY')) AS "twk:sold_at:ok"
FROM "sales" "sales"
INNER JOIN "items" "items" ON ("sales"."item_id" = "items"."item_id")
INNER JOIN "stores" "stores" ON ("sales"."store_id" = "stores"."store_id")
GROUP BY 1, 3 ORDER BY 1, 3;

-- name: power_bi_nested_selects
SELECT "_"."region", "_"."week", "_"."a0"
FROM (SELECT "rows"."region" AS "region", "rows"."week" AS "week", sum("rows"."amount") AS "a0"
      FROM (SELECT "$Inner"."region", date_trunc('week', "$Outer"."sold_at") AS "week",
                   "$Outer"."quantity" * "$Outer"."price" - "$Outer"."discount" AS "amount"
            FROM (SELECT "$Outer"."sale_id", "$Outer"."store_id", "$Outer"."sold_at", "$Outer"."quantity", "$Outer"."discount", "$Inner"."price", "$Inner"."brand"
                  FROM "sales" "$Outer" LEFT OUTER JOIN "items" "$Inner" ON ("$Outer"."item_id" = "$Inner"."item_id")) "$Outer"
            LEFT OUTER JOIN "stores" "$Inner" ON ("$Outer"."store_id" = "$Inner"."store_id")) "rows"
      GROUP BY "region", "week") "_"
WHERE NOT "_"."a0" IS NULL ORDER BY 1, 2 LIMIT 1000001;

-- name: dbt_staged_ctes
WITH stg_sales AS (SELECT * FROM sales),
     stg_items AS (SELECT item_id, category, brand, price AS unit_price FROM items),
     stg_stores AS (SELECT store_id, upper(region) AS region_name FROM stores),
     joined AS (
         SELECT stg_sales.*, stg_stores.region_name, stg_sales.quantity * stg_items.unit_price AS gross_amount
         FROM stg_sales
         INNER JOIN stg_items ON stg_sales.item_id = stg_items.item_id
         INNER JOIN stg_stores ON stg_sales.store_id = stg_stores.store_id),
     final AS (
         SELECT region_name, CAST(date_trunc('week', sold_at) AS date) AS date_week, sum(gross_amount - discount) AS net_revenue
         FROM joined GROUP BY 1, 2)
SELECT * FROM final ORDER BY region_name, date_week;

-- name: iso_year_and_week_number
SELECT st.region, CAST(EXTRACT(ISOYEAR FROM s.sold_at) AS INTEGER) AS iso_year, CAST(EXTRACT(WEEK FROM s.sold_at) AS INTEGER) AS iso_week,
       sum(s.quantity * i.price - s.discount) AS revenue
FROM items i JOIN sales s ON s.item_id = i.item_id JOIN stores st ON st.store_id = s.store_id
GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;

-- name: regions_pivoted_with_case
SELECT date_trunc('week', s.sold_at) AS week,
       sum(CASE WHEN st.region = 'north' THEN s.quantity * i.price - s.discount ELSE 0 END) AS north,
       sum(CASE WHEN st.region = 'south' THEN s.quantity * i.price - s.discount ELSE 0 END) AS south,
       sum(CASE WHEN st.region = 'east' THEN s.quantity * i.price - s.discount ELSE 0 END) AS east,
       sum(CASE WHEN st.region = 'west' THEN s.quantity * i.price - s.discount ELSE 0 END) AS west,
       sum(CASE WHEN st.region IN ('central', 'coast') THEN s.quantity * i.price - s.discount ELSE 0 END) AS other_regions
FROM sales s JOIN stores st ON st.store_id = s.store_id JOIN items i ON i.item_id = s.item_id
GROUP BY 1 ORDER BY 1;

-- name: rollup_with_totals
SELECT st.region, date_trunc('week', s.sold_at) AS week, sum(s.quantity * i.price - s.discount) AS revenue
FROM sales s JOIN items i ON i.item_id = s.item_id JOIN stores st ON st.store_id = s.store_id
GROUP BY ROLLUP (st.region, date_trunc('week', s.sold_at)) ORDER BY 1 NULLS LAST, 2 NULLS LAST;

-- name: week_over_week_change
WITH weekly AS (
    SELECT st.region, date_trunc('week', s.sold_at) AS week, sum(s.quantity * i.price - s.discount) AS revenue
    FROM sales s JOIN items i ON i.item_id = s.item_id JOIN stores st ON st.store_id = s.store_id GROUP BY 1, 2)
SELECT cur.region, cur.week, cur.revenue, cur.revenue - prev.revenue AS revenue_change
FROM weekly cur LEFT JOIN weekly prev ON prev.region = cur.region AND prev.week = cur.week - INTERVAL '7 days'
ORDER BY 1, 2;

-- name: running_total_window
SELECT st.region, date_trunc('week', s.sold_at) AS week, sum(s.quantity * i.price - s.discount) AS revenue,
       sum(sum(s.quantity * i.price - s.discount)) OVER (PARTITION BY st.region ORDER BY date_trunc('week', s.sold_at)) AS revenue_to_date
FROM sales s JOIN items i ON i.item_id = s.item_id JOIN stores st ON st.store_id = s.store_id
GROUP BY st.region, date_trunc('week', s.sold_at) HAVING count(1) > 0 ORDER BY 1, 2;

-- name: dashboard_measures
SELECT st.region, date_trunc('week', s.sold_at) AS week, count(s.sale_id) AS sale_count, sum(s.quantity) AS units,
       sum(s.quantity * i.price) AS gross_revenue, sum(s.quantity * i.price - s.discount) AS net_revenue,
       sum(s.quantity * i.price - s.discount) FILTER (WHERE s.customer_id IS NOT NULL) AS loyalty_revenue,
       max(s.quantity * i.price) AS largest_sale
FROM sales s JOIN items i ON i.item_id = s.item_id JOIN stores st ON st.store_id = s.store_id
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: correlated_scalar_lookups
SELECT region, week, sum(amount) AS revenue
FROM (SELECT (SELECT st.region FROM stores st WHERE st.store_id = s.store_id) AS region, date_trunc('week', s.sold_at) AS week,
             s.quantity * (SELECT i.price FROM items i WHERE i.item_id = s.item_id) - s.discount AS amount
      FROM sales s) sale_lines
GROUP BY region, week ORDER BY region, week;

-- name: daily_store_totals_first
WITH daily AS (
    SELECT s.store_id, s.sold_at::date AS sale_date, sum(s.quantity * i.price - s.discount) AS revenue
    FROM sales s JOIN items i ON i.item_id = s.item_id GROUP BY 1, 2)
SELECT st.region, date_trunc('week', d.sale_date)::date AS week, sum(d.revenue) AS revenue
FROM daily d JOIN stores st ON st.store_id = d.store_id GROUP BY 1, 2 ORDER BY 1, 2;

-- name: calendar_dimension
WITH calendar AS (
    SELECT CAST(d AS date) AS calendar_date, CAST(date_trunc('week', d) AS date) AS week_start
    FROM generate_series(TIMESTAMP '2026-01-01', TIMESTAMP '2027-01-31', INTERVAL '1 day') AS g(d))
SELECT st.region, c.week_start, sum(s.quantity * i.price - s.discount) AS revenue
FROM sales s JOIN calendar c ON c.calendar_date = CAST(s.sold_at AS date)
JOIN items i ON i.item_id = s.item_id JOIN stores st ON st.store_id = s.store_id
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: outer_joins_from_stores
SELECT st.region, date_trunc('week', s.sold_at) AS week, coalesce(sum(s.quantity * i.price - s.discount), 0) AS revenue
FROM stores st LEFT JOIN sales s ON s.store_id = st.store_id LEFT JOIN items i ON i.item_id = s.item_id
GROUP BY 1, 2 ORDER BY 1, 2 NULLS LAST;

-- name: templated_dashboard_filters
SELECT CASE WHEN st.region IN ('coast', 'west') THEN 'west coast' ELSE st.region END AS sales_region,
       date_trunc('week', s.sold_at) AS week, sum(CAST(s.quantity * i.price - s.discount AS NUMERIC(18, 2))) AS revenue
FROM sales s JOIN items i ON i.item_id = s.item_id AND i.price > 0 JOIN stores st ON st.store_id = s.store_id
WHERE 1 = 1 AND s.sold_at::date BETWEEN '2026-01-05' AND '2027-01-03' AND ('All' = 'All' OR i.category = 'All')
  AND st.format IN ('express', 'market', 'hyper', 'outlet') AND i.brand NOT ILIKE '%test%' AND s.quantity <> 0
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: superset_series_limit
SELECT DATE_TRUNC('week', sold_at) AS sold_week, region AS region, sum(revenue) AS "SUM(revenue)"
FROM (SELECT s.sold_at, st.region, st.format, i.category, s.quantity * i.price - s.discount AS revenue
      FROM sales s JOIN items i ON i.item_id = s.item_id JOIN stores st ON st.store_id = s.store_id) AS virtual_table
JOIN (SELECT region AS region__, sum(revenue) AS mme_inner__
      FROM (SELECT s.sold_at, st.region, st.format, i.category, s.quantity * i.price - s.discount AS revenue
            FROM sales s JOIN items i ON i.item_id = s.item_id JOIN stores st ON st.store_id = s.store_id) AS virtual_table
      GROUP BY region ORDER BY mme_inner__ DESC, region LIMIT 5) AS series_limit ON region = region__
GROUP BY DATE_TRUNC('week', sold_at), region ORDER BY "SUM(revenue)" DESC, 1, 2 LIMIT 10000;

-- name: local_time_zone_week
SELECT st.region, date_trunc('week', (s.sold_at AT TIME ZONE 'UTC') AT TIME ZONE 'Europe/Helsinki') AS local_week,
       sum(round(s.quantity * i.price - s.discount, 2)) AS revenue
FROM sales s JOIN items i ON i.item_id = s.item_id JOIN stores st ON st.store_id = s.store_id
GROUP BY 1, 2 ORDER BY 1, 2;
