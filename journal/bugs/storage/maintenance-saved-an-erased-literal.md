# The maintenance saved an erased value again

An independent test of erasure (by a model) found an erased email in a file of partial aggregates, after a `VACUUM` without a warning. A repeated aggregation had read it through a scalar subquery.

**Cause.** The planner puts the subquery's value into the specification of the view. For up to a second after an erasure, the maintenance still ran that specification, at a cut with the erasure.
That opened a view for the new number of erasures, which was built and saved.

**Fix.** A view knows its number of erasures, and the maintenance runs it only at cuts with that number. It first waits until its own replica has the cut, since a lagging one cannot count them.

**Cost.** A serving replica that lags delays the corrections of its standbys.

**Test.** `storage/test_erased_subquery_values.py`.
