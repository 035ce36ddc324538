# JSON, and functions in the language SQL

Of 65 statements that a retail analyst would write, 51 gave PostgreSQL 15's rows. Five of the others needed JSON, two `CREATE FUNCTION` and
one `MERGE`. With these, 59 did. Enums and `timestamp(3)` columns would each have gained none, so they are not built.

## JSON

| option | why not |
| --- | --- |
| a column type with a binary encoding | a new type in the segments, the loader, backups and the peer protocol. The five statements read text columns |
| `serde_json::Value` | it loses the text of a `json`, and the digits of a number, unless features are enabled that change every other use of the crate |
| **catalog types that are held as text** | chosen. Each operator scans its document again, and so does each cast from text |

A `jsonb` is held as PostgreSQL prints it, so its members are normalized too and its output is free. Equal values can still differ, as `1.0` and `1`
do, so it has a comparison key, like an interval. That key also has PostgreSQL's order.

`json` was already a catalog type, and counted as a character type. As such, `max`, `LIKE` and `||` would have treated a document as text.

The comparison with PostgreSQL found one wrong answer: `WITH ORDINALITY` numbered all rows of `json_array_elements_text` 1, because it expected the call to be the whole expression.

### Columns

`ColumnType` gained `Json` and `Jsonb`, which segments, backups and stores hold as that same text. So no storage format changed, and a column needs no conversion before an operator.
A binary encoding would make a field access cheaper, but every operator, the loader and the stores would need both forms. It is not built.

**The target of grouping by a field as fast as DuckDB is missed.** `SELECT p ->> 'tender', count(*) ... GROUP BY 1` over 2e6 documents of five fields took 1.67 to 1.73 CPU seconds in three runs, and DuckDB 2.0.1 took 0.29 to 0.31.
That was a build at optimization level 1 on a busy machine, so the ratio of 5.7 is too high by an unknown factor. In `perf`, most samples split the members: one `serde_json` deserializer for each key and value, also after
the match. Decompression has 2%. The next steps are a scanner for text that is known to be valid, which stops at the match of a `jsonb`, and one columnar function for `->>` in place of two that copy each row.

The risk of a text-backed type is a path that treats it as a text. Every write passes `parse_json`, by `parse_text` or `assign_array`. The direct plans compare stored values by their
representation, so `convert_exactly` refuses a document and they fall back to a query, and a document cannot be a key. A keyed update empties the texts that it does not use, and must not empty a document.

An array column is stored in the same way, as the text that PostgreSQL prints in UTC. The binder replaces the column by its cast to a list, so no operator compares the texts. Offsets and values as two
segment columns would avoid that parsing, but need a nested type in the encodings, the loader and `Value`. A `numeric[]` is refused, because a list does not keep the scale of each element.

## Functions

A function is a view in the catalog, with a name that ends in `()`. A separate kind of entry would have needed its own rules for concurrent
DDL, schemas, owners, dependents and backups. The price is one function for each name.

The binder binds the body in a scope of the converted arguments. A substitution in the syntax tree was rejected: its explicit casts accept `1.5` for an integer, and
a table in the body can capture a column in an argument.

A query is planned without the catalog's functions first. Otherwise any role that can create in `public` could define `lower()` over a private table, and make every other
role's call of the built-in `lower` fail its privilege check.

At first, every body found its functions at each call, as a string body does in PostgreSQL. That was a leak: a reader of a view that masks a column defined the inner
function in `pg_temp` or in an own schema, and saw the column. Now a function has dependencies, as a view has, and a call reaches the catalog only if its own definition
has resolved it. Tables could not become dependencies, because scripts drop and create a table below a function. So below a view, a table that the session has chosen is refused.
`UPDATE` and `DELETE` now also plan a table function as they plan a view, and not as `unnest`. That is a precaution: no result was seen to differ.

A scalar function cannot read tables or call `random()`. `UPDATE` decides from its own text whether an assignment is a constant or an increment, and
that stays right only if a call depends on nothing but its arguments.
