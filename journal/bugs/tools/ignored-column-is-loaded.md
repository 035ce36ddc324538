# A load stored a column that --ignore-column named

**Found by:** an independent, model-run test of the operator's tools.

**Symptom.** With `--ignore-column price` and the header `Id,Label,Price`, the load overwrote the prices and reported success.

**Cause.** `Table::map_fields` compares the ignored names exactly, but matches fields to columns without case, spaces and punctuation. An ignored name that matches no
field is accepted.

**Fix.** A name that no field has exactly is compared as a column is.

**Cost.** None.

**Tests.** `test_load_does_not_store_an_ignored_column`.
