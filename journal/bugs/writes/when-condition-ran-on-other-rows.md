# The condition of a `WHEN` clause ran on rows to which the clause does not apply

**Found by:** an independent test of new SQL (by a model).

**Symptom.** `WHEN MATCHED AND quantity / pack_size < 3` failed with `22012` because of an unmatched row.

**Cause.** The condition was a conjunct beside `ON`, so the optimizer moved it into the scan.

**Fix.** A condition with anything but comparisons of columns and literals is now `CASE WHEN on THEN condition END`.

**Cost.** Such a condition no longer filters before the join, and in `WHEN NOT MATCHED` it repeats the test for a match. That was not measured.

**Tests.** The two tests of `WHEN` conditions in `writes/test_single_evaluation.py`.
