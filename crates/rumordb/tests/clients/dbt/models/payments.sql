{{ config(materialized='incremental', unique_key='sale_id', on_schema_change='sync_all_columns') }}
SELECT * FROM {{ source('public', 'sales') }}
{% if is_incremental() %} WHERE sale_id >= (SELECT max(sale_id) FROM {{ this }}) {% endif %}
