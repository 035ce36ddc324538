# A late sale is rejected if the filter reads the time below `OR`, in a function or in a literal

**Found by:** three independent tests (by models), of stores, of a retail chain's daily work, and of access.

**Symptom.** The sale of a store that had been offline for longer than the filter's period was rejected with `42501`. A row that had aged out of such a filter stayed in the local copy after its deletion.
An `OR` with `now()` in one branch checked no write against its other branch.

**Cause.** Whole conjuncts were classified by the names of their calls.

**Fix.** The binder tells whether an operand of `AND`, `OR` or `NOT` reads the time. Writes and removed rows are checked against the filter in which each such operand has the value that lets the row pass.
An operand that mixes the time with the store, or with other columns inside a function, cannot be divided. A new filter with one is refused. A stored one keeps working, and each gateway logs a warning that names it.

**Test.** `test_write_is_checked_against_all_but_the_time` in `stores/test_bound_filters.py`, `test_late_sale_is_accepted_with_time_inside_or` and `test_deletion_reaches_the_store_if_a_function_reads_the_time`.
