# A load rounded a float that lies between two shortest texts

**Found by:** an independent, model-run test of the operator's tools, as a lead; reproduced later.

**Symptom.** Without `--allow-lossy`, the Parquet float32 2097152.25 became 2097152.2 in a `NUMERIC(10,1)` column.

**Cause.** A fraction is converted through its shortest text, so that 0.1 fits. Here 2097152.2 and 2097152.3 are equally near, and both denote this float.

**Fix.** In such a tie the float keeps its last digit. It then fits exactly, or the load fails.

Two wider rules were rejected by reasoning. All digits wherever they fit would store 12345.67 as 12345.669921875 in a plain `numeric`. All digits if there are at most nine
would refuse 524288.1, which is 524288.125, for one decimal place.

**Cost.** One more parse for each fractional float that goes to an exact column; not measured.

**Test.** `test_load_does_not_round_a_float_between_two_shortest_texts`.
