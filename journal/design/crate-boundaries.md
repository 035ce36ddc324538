# The crates above replication

## Problem

`crates/postgres` had 29,900 lines: the wire protocol, the parser, the planning of writes, transactions, read tracking, the system tables
and all background purges. Most of it was methods of `Session`. So the logic of transactions could only be tested through sockets and
with real clocks, and a change to the protocol recompiled all of it. The catalog was a module of `storage`, although it performs no I/O.

## Options

| option | result |
| --- | --- |
| Move only the parser and the plans out | `Session` would stay beside the protocol, and the interface would be the whole plan tree. Not built. |
| Leave `pg_catalog` and the value encodings with the statements | It needs no trait, but the statement layer would keep PostgreSQL's encodings and `pgwire`. Not built. |
| Four crates, with `postgres` on top | Chosen. |

| crate | lines after the split, with unit tests | DataFusion |
| --- | --- | --- |
| `catalog` | 4,900 | no |
| `transaction` | 3,100 | no |
| `maintenance` | 1,900 | no |
| `statement` | 21,700 | yes |
| `postgres` | 4,300 | yes |

The build times of these crates were not measured.

## The boundaries

- **The protocol sees no plan.** Its few matches on `PlanKind` became methods of `PreparedStatement`. Three dependencies pointed the wrong
  way, and are now supplied by `postgres`: the tables of `pg_catalog` (`BuiltinCatalog`), the decoders of `COPY` (`CopyDecoder`) and the SCRAM verifier.
- **`transaction` receives its clock, its row reads and its memory pool.** The condition of a scan is a DataFusion expression, so it
  stays in `statement` behind `RowCondition`. The text of a value in an error message comes from a function parameter.
- **Read tracking used `Instant` as an identity.** It ordered and deduplicated queries by their times, which works only while two calls never
  return the same time. A virtual clock does, so each query now also advances the time by a nanosecond.
- **`maintenance` has its own peer service.** It took 14 of the request kinds of the system tables. Both use `replication::service::Service`.
- **`catalog` needs the header of a commit and the row of a conflict,** which moved to `types`. The methods of `Storage` that lay in the
  catalog's files stayed in `storage`.

## Retries

A statement started again if the message of its error contained one of two phrases, or if a flag was set beside an `UNDEFINED_TABLE` error.
`SqlError` now has a `RetryReason`. The phrase had survived every wrapping of a message for free, so each such place had to be found:
the calls to other nodes returned their cause as a `String`, and now return the error. The field changes the peer protocol, within version 8.

A snapshot with a cut, resolved before the statement is bound, would remove the outdated plan altogether. It was not built. A write that
reads nothing must not wait for a cut, and only its plan tells whether it reads. So `Snapshot` holds the catalogs and the deadline of
one statement, and the cut stays with the transaction.

## What remains

`statement` is the largest of the five, and 47 of its files still add methods to `Session`. The next steps are one executor for each kind of
statement, and a crate for the parser and the plans (9,000 lines).
