# Sharing table definitions between catalog versions

## Problem

A dbt-style rebuild of 500 tables beside 30 ordinary connections took a node of 1,024 MiB to 2,417 MiB, and every join then failed with `53200`.
Closing the connections freed the memory. Each DDL statement built a new `CatalogTable` for every table, and each session and prepared
statement held the version on which it last ran. The same rebuild made the cost of one statement grow with the number of tables.

## Options

| option | result |
| --- | --- |
| Release the catalog of an idle session, and let a prepared statement hold a weak reference | Not built. It leaves the CPU time, and open transactions still hold copies. |
| Resolve all tables, and reuse the old `Arc` of each equal one | Not built. It leaves the CPU time, and each version still copies the map of names. |
| Resolve only the tables that an entry affects, in persistent maps | Chosen: `catalog/resolution.rs`. |

An entry affects more than its own table: the previous claimant of its name, the previous heir of a privilege id, the previous owner of an
index name, the tables of a recreated schema, the views that read it, and a table whose index has its name. A random test compares the
incremental catalog with a full replay after each of 3,000 concurrent statements.

Incremental resolution covers only appended records. Concurrent DDL arrives out of order, and a transaction can read the catalog of an
earlier cut. Both replayed the whole history, which gives a full copy again. So a catalog keeps about two checkpoints for each power of
two of their age, and a replay starts from the last one that is a prefix of its records (`catalog/checkpoints.rs`). None is older than 1,024 records.
A replay from before that, as after a long network partition, still makes one copy.

The first checkpoints were whole catalogs. Thirty comments of 2 MB on one table then took a node of 256 MiB above 500 MiB, because each checkpoint retained
its own copy of that table and of all its alterations. A checkpoint now has no resolved tables: it adopts the newest ones, and resolves those again that have
changed since. The alterations share their texts.

## Measurements

Measured once each, on three local nodes of two threads, on a busy machine with 32 cores. The new build had opt-level 1, the old one was a release build.
`limits/test_catalog_size.py` has the same workloads.

| | b7bc9374 | shared |
| --- | --: | --: |
| CPU time of 30 `CREATE TABLE` on an empty cluster | 0.34 s | 0.40 s |
| the same beside 1,000 tables of 21 columns | 10.99 s | 0.41 s |
| RssAnon of a node with those tables | 145 MiB | 68 MiB |
| after 40 more statements, each followed by a new idle connection | 346 MiB | 80 MiB |
