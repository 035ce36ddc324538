# Many privileges take a node past its memory limit

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Four privileges on 40 tables for 1,400 roles take a node with `memory_limit_mib = 256` to 492 MiB. The restore of its backup passes 512 MiB.

**Cause.** No limit applies to the catalog entries of `GRANT`. The peak is about 2 kB for each privilege; where that memory is held was not traced.

**Fix.** None yet.

**Tests.** `test_grants_stay_within_the_memory_limit` in `test_tool_limits.py`.
