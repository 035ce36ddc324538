sources:
  - name: public
    tables: [{name: sales}, {name: items}]
models:
  - name: region_revenue
    description: The revenue of each region.
    config:
      grants: {select: [reader]}
    columns:
      - name: region
        description: The region's name in upper case.
        data_tests: [unique, not_null]
snapshots:
  - name: item_history
    relation: source('public', 'items')
    config: {schema: history, unique_key: item_id, strategy: check, check_cols: all, hard_deletes: invalidate}
  - name: item_versions
    relation: source('public', 'items')
    config: {unique_key: item_id, strategy: timestamp, updated_at: updated_at}
