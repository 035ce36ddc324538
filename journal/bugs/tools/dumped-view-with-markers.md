# A dumped view had the parser's internal form of a clause

**Found by:** an independent test of connectors (by a model).

**Symptom.** PostgreSQL did not restore a view with a frame's `EXCLUDE`. `GROUP BY DISTINCT` and `USING (...) AS alias` have the same internal form.

**Cause.** The parser lacks these clauses, so each becomes a quoted name, which the stored text keeps.

**Fix.** `restore_marked_clauses` reverses that in the text that `pg_catalog` shows, so it also applies to stored views.

**Open.** A view that groups by a primary key and selects other columns needs a row of `pg_depend` for that constraint. The catalog does not record which keys a view relies on.

**Cost.** None.

**Tests.** `test_dumped_view_with_a_frame_exclusion_is_restored` and `test_dumped_view_with_a_rewritten_clause_is_restored` in `tools/test_dumps.py`.
