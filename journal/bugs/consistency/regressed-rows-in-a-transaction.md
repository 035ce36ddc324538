# A write by key in a transaction missed a row that its node had shown

**Found by** a review of the known issues.

**Symptom.** While one replica lagged and another was down, an `UPDATE` after the first read of a transaction reported 0 rows, and was listed as
skipped.

**Cause.** The readable frontier had fallen back, and the fixed cut could not gain the commits that inserted the row.

**Fix.** The statement writes such a key as one that it cannot read, and its commit follows those commits. A `RETURNING` of stored values still needs
the row in the cut, so that write stays skipped and listed.

**Cost.** The write lists the values that it overwrites, because its cut lacks them.

**Test.** `test_update_in_a_transaction_finds_a_shown_row`, `test_transaction_reads_and_updates_all_shown_rows`
