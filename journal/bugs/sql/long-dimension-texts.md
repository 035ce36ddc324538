# Joins with long dimension texts ran out of memory

## Symptom

Found by an independent, model-run test of distributed joins. With 200 MB of distinct descriptions on nodes of 256 MiB, a join
that filtered or read them failed with 53200, although a shuffle took under a second. After the filter, idle nodes fetched the
column again every 2 s.

## Cause

A lookup interns its outputs, and the dimension cache also the inputs of filters. Neither can spill, and the planner counted only
rows. The backfill ignored its failures.

## Fix

The planner lists the columns whose distinct values exceed the memory of a task, from the statistics of the whole table, because
the estimate of a filter can be far too low. Such a column is not cached, so its owners evaluate the filters. A scan that would
return its texts is not fused. The backfill doubles its pause after each failure, and drops the dimension after 53200.

The first version missed grouped dimensions, which still failed with 25 MB of texts. They are not looked up if their input has
such a column.

## Cost

A join that reads such a column is a plain join even if its filter keeps few rows. The serialized plan has a new field, so the
peer protocol has a new version.

## Tests

`test_join_with_filter_on_long_dimension_text_does_not_run_out_of_memory`,
`test_nodes_release_memory_after_join_with_filter_on_long_dimension_text`,
`test_join_that_reads_long_dimension_text_does_not_run_out_of_memory`,
`test_join_with_grouped_long_texts_does_not_run_out_of_memory`.
