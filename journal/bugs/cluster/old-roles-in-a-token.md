# Older nodes refused every token of an upgraded node (open)

**Found by:** an independent, model-run test of upgrades, as a lead; reproduced later.

**Symptom.** During a rolling upgrade from 629d09a, without DDL, older nodes refused the token of each session that had read at an upgraded node (`22023`).

**Cause.** A token carries the DDL that is not known to be on every node, and roles and privileges need its format version 2. After a restart a node derives that knowledge from
the frontier. If any node lags behind an origin's last commit, all commits of that origin count as missing, however old. The older nodes cannot correct that during the upgrade.

**Attempt.** During an upgrade, a token omitted the roles and privileges that its node had at its start. The tokens of 629d09a never carried them. Storing the knowledge would not help, because that release has not stored it.

**Undone.** An independent, model-run test showed that after a second restart the token also lacked newer changes, so that an acknowledged `GRANT` lost to the client's earlier `REVOKE`. The error is the lesser bug.

**Tests.** `test_previous_release_accepts_a_token_if_the_roles_precede_the_upgrade` is expected to fail. `cluster/test_upgrade.py` has the regression.
