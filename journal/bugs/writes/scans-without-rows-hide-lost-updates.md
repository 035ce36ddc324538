# A scan that returned no rows hid a lost update

**Found by:** an independent test of lost updates (by a model).

**Symptom.** A client looked a value up, another changed it, and the first ran `SELECT quantity * 2 FROM stock WHERE id >= 1 AND $1 = 'all'`, which returned nothing. Its overwrite of the value was not listed.
Since dba047a1 the same held for such an input of a `UNION`, and for an input with a cross join with an empty table.

**Cause.** A filter counted as known if any of its conjuncts had a column, but the remembered condition drops each conjunct without one, and so was wider than the filter. It also drops the conjuncts beyond its size limit, which
was checked for each filter alone. A cross join counted as keeping its rows because an empty result would show otherwise, which the other inputs of a `UNION` conceal.

**Fix.** A filter is known only if each conjunct has a column of the table, and if it fits into the size limit together with the filters below it. A `UNION` with a join in an input that scans the table is uncertain.

**Rejected.** Keeping the conjuncts without a column would evaluate `now()` at the time of the write, and would add the filters of unrelated subqueries.

**Cost.** A scan with a true conjunct such as `1 = 1` replaces an earlier query only if its result shows the key or the bare column, and has at most 1,024 rows. Otherwise an overwrite can be a false conflict.

**Tests.** `writes/test_scans_with_constant_conditions.py` and `writes/test_unions_with_empty_inputs.py`.
