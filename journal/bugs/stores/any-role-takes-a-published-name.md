# Any role could replace a renamed published table

**Found by** an independent test of stores (by a model).

**Symptom.** After `items` was renamed, a role with only `CREATE` on the schema created `items`, and all stores read that table.

**Cause.** A table that takes the published name replaces the published one, as a rotation needs, and nothing checked who created it.

**Fix.** `CREATE TABLE`, `RENAME TO` and `SET SCHEMA` fail with `42501` if a publication lists the name, a rename has vacated it, and the role does not own the renamed table.
Ignoring such a table in the catalog's replay was rejected. A rotation by two roles would silently send the sales to the archive, also for the DDL before an upgrade.

The name of a dropped published table was still free for any role. It is now reserved for the owner of the last table that had it. A restored cluster does not know that owner, so it takes a superuser.

**Cost.** In a cluster with stores, each such statement of an ordinary role reads the publications, because the catalog of a restored cluster does not show which names they list. A rotation by two roles needs the owner for both steps.

**Tests.** `test_ordinary_role_does_not_replace_a_renamed_table`, `test_ordinary_role_rotates_its_published_table` and `stores/test_dropped_table_names.py`.
