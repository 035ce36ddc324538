# Bugs: sql

These entries cover wrong or refused query results.

- [An ambiguous `SET id = id` was accepted](ambiguous-key-assignment.md)
- [A copied window fails if the query reads an array](array-sort-key-in-range-frame.md)
- [Copies of array_agg and string_agg order their elements differently](copied-list-aggregates.md)
- [Copies of a subplan choose different rows among ties](copied-ties.md)
- [A correlated or recursive WITH query with random() runs once for each reference](copied-volatile-queries.md)
- [A correlated subquery over a floating-point window sum is NULL](copied-window-sums.md)
- [An IN list took a correlated subquery for a constant](correlated-subquery-in-a-list.md)
- [A correlated WITH query with two references reads unnest by value](correlated-with-sorted-by-value.md)
- [Lists in source order fail with 53200, or take up to 90 times as long](cost-of-source-order.md)
- [`DECLARE CURSOR` failed in a query string of several statements](cursor-in-a-query-string.md)
- [`FROM name *` was a syntax error](descendant-marker.md)
- [`DISTINCT` counted equal intervals twice](distinct-intervals.md)
- [A LIMIT does not end a recursion with random() below two references](endless-volatile-recursion.md)
- [A filter does not reach the input of a lateral join](filter-above-a-lateral-join.md)
- [A filter stays above the numbered input of a list](filter-above-numbered-rows.md)
- [Conditions expand a chain of lateral joins](filters-in-a-chain-of-lateral-joins.md)
- [The text of a float had other last digits than PostgreSQL's](float-text-ties.md)
- [`IN` compared all its elements in one type](in-list-types.md)
- [A frame with an infinite offset is empty at an infinite key](infinite-frame-offset.md)
- [`DISTINCT ON` and `RANGE` frames lost the order of a subquery](inherited-order.md)
- [A list aggregate interleaves the arrays of different rows](interleaved-lists.md)
- [An interval with a decimal comma got extra seconds](interval-with-a-repeated-unit.md)
- [A frame of intervals that ends before it starts had negative counts](inverted-interval-frame.md)
- [Roots, powers and repeated quotients differed from PostgreSQL's after 16 digits](last-digits-of-numerics.md)
- [The copies of a list aggregate differ beside a sorted one](list-beside-sorted-aggregate.md)
- [Long array parameters took a node past its memory limit](long-array-memory.md)
- [Joins with long dimension texts ran out of memory](long-dimension-texts.md)
- [A number with over 44 decimal places equalled its rounding](long-numeric-literal.md)
- [A result of millions of rows failed when another node restarted](long-result-after-node-loss.md)
- [A heavy hitter in the smaller table stalled a join](lookup-heavy-hitter.md)
- [Lists over the product of a table and a series run out of memory](memory-of-lists-over-a-product.md)
- [`CREATE TABLE name * (...)` was accepted](misplaced-descendant-marker.md)
- [The parser read valid forms differently from PostgreSQL](misread-syntax.md)
- [The mode of many distinct texts runs out of memory](mode-of-many-texts.md)
- [Valid uses of a correlated WITH query are refused](needless-refusals-of-correlated-with.md)
- [A correlated list over a table reverses the elements of a row](order-of-a-correlated-list-over-a-table.md)
- [A list of correlated VALUES has a random order](order-of-correlated-values.md)
- [A list of a table joined with a constant array has the reverse order](order-of-joined-constant-array.md)
- [RETURNING with a correlated subquery reorders the rows](order-of-returning.md)
- [`OVERLAPS` was false for an open period that starts later](overlaps-null-bound.md)
- [A UNION of CHAR and VARCHAR returns either padding](padding-in-union.md)
- [A parameter without a value took that of another assignment](parameter-without-a-value.md)
- [A portal saw the writes between its Bind and its first Execute](portal-sees-later-writes.md)
- [The position of pg_temp in search_path was ignored](position-of-pg-temp.md)
- [unnest of an array that is read again takes a node past its memory limit](quadratic-outer-array.md)
- [A top-N query above another window returned wrong rows](rank-filter-order.md)
- [A REAL result was one unit off in ties](real-double-rounding.md)
- [Subqueries in recursive terms, and guards with subqueries](recursive-terms-and-guard-subqueries.md)
- [A view evaluated the literal `'now'` at each read](relative-literal-in-a-definition.md)
- [Rare queries fail, or lack PostgreSQL's error (open)](remaining-query-differences.md)
- [GROUP BY cannot repeat a select item that has a subquery](repeated-group-subquery.md)
- [An ISO 8601 interval cannot repeat a unit](repeated-unit-of-an-iso-interval.md)
- [A cursor repeated groups after the loss of a node](resumed-result-repeats-groups.md)
- [ROLLBACK TO did not undo ON COMMIT DROP](rolled-back-on-commit-drop.md)
- [A scalar subquery had the scale of another row](scale-of-another-row.md)
- [Ranked groups are not sorted by their second key](second-sort-key-of-ranked-groups.md)
- [`set_config` refused an undeclared parameter](set-config-parameter.md)
- [A shared aggregate returned the sum of another column](shared-aggregate-columns.md)
- [Correlated subqueries and combiners merged 0 and -0](signed-zero.md)
- [Rare expressions had other values than in PostgreSQL](small-value-differences.md)
- [A copied aggregate sorts the elements of an array](sorted-array-elements.md)
- [A copied correlated ARRAY subquery still sorts its source](sorted-correlated-arrays.md)
- [`options` overrode the start-up parameter `TimeZone`](startup-parameter-order.md)
- [A scan missed the NaN of zero times infinity](step-function-nan.md)
- [Some literals of a view changed with the time zone of its reader](stored-literal-time-zone.md)
- [A string in a list of timestamps matches a `DATE` key without its time](string-in-a-key-list-of-timestamps.md)
- [A correlated subquery runs on rows that `WHERE` removes](subquery-domain-ignores-where.md)
- [A subquery in the aggregate of a subquery fails or has the wrong level](subquery-in-correlated-aggregate.md)
- [A subquery with a lateral join counted as correlated](subquery-with-a-lateral-join-counted-as-correlated.md)
- [Valid view options and DROP OWNED were syntax errors](syntax-errors-of-view-options.md)
- [Tests of partial aggregates started before the state that they assume](tests-of-partial-aggregates-started-too-early.md)
- [References to a correlated WITH query choose different ties](ties-in-correlated-with-query.md)
- [Some timestamps were read in the wrong time zone](timestamp-input-zone.md)
- [A repeated parameter got the type of the wrong use](type-of-a-repeated-parameter.md)
- [A wide NUMERIC of a dimension matched by its low 64 bits](wide-numeric-key-of-a-dimension.md)
- [A call of a defined function silently ran a built-in one](builtin-hid-a-defined-function.md)
- [`to_date` and `to_timestamp` parsed some fields and discarded them](date-template-discarded-fields.md)
- [`max_by` broke ties between documents by their text](max-by-compared-documents-as-text.md)
- [`QUALIFY` evaluated a volatile select item a second time](qualify-copied-a-volatile-item.md)
- [A query got the partial aggregates of one with a `TIMESTAMP` in place of its `TIMESTAMPTZ`](timestamp-literals-compared-without-their-type.md)
- [One accepted `timestamptz[]` made its column unreadable and its backups unrestorable](array-with-a-year-before-the-common-era.md)
- [Assigned arrays were converted through their text](arrays-converted-through-text.md)
- [The refusal of functions that a built-in one hides is too wide, and too narrow](builtin-refusal-is-inexact.md)
- [A count that depends on a dimension made each build of partial aggregates panic](count-of-a-dimension-panicked.md)
- [A floating-point grouping key prevented partial aggregates](float-key-prevented-partial-aggregates.md)
- [An imported range check refused every increment](imported-range-check.md)
- [After a split of the partitions, a panic ended the maintenance of partial aggregates](maintenance-of-partial-aggregates-panicked.md)
- [An anti join failed if its select list had a null test of the padded table](anti-join-with-a-selected-null-test.md)
- [A date plus an untyped number added seconds](untyped-number-added-as-seconds.md)
