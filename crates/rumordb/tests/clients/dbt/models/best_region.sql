SELECT region FROM {{ ref('region_revenue') }} ORDER BY revenue DESC LIMIT 1
