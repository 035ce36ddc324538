# A load that a rename publishes during an outage counts as late

Found by an independent, model-run test of renamed tables and upgrades.

**How it showed.** With one node down, a client loads a staging table at a healthy node, and another renames it at once and creates it again. Each later
`DELETE` lists the rows that it deletes, and `VACUUM` keeps them without a warning. The `DROP` after the next swap listed all 300,000 rows.
A cut-off loader has the same effect.

**Cause.** Since b47e9d16, `list_filters` selects the unseen writes of every origin since `late_since` if the former name is reused, which also holds
for a staging name.

**Fix.** b47e9d16 is undone. A `DELETE` still lists a late row that its connection's first copy or last read lacks. [The journal of late rows](../catalog/late-rows-lower-the-read-cut.md) has the rule and its cost.

**Test.** `cluster/test_upgrade_ddl.py::test_removal_of_published_rows_lists_no_conflict`. It passes before that commit.
