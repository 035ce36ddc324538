# A write evaluated its `WITH` query for each reference, and `MERGE` its subqueries for each clause

**Found by:** an independent test of new SQL (by a model), as two reports.

**Symptom.** `WITH batch AS (... ORDER BY day LIMIT 100) DELETE ... WHERE id IN (batch) OR parent_id IN (batch)` removed the children of surviving parents in 66 of 120 runs. A `MERGE` with ties in a subquery of `ON` applied
a source row twice or not at all.

**Cause.** A write runs as several queries, so the planner copies the clause or the condition into each. The copies broke their ties differently. The guard looked only for a literal call of a volatile function.

**Fix.** The planner marks each query that it copies. The binder gives the limits, windows and positional aggregates of a marked query a total order, with the code that it has for correlated `WITH` queries. All copies read one cut,
so they then agree. A marked query whose bound plan is volatile, also through a view or a sample, fails with `0A000`.

**What failed.** The first version also sorted the input of a `LIMIT` above a recursion, which took other rows or never ended. An independent test (by a model) found that. Such a limit now keeps the order of the iterations,
and is refused if it also reads a table. So is one above a table and `unnest`, which that test showed to be still unstable.

**Rejected.** Evaluating the query first and passing its rows as an input would also allow volatile ones. But every query of every kind of write would need that input, and the rows would have to fit in one node.

**Cost.** A `LIMIT` without `ORDER BY` that is named twice now reads all its input. A sample without `REPEATABLE` that is named twice is refused.

**Tests.** `writes/test_single_evaluation.py`.
