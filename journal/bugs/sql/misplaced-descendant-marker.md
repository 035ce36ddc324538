# `CREATE TABLE name * (...)` was accepted

## Symptom

Found by an independent, model-run test of query results. PostgreSQL refuses the statement with `42601`. A reading of the code found the same in
`DROP TABLE`, `COMMENT`, `GRANT`, `SELECT INTO TABLE`, `REVOKE SELECT ... FROM role *`, `FROM function * (...)`, `FROM schema * .name` and `FROM ONLY * name`.
It found no valid statement whose result changed.

## Cause

The [support for `FROM name *`](descendant-marker.md) removed the `*` after any word that followed `TABLE`, or the `FROM` after any `SELECT`.

## Fix

`TABLE` counts only in a query and after `ALTER`, `LOCK` or `TRUNCATE`. The `*` stays in a `REVOKE`, after a reserved word, and before `(` or `.`.

## Cost

None.

## Tests

`sql/test_syntax.py`, which also passes on PostgreSQL 15.
