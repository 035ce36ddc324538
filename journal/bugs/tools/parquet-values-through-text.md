# Parquet values changed on their way through text

**Found by:** an independent, model-run test of the operator's tools.

**Symptom.** Beside an infinity, 222 BC was stored as 221 AD. The float 2147483648 became 2147483600 in an `INTEGER` column.

**Cause.** Arrays that Arrow cannot cast exactly are printed and parsed. Arrow prints signed ISO years, and the shortest digits of a float.

**Fix.** Years are rewritten in PostgreSQL's notation, in which the parser refuses BC with `0A000`. A whole float is printed with all its digits for an exact column. A fraction keeps its
shortest text, so that 0.1 fits `NUMERIC(20,1)`.

**Test.** `test_parquet_value_that_is_converted_through_its_text_is_exact`.
