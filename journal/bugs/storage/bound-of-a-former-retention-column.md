# The bound of a former retention column removed current rows

**Found by:** an independent, model-run test of the operator's tools.

**Symptom.** After an expiry by `day` and `SET (retention_column = seen_at)`, an `UPDATE` of `day` to an old date removed its row, although `seen_at` was the present
time. An `INSERT` with such a date was hidden too. Both were listed as `expired_row`.

**Cause.** `ExpirySet` keeps the highest bound of each column, and `hides_row` and `find_hidden_rows` apply it to writes that have seen the change of the column.

**Fix.** The statement that changes the column also stores an expiry entry without a bound, with the commits that it has seen. It closes the expiries of other
columns that have not seen it. A closed bound hides a row only if the change or one of those expiries has seen the commit that wrote the row's time.
If the policy returns to that column, its bound starts again. Stored expiries without such an entry replay as before.

**Cost.** A new kind of entry, which peer protocol 6 and data directory 4 cover. A computed row has no commit, so each replica replays the updated keys of the table
once after the change, and its reads replay them for the minute until then. A late write that is concurrent with the change keeps its row, although a query
may have missed it. A table whose column an earlier release has changed needs the `SET` once more.

**Tests.** `test_row_stays_for_the_period_of_the_current_retention_column` and `storage/test_retention_policies.py`.
