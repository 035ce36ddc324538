SELECT sale_id, store_id, name, quantity * price AS revenue
FROM {{ source('public', 'sales') }} JOIN {{ source('public', 'items') }} USING (item_id)
