# Many privileges take a node past its memory limit

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Four privileges on 40 tables for 1,400 roles take a node with `memory_limit_mib = 256` to 492 MiB. The restore of its backup passes 512 MiB.

**Cause.** No limit applies to the catalog entries of `GRANT`. The peak is about 2 kB for each privilege.

**Fix.** The node and each of its replicas keep a catalog with every grant and revocation. `check_grant_size` refuses a `GRANT` with `54000` once those would exceed the query memory. A `GRANT` of up to 256 privileges,
a `REVOKE` and a restore are exempt. At the limit, a `GRANT` omits the privileges that are already held, so a script can be repeated. The map of permissions is persistent, so a change no longer copies it.

The test of this fix showed that a `REVOKE` from more than 250 roles failed with `54001`: the check of a statement's complexity counted its `FROM` list as joins. It no longer does.

**Cost.** At 256 MiB the limit is about 70,000 privileges for a single node, and 42,000 for a node with three replicas: four privileges on seven tables for 1,400 roles. It grows in proportion to
`memory_limit_mib`. The history is never pruned, so privileges on dropped tables count. Very many exempt statements, or the restore of a backup with more privileges, still pass the memory limit.

**Tests.** `test_grants_stay_within_the_memory_limit` in `catalog/test_grants.py`.
`test_limit_of_grants_admits_small_and_repeated_grants_and_revocations` in `catalog/test_grants.py`.
