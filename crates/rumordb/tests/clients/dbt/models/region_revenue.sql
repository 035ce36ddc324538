{{ config(materialized='table', indexes=[{'columns': ['region']}]) }}
SELECT upper(region) AS region, sum(revenue)::numeric(12, 2) AS revenue
FROM {{ ref('sale_lines') }} JOIN {{ ref('stores') }} USING (store_id)
GROUP BY 1
