# Lists over the product of a table and a series run out of memory

**Finder.** An independent, model-run test of the fixes of lateral joins, lists, intervals and `ALTER TABLE`, against PostgreSQL 15.

**How it shows.** With 256 MiB and 300,000 rows, `SELECT string_agg((n % 10)::text, '') FROM sales, generate_series(1, 20) n GROUP BY id % 2` fails with `53200`, although its result has 6 MB. So does one list beside a `count(DISTINCT ...)`. A regression of 1a67e1f3.

**Cause.** From reading: `is_product_with_table` in `source_order.rs` gives these calls sort keys, which each element holds. `remove_presorted_keys` removes them only without groups.

**Fix.** Open; none was tried. The change stays, because without it such lists have a wrong order, and a clear error is the lesser harm.

**Test.** `test_grouped_list_over_a_product_fits_in_memory` in `sql/test_list_order.py`.
