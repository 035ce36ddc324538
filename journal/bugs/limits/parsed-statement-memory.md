# Parsed statements were outside the memory limit

## Symptom

Found by an independent, model-run test of access control and overload. Eight concurrent `INSERT ... VALUES` of 100,000 rows,
2,000 large prepared statements, or 3,850 cursors without a stored table each took a node past twice its memory limit.

## Cause

A token takes about 300 bytes in the parser, and 16 statements of 1,000,000 tokens could be parsed at once. Prepared statements
had no bound, and the limit on cursors counted only those of stored tables.

## Fix

Statements of more than 8,192 tokens share a budget for parsing, for which they wait, and then wait for free memory. Named
statements and portals beyond 1 MiB for each connection share a second budget. A connection with several open queries is subject
to the limit on cursors.

## What failed

Charging a plan to each connection: a later test found a pool of 51 connections with the same statements refused on an almost empty
node. A shared plan now counts once.

## Cost

Large statements are parsed one after another on a small node, and fail with `53200` after 10 s without free memory.

## Tests

`test_concurrent_multi_row_inserts_stay_within_memory_limit`, `test_concurrent_multi_row_inserts_all_succeed`,
`test_prepared_statements_stay_within_memory_limit`, `test_cursors_without_stored_table_stay_within_memory_limit`.
