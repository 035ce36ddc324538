# During the upgrade from 0.2.0, `CREATE INDEX` made other clients' tokens invalid

**Found by:** an independent test of the operator's tools (by a model).

**Symptom.** A node of 0.2.0 refused the token with `22023`.

**Cause.** Tokens carried the annotation that an index is built, which that release cannot decode.

**Fix.** Tokens omit it, because no result depends on it. A token still cannot be read there after DDL that 0.2.0 lacks, such as a `jsonb` column or `ALTER ROLE ... SET`. Omitting those entries would break the order of the client's own DDL.

**Cost.** A session that moves to a lagging node scans until that node has the commit.

**Tests.** `test_token_opens_at_an_earlier_node_after_another_client_creates_an_index`.
