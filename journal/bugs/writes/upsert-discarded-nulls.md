# An upsert listed neither its NULLs nor, at a cut-off node, any but the first unread row

**Found by** a review of the known issues.

**Symptom.** An upsert that met a concurrent insert dropped an explicit NULL without a conflict. Of the upserts of one key that a node could not read,
only the first was listed.

**Cause.** Both exemptions were deliberate, because the row equals that of a serial order. But the client had been told of a row that no one could
find.

**Fix.** Both are gone for commits with the tag `UnreadValueRule`. The default of an omitted column, NULL included, is no value of a client and stays
unlisted.

**Cost.** Each unread upsert that has seen no other one on a concurrently inserted key lists the inserted values that the row lacks. An upsert also stores the ids of its omitted
columns without a default.

**Test.** `test_upsert_lists_its_discarded_values_except_defaults`, `test_each_unread_upsert_is_listed_and_all_increments_count`
