# Five kinds of lost update are not listed (open)

**Found by** an independent test of the [narrowed tracking of indirect values](indirect-values-counted-too-widely.md) (by a model). That change reopened the first three. Release 0.2.0 lists none of them.

| the value is shown or assigned by | cause, by reading |
| --- | --- |
| a constant in a `CASE` or `least` that depends on a column which the statement increments | `plan/assignment.rs` counts the constant as computed. |
| a key in `RETURNING` that is computed from it | `session/scan_results.rs` keeps no source for `ReturningKeys`. |
| the `RETURNING` of a job queue's `UPDATE`, before over 32 further commits with `RETURNING` | It is the documented limit, which a false scan had covered. |
| `RETURNING` of the former value through a self-join | Not confirmed. The statement's own constant may end the search. |
| `RETURNING` of another column that it was copied to | `session/scan_results.rs` keeps only the sources with the index of a returned column. |

**Fix.** None was tried, for lack of time to test it: the last widening of this tracking had listed false conflicts. A revert would restore those.

**Test.** `writes/test_untracked_value_sources.py`, whose five cases are expected to fail.
