# pg_catalog as ordinary tables

## Problem

The first version answered psql's `\d` with seven tables and a rewrite of the syntax tree, which replaced a `SELECT` from an
always empty table before it was bound. `\d+`, SQLAlchemy's reflection, pgjdbc's metadata and asyncpg's arrays all failed.

Each client was run against PostgreSQL 15 with `log_statement=all`. What their queries need is general: arrays with subscripts
and `ANY`, `ARRAY(query)`, set-returning functions, `regclass` and `regtype`, and in asyncpg a correlated `WITH RECURSIVE` inside
the recursive term of another.

## Options

| option | why not, or why |
| --- | --- |
| recognize each client's query texts | breaks with each release of a client |
| functions such as `pg_get_constraintdef` as correlated subqueries, as before | each call is a join, and decorrelation refuses some positions |
| functions that capture the catalog | a serialized plan names only a function, so they could not run in a distributed stage |
| functions defined as SQL expressions over one primitive, whose map is a literal in the plan | chosen |

Catalog types are held as `BIGINT`, `TEXT` or a list, so only the binder and the encoder know them. The correlated recursion
carries the outer values as extra columns of its work table. Pruning that branch because no type is a domain would have been
shorter, but would serve one query.

The check of the approach was other versions, whose queries had not been read: SQLAlchemy 1.4 and 2.0 with psycopg2 reflected the
test schema, and asyncpg 0.29 passed its test, without a change. psql 18 needed one more function for `\d`; its `\dx` still fails.
So do `\dd`, `\l+`, `\db`, `\df+`, `\dconfig` and `\sv` in psql 15.

## What the comparison with PostgreSQL found

- The header of a binary `COPY TO` must share a message with the first row. psycopg fails on a header alone.
- libpq reports a failed cancel request unless the server ends TLS with a notification.
- `to_sql` creates an index by default. It is recorded, so that reflection and `DROP INDEX` work, and not built.
- `DELETE ... USING ... RETURNING *` omitted the other table's columns.
- `CHAR(n)` was compared as `TEXT` in a `RETURNING` expression and in `ON CONFLICT ... WHERE`.

## Cost

A query that names a catalog table or function builds the rows of all of them. asyncpg's type query took about 1 s in a debug
build on a busy machine, and runs once per connection for each array type other than `text[]`.
