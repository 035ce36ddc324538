# The bound of a former retention column removed current rows

**Found by:** an independent, model-run test of the operator's tools.

**Symptom.** After an expiry by `day` and `SET (retention_column = seen_at)`, an `UPDATE` of `day` to an old date removed its row, although `seen_at` was the present
time. An `INSERT` with such a date was hidden too. Both were listed as `expired_row`.

**Cause.** `ExpirySet` keeps the highest bound of each column, and `hides_row` and `find_hidden_rows` apply it to writes that have seen the change of the column.

**Fix.** Open. None has been tried.

**Tests.** `test_row_stays_for_the_period_of_the_current_retention_column`.
